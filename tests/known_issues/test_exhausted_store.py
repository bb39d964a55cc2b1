"""Stores that a bug of release 0.2.0 has damaged."""

import contextlib

import nbd

from known_issues.expectations import expect_true, fails_usually, poll_until
from known_issues.steps import EXTENT_BYTES, OLD_BLOCK, create_disk
from support.cluster import MIB, RELEASE_0_2_0_BINARY, wait_until
from support.process_cluster import ProcessCluster


@fails_usually
def test_store_with_an_exhausted_checkpoint_log_opens(process_cluster: ProcessCluster) -> None:
    cluster, nodes = process_cluster, ["node-0", "node-1", "node-2"]
    cluster.binaries = dict.fromkeys(["manager-0", "gateway-0", *nodes], RELEASE_0_2_0_BINARY)
    cluster.start_cluster(nodes=3, capacity_bytes=256 * MIB)
    client = create_disk(cluster, EXTENT_BYTES, OLD_BLOCK)
    cluster.run_command("volume", "create", "large", "--size", "16TiB")
    names = [f"large@snapshot-{index}" for index in range(480)]
    cluster.run_command("snapshot", "create", *names, check=False)
    cluster.run_command("snapshot", "delete", "--if-exists", *names[::2], check=False)

    def have_stores_failed() -> bool:
        with contextlib.suppress(nbd.Error):  # Writes advance the checkpoint log.
            for _ in range(100):
                if not client.poll_reply(client.start_write(OLD_BLOCK, 0), 1):
                    break
        return any(node["state"] == "failed" for node in cluster.get_status()["nodes"])
    poll_until(have_stores_failed, 30)
    cluster.kill_processes(*nodes)
    cluster.binaries.clear()
    for name in nodes:
        cluster.start_process(name)
        wait_until(lambda: not cluster.is_running(name) or cluster.is_listening(name),
                   f"{name} listens or exits")

    expect_true(not poll_until(lambda: not all(map(cluster.is_running, nodes)), 5),
                "a store does not open")
