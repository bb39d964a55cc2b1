"""Power losses of the whole site, on devices that drop and tear unflushed sectors."""

import pytest

from faults.power_losses import parse_options, run_power_losses
from support.process_cluster import ProcessCluster


@pytest.mark.parametrize("arguments", [
    "--count 3 --workload bursts --garble", "--count 4 --upgrade",
    "--count 3 --workload lone --damage-blocks"])
def test_power_losses_keep_the_promises(process_cluster: ProcessCluster, arguments: str) -> None:
    history_path = process_cluster.directory / "history.jsonl"
    assert run_power_losses(process_cluster, parse_options([history_path, *arguments.split()]))
