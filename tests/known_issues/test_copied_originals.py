"""The original of a copied store returns, and its peer cannot tell it from the copy."""

from known_issues.expectations import expect_true, fails_always
from known_issues.steps import OLD_BLOCK
from known_issues.store_copies import PausedOriginal
from support.process_cluster import ProcessCluster


@fails_always
def test_original_serves_no_old_data(process_cluster: ProcessCluster) -> None:
    scenario = PausedOriginal(process_cluster, has_same_address=True)
    assert scenario.try_write()
    expect_true(scenario.read_after_resumption() != OLD_BLOCK, "the read returns older data")
