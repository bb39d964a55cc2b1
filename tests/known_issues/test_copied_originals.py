"""The original of a copied store returns, and its peer cannot tell it from the copy."""

import pytest

from known_issues.expectations import expect_true, fails_always
from known_issues.steps import OLD_BLOCK
from known_issues.store_copies import PausedOriginal
from support.cluster import BINARY, RELEASE_0_2_0_BINARY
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
