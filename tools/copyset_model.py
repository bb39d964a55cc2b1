#!/usr/bin/env python3
"""Prints rebuild time against the chance of data loss, for placements of several widths.

A host's width is the number of other hosts with which it shares a group. See journal/placement.md.
"""

import argparse
import math
import random
import statistics
from collections import Counter

Group = tuple[int, ...]
SECONDS_PER_YEAR = 365 * 86400


def place_groups(host_count: int, group_count: int, width: int | None,
                 generator: random.Random) -> list[Group]:
    """Each random permutation of the hosts, cut into triples, adds two to the width."""
    permutation_count = math.ceil(group_count / (host_count // 3)) if width is None else width // 2
    copysets = []
    for _ in range(permutation_count):
        hosts = generator.sample(range(host_count), host_count)
        copysets += [tuple(sorted(hosts[start:start + 3])) for start in range(0, host_count - 2, 3)]
    return [copysets[index % len(copysets)] for index in range(group_count)]


def compute_busiest_share(groups: list[Group], dead_host: int) -> float:
    """Returns the share of the rebuild that its busiest source sends, half of each group."""
    lost_groups = [group for group in groups if dead_host in group]
    loads = Counter(host for group in lost_groups for host in group if host != dead_host)
    return max(loads.values()) / (2 * len(lost_groups))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=400)
    parser.add_argument("--groups", type=int, default=100_000)
    parser.add_argument("--host-bytes", type=float, default=4e12)
    parser.add_argument("--bytes-per-second", type=float, default=80e6, help="of each source")
    parser.add_argument("--failures-per-year", type=float, default=52)
    arguments = parser.parse_args()
    generator = random.Random(1)
    print("| Width | Rebuild, minutes: even sources | Busiest source | Loss if 3 hosts fail at once"
          " | Groups lost then | Losses a year, independent failures |\n" + "| --- " * 6 + "|")
    for width in (8, 20, 50, 100, 200, None):
        groups = place_groups(arguments.hosts, arguments.groups, width, generator)
        copysets = set(groups)
        dead_hosts = generator.sample(range(arguments.hosts), 20)
        source_count = statistics.mean(
            len({peer for group in copysets if host in group for peer in group}) - 1
            for host in dead_hosts)
        serial_seconds = arguments.host_bytes / arguments.bytes_per_second
        busiest_seconds = serial_seconds * statistics.mean(
            compute_busiest_share(groups, host) for host in dead_hosts)
        even_seconds = serial_seconds / source_count
        overlap_probability = (
            arguments.failures_per_year / arguments.hosts * even_seconds / SECONDS_PER_YEAR)
        yearly_losses = (arguments.failures_per_year * 3 * len(copysets) / arguments.hosts
                         * overlap_probability ** 2)
        print(f"| {source_count:.0f} | {even_seconds / 60:.1f} | {busiest_seconds / 60:.1f} "
              f"| {100 * len(copysets) / math.comb(arguments.hosts, 3):.3f}% "
              f"| {len(groups) / len(copysets):.0f} | {yearly_losses:.0e} |")


if __name__ == "__main__":
    main()
