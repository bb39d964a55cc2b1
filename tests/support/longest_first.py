"""A pytest plugin that starts the tests that were longest in earlier runs first."""

import collections

import pytest

CACHE_KEY = "steadydisk/durations"
# Long tests have large stores, so they must not all run at once. The others stay in file order, in
# which they share their module's fixtures.
REORDERED_UNIT_COUNT = 6


def get_work_unit(node_id: str) -> str:
    """Returns the test's xdist_group, which `--dist loadgroup` appends to its id, or that id."""
    prefix, _, suffix = node_id.rpartition("@")
    return suffix if prefix and "]" not in suffix else node_id


class LongestFirstOrder:
    def __init__(self, config: pytest.Config) -> None:
        self.config = config
        self.earlier_seconds: dict[str, float] = config.cache.get(CACHE_KEY, {})
        self.measured_seconds: dict[str, float] = collections.defaultdict(float)

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        longest = dict(collections.Counter(self.earlier_seconds).most_common(REORDERED_UNIT_COUNT))
        items.sort(key=lambda item: -longest.get(get_work_unit(item.nodeid), 0))

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self.measured_seconds[get_work_unit(report.nodeid)] += report.duration

    def pytest_sessionfinish(self) -> None:
        if not hasattr(self.config, "workerinput"):  # Only the controller has every report.
            self.config.cache.set(CACHE_KEY, self.earlier_seconds | self.measured_seconds)
