"""Packet filters and rate limits. Use them only with the fixture `isolated_cluster`."""

from support.cluster import run_program
from support.process_cluster import ProcessCluster

NODE_PORTS = "7101-7120"
MARKED_GROUP_ID = 5000
FROM_MARKED_DAEMON = f"meta skgid {MARKED_GROUP_ID}"
LIMIT_RATE = 'meta priority set "1:10"'


def mark_daemons(cluster: ProcessCluster, *names: str) -> None:
    """From their next start, FROM_MARKED_DAEMON matches their packets."""
    for name in names:
        cluster.command_prefixes[name] = ["setpriv", f"--regid={MARKED_GROUP_ID}", "--clear-groups"]


def set_packet_rules(*rules: str) -> None:
    """Replaces the nftables rules for outgoing packets."""
    run_program("nft", "add table ip fault; "
                "add chain ip fault output { type filter hook output priority 0; }; "
                "flush chain ip fault output; "
                + "".join(f"add rule ip fault output {rule}; " for rule in rules))


def create_slow_link(rate: str) -> None:
    """The packets whose rule has LIMIT_RATE share `rate`, such as "10mbit"."""
    for command in ("ip link set lo mtu 1500", "tc qdisc add dev lo root handle 1: htb",
                    f"tc class add dev lo parent 1: classid 1:10 htb rate {rate} quantum 60000"):
        run_program(*command.split())
