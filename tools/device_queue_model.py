#!/usr/bin/env python3
"""Prints the latency of `bench database` and `bench neighbor` if only the devices cost time.

Twelve FIFO devices have the `fiora` profile and the storm's load. See journal/dispatcher.md.
"""

import argparse
import heapq
import itertools
import math
import random
from collections import defaultdict
from collections.abc import Iterator

KIB = 1 << 10
MIB = 1 << 20
BLOCK_BYTES = 4 * KIB
PIECE_BYTES = 64 * KIB
NODE_COUNT = 12
SLOW_NODE_INDEX = 0
READ_HEDGE_SECONDS = 300e-6

Group = list[int]
Source = Iterator[float]  # Yields the time of its next device operation.


class Model:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.idle_times = [0.0] * NODE_COUNT
        self.stall_times = [self.random.expovariate(1 / 4) for _ in range(NODE_COUNT)]
        self.latencies: dict[str, list[float]] = defaultdict(list)

    def draw_group(self) -> Group:
        return self.random.sample(range(NODE_COUNT), 3)

    def run_operation(self, node: int, now: float, size_bytes: int, median_delay: float) -> float:
        """Returns the completion time, as do write_group() and read_group()."""
        self.idle_times[node] = max(self.idle_times[node], now) + 10e-6 + size_bytes * 1e-9
        end_time = self.idle_times[node] + median_delay * self.random.lognormvariate(0, 0.25)
        end_time += 5e-3 if node == SLOW_NODE_INDEX else 0
        while self.stall_times[node] + 20e-3 <= now:
            self.stall_times[node] += self.random.expovariate(1 / 4)
        is_stalled = self.stall_times[node] <= end_time
        return max(end_time, self.stall_times[node] + 20e-3) if is_stalled else end_time

    def write_group(self, group: Group, now: float, size_bytes: int) -> float:
        return sorted(max(self.run_operation(node, now, size, 300e-6)
                          for size in (size_bytes, BLOCK_BYTES)) for node in group)[1]

    def read_group(self, group: Group, now: float, size_bytes: int) -> float:
        nodes = self.random.sample([node for node in group if node != SLOW_NODE_INDEX], 2)
        end_time = self.run_operation(nodes[0], now, size_bytes, 100e-6)
        if end_time < now + READ_HEDGE_SECONDS:
            return end_time
        return min(end_time,
                   READ_HEDGE_SECONDS + self.run_operation(nodes[1], now, size_bytes, 100e-6))

    def send_small_requests(self) -> Source:
        now = 0.0
        while True:
            now += self.random.expovariate(60_000)
            yield now
            name, run_request = self.random.choice(
                [("8 KiB writes", self.write_group), ("8 KiB reads", self.read_group)])
            self.latencies[name].append(run_request(self.draw_group(), now, 8 * KIB) - now)

    def send_bulk_requests(self, groups: list[Group], is_write: bool, bytes_per_second: float,
                           burst_bytes: int) -> Source:
        interval = burst_bytes / bytes_per_second
        for now in itertools.count(self.random.random() * interval, interval):
            yield now
            group = self.random.choice(groups)
            for _ in range(burst_bytes // PIECE_BYTES):
                (self.write_group if is_write else self.read_group)(group, now, PIECE_BYTES)

    def send_log_writes(self, group: Group, seconds_per_byte: float) -> Source:
        arrival_time = end_time = 0.0
        while True:
            arrival_time += self.random.expovariate(50)
            size_bytes = 512 * round(2048 ** self.random.random())
            now = max(arrival_time, end_time) + size_bytes * seconds_per_byte
            yield now
            # The last piece waits for the old contents of its partial block.
            read_time = self.read_group(group, now, BLOCK_BYTES)
            for _ in range(size_bytes // PIECE_BYTES):
                end_time = max(end_time, self.write_group(group, now, PIECE_BYTES))
            yield read_time
            last_bytes = math.ceil(size_bytes % PIECE_BYTES / BLOCK_BYTES) * BLOCK_BYTES
            end_time = max(end_time, self.write_group(group, read_time, last_bytes))
            self.latencies["log writes up to 1 MiB"].append(end_time - arrival_time)
            if size_bytes <= 256 * KIB:
                self.latencies["log writes up to 256 KiB"].append(end_time - arrival_time)


def run_sources(sources: list[Source], seconds: float) -> None:
    events = sorted((next(source), index) for index, source in enumerate(sources))
    while events[0][0] < seconds:
        index = events[0][1]
        heapq.heapreplace(events, (next(sources[index]), index))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--logs", type=int, default=0, help="volumes with log writes")
    parser.add_argument("--readers", type=int, default=0, help="volumes with bulk reads")
    parser.add_argument("--writers", type=int, default=0, help="volumes with bulk writes")
    parser.add_argument("--mb-per-second", type=float, default=250, help="of each bulk flow")
    parser.add_argument("--burst-kib", type=int, default=64, help="that a bulk flow sends at once")
    parser.add_argument("--software-ms-per-mib", type=float, default=0,
                        help="that a log write spends before it reaches the devices")
    options = parser.parse_args()

    model = Model(options.seed)
    volumes = [[model.draw_group() for _ in range(8)]
               for _ in range(max(options.logs, options.readers, options.writers))]
    sources = [model.send_small_requests()]
    sources += [model.send_log_writes(groups[0], options.software_ms_per_mib * 1e-3 / MIB)
                for groups in volumes[:options.logs]]
    for is_write, count in ((False, options.readers), (True, options.writers)):
        sources += [model.send_bulk_requests(groups, is_write, options.mb_per_second * 1e6,
                                             options.burst_kib * KIB) for groups in volumes[:count]]
    run_sources(sources, options.seconds)
    for name, latencies in sorted(model.latencies.items()):
        latencies.sort()
        p50, p99 = (1e3 * latencies[int(len(latencies) * share)] for share in (0.5, 0.99))
        print(f"{name}: p50 {p50:.2f} ms, p99 {p99:.2f} ms")


if __name__ == "__main__":
    main()
