"""Partitions under recorded load, in a cluster too large for every node to ping every other."""

import os
import time
from pathlib import Path

import pytest

from faults.namespaces import CONTROL
from faults.recorder import Recorder
from faults.test_partitions import PARTITION_SECONDS, record_and_check

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
NODE_COUNT = 20


def list_voters(recorder: Recorder) -> list[str]:
    """Returns the nodes of the first group of the first recorded volume."""
    volume = recorder.retry_command("volume", "list")[0]["name"]
    return list(recorder.retry_command("volume", "show", volume)["groups"][0]["nodes"])


def test_writes_continue_while_a_voter_lacks_links(tmp_path: Path) -> None:
    with record_and_check(tmp_path, NODE_COUNT) as (cluster, recorder):
        for peer_kind in ("voter", "manager", "nodes", "all"):
            victim, peer, third_voter = list_voters(recorder)
            peers = {"voter": [peer], "manager": [CONTROL],
                     "nodes": [node for node in cluster.nodes if node != victim],
                     "all": cluster.get_other_hosts(victim)}[peer_kind]
            with cluster.partition_hosts([victim], peers):
                time.sleep(PARTITION_SECONDS)
                recorder.wait_for_writes()
                approval = recorder.try_command("node", "ok-to-stop", third_voter)
                if peer_kind != "manager" and {victim, peer} <= set(list_voters(recorder)):
                    assert approval is None, f"peer_kind={peer_kind}"
                down_nodes = {node["name"] for node in recorder.retry_command("status")["nodes"]
                              if node["state"] == "down"}
                assert down_nodes <= ({victim} if CONTROL in peers else set())
            recorder.wait_until_healthy()
            recorder.retry_command("node", "ok-to-stop", third_voter)
