"""Clients of an ended attachment that reach a later one."""

from pathlib import Path

import nbd

from known_issues.expectations import expect_true, fails_always
from support.cluster import MIB, Cluster, wait_until


@fails_always
def test_former_client_is_refused_if_nothing_could_record_it(cluster: Cluster) -> None:
    cluster.create_attached_volume("disk", MIB)
    directory = Path(cluster.get_processes()["gateway-0"]["data_directory"])
    cluster.kill_processes("manager-0")
    saved_state = (directory / "gateway.state").read_bytes()
    with cluster.open_export("disk"):
        cluster.kill_processes("gateway-0")
    (directory / "gateway.state").write_bytes(saved_state)  # As if every save had failed.
    cluster.start_process("manager-0")
    cluster.run_command("gateway", "fence", "gateway-0")
    cluster.start_process("gateway-0")
    wait_until(lambda: cluster.get_status()["gateways"][0]["state"] == "up", "the gateway is up")
    attach = cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0", check=False)

    try:
        cluster.write_export("disk", b"a" * 4096)
    except nbd.Error:
        return
    expect_true(attach.returncode != 0, "the former client has written to the new attachment")
