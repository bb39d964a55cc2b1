"""Runs a copy of a node's data directory."""

import re
import shutil
import signal
from typing import Optional

from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, create_disk, find_primary, restart_daemon,
    try_read, wait_until_stored)
from support.cluster import BINARY, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster
from support.relay import Relay

ORIGINAL, LAGGING_NODE, THIRD_NODE, COPY = "node-0", "node-1", "node-2", "node-copy"
COPY_PORT = 7200


def start_copy(cluster: ProcessCluster, advertised_address: Optional[str] = None) -> None:
    address = f"{cluster.host}:{COPY_PORT}"
    shutil.copytree(cluster.directory / ORIGINAL, cluster.directory / "copy")
    cluster.settings[COPY] = {
        **cluster.settings[ORIGINAL], "name": ORIGINAL,
        "managers": cluster.manager_addresses,
        "listen": address, "advertise": advertised_address or address,
        "data_directory": cluster.directory / "copy"}
    cluster.start_process(COPY)
    wait_until(lambda: re.search("joined the cluster|node confirm-move", cluster.read_log(COPY)),
               "the manager answers the copy")


class PausedOriginal:
    """A copy replaces a paused node, which later resumes beside a voter that has missed a write.

    The cluster version is that of `first_binary`, which every daemon runs first. With
    `has_same_address`, both processes advertise one relay. With `is_confirmed`, an operator
    falsely declares that the original has stopped.
    """

    def __init__(self, cluster: ProcessCluster, has_voter_answered_copy: bool = True,
                 first_binary: str = BINARY, lagging_binary: str = BINARY,
                 has_same_address: bool = False, original_binary: str = BINARY,
                 is_confirmed: bool = False) -> None:
        self.cluster = cluster
        daemons = ["manager-0", ORIGINAL, LAGGING_NODE, THIRD_NODE, "gateway-0"]
        cluster.binaries = dict.fromkeys(daemons, first_binary)
        cluster.start_cluster(nodes=0, gateways=0)
        manager_relay = Relay(cluster.stack, cluster.manager_addresses[0])
        cluster.add_node(managers=manager_relay.address, has_relay=True)
        cluster.add_node(has_relay=True, managers=(
            cluster.manager_addresses if has_voter_answered_copy else manager_relay.address))
        cluster.add_node()
        cluster.add_gateway(managers=manager_relay.address)
        cluster.wait_until_joined()
        binaries = {LAGGING_NODE: lagging_binary, ORIGINAL: original_binary}
        for name in daemons:
            if (binary := binaries.get(name, BINARY)) != first_binary:
                restart_daemon(cluster, name, binary)
        self.client = create_disk(cluster, EXTENT_BYTES, OLD_BLOCK)
        # With a takeover, the lagging voter would get a better log than the original's.
        cluster.run_command("node", "maintenance", ORIGINAL, LAGGING_NODE)
        wait_until(lambda: find_primary(cluster)[0] == THIRD_NODE, f"{THIRD_NODE} leads")
        self.client.write_range(OLD_BLOCK)
        wait_until_stored(cluster, BLOCK_BYTES)

        cluster.signal_process(ORIGINAL, signal.SIGSTOP)
        manager_relay.start_partition()
        if not has_voter_answered_copy:
            cluster.relays[LAGGING_NODE].start_partition()
        # The gateway's write must not wait in a socket of the original.
        relay = cluster.relays[ORIGINAL]
        relay.start_partition()
        self.original_target = relay.target
        if has_same_address:
            relay.target = (cluster.host, COPY_PORT)
            relay.resume_forwarding()
        start_copy(cluster, relay.address if has_same_address else None)
        if is_confirmed:
            cluster.run_command("node", "confirm-move", ORIGINAL)
        if has_voter_answered_copy:
            if is_confirmed or "joined the cluster" in cluster.read_log(COPY):
                wait_until(self.may_copy_vote, "the copy may vote")
            cluster.relays[LAGGING_NODE].start_partition()

    def may_copy_vote(self) -> bool:
        status = self.cluster.get_status()
        return bool(status["degraded_group_count"] == 0 and status["nodes"][0]["state"] == "up")

    def try_write(self) -> bool:
        return self.client.poll_reply(self.client.start_write(NEW_BLOCK, 0), 30)

    def resume_original(self) -> None:
        """Leaves only the original and the lagging voter, without a manager."""
        cluster = self.cluster
        cluster.kill_processes("manager-0", COPY, THIRD_NODE)
        cluster.relays[LAGGING_NODE].resume_forwarding()
        cluster.relays[ORIGINAL].target = self.original_target
        cluster.relays[ORIGINAL].resume_forwarding()
        cluster.signal_process(ORIGINAL, signal.SIGCONT)

    def read_after_resumption(self) -> Optional[bytes]:
        """A restarted gateway reaches only the original and the lagging voter."""
        self.cluster.kill_processes("gateway-0")
        self.resume_original()
        self.cluster.start_process("gateway-0")
        return try_read(NbdClient(self.cluster, "disk"), BLOCK_BYTES)
