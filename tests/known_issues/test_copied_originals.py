"""The original of a copied store returns, and its peer cannot tell it from the copy."""

import pytest

from known_issues.expectations import expect_true, fails_always, fails_usually
from known_issues.steps import BLOCK_BYTES, NEW_BLOCK, OLD_BLOCK, try_read
from known_issues.store_copies import COPY, ORIGINAL, THIRD_NODE, PausedOriginal
from support.cluster import BINARY, RELEASE_0_2_0_BINARY
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


@fails_always
@pytest.mark.parametrize("lagging_binary, has_same_address",
                         [(RELEASE_0_2_0_BINARY, False), (BINARY, True)],
                         ids=["voter-of-0.2.0", "same-address"])
def test_original_serves_no_old_data(
        process_cluster: ProcessCluster, lagging_binary: str, has_same_address: bool) -> None:
    scenario = PausedOriginal(process_cluster, lagging_binary=lagging_binary,
                              has_same_address=has_same_address)
    assert scenario.try_write()
    expect_true(scenario.read_after_resumption() != OLD_BLOCK, "the read returns older data")


@fails_usually
def test_original_of_0_2_0_is_no_quorum_with_the_lagging_voter(
        process_cluster: ProcessCluster) -> None:
    scenario = PausedOriginal(process_cluster, original_binary=RELEASE_0_2_0_BINARY)
    assert scenario.try_write()
    scenario.read_after_resumption()
    process_cluster.kill_processes(ORIGINAL)
    for name in (THIRD_NODE, COPY, "manager-0"):
        process_cluster.start_process(name)
    data = try_read(NbdClient(process_cluster, "disk"), BLOCK_BYTES)
    assert data is not None
    expect_true(data == NEW_BLOCK, "the acknowledged write is lost")
