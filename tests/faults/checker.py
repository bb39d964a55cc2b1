"""Checks a history against the promises in docs/guarantees.md.

Usage: python3 -m faults.checker HISTORY_FILE
"""

import bisect
import itertools
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Iterator, NamedTuple, Sequence

from faults.history import (ANY_GATEWAY_PID, CORRUPT, DISCONNECTED, OK, READ_BACK_COMPLETE, ZERO,
                            CopyRead, Event, Note, QuorumLoss, Reattachment, Request, SnapshotRead,
                            VolumeLayout, load_history)

Address = tuple[int, int]  # (volume, block)
FenceKey = tuple[int, int, int, int]  # (volume, attachment, gateway_pid, gateway_listen_time)
MAX_ATOMIC_WRITE_BYTES = 64 * 1024


class Write(NamedTuple):
    """Takes effect between `start` and `end`, or possibly never unless `is_certain`."""
    start: float
    end: float
    value: int
    is_certain: bool


class BlockWrites:
    """The writes to one block, including its initial zeros."""

    def __init__(self, writes: Sequence[Write] = ()) -> None:
        self.writes = sorted([Write(-2, -1, ZERO, True), *writes])
        self.by_value = {write.value: write for write in self.writes if write.value != ZERO}
        acknowledged = [write for write in self.writes if write.is_certain]
        self.starts = [write.start for write in acknowledged]
        self.earliest_ends = [*itertools.accumulate(
            (write.end for write in reversed(acknowledged)), min, initial=math.inf)][::-1]
        trims = [write for write in self.writes if write.value == ZERO]
        self.trim_starts = [trim.start for trim in trims]
        self.latest_trims = [*itertools.accumulate(
            trims, lambda left, right: max(left, right, key=lambda trim: trim.end))]

    def find_source(self, value: int, read_end: float) -> Write | None:
        """Returns the write of `value` issued before `read_end`; for ZERO, the last to end."""
        if value == ZERO:
            return self.latest_trims[bisect.bisect_right(self.trim_starts, read_end) - 1]
        write = self.by_value.get(value)
        return write if write and write.start <= read_end else None

    def get_overwrite_time(self, write: Write) -> float:
        """Returns the first acknowledgement of any write issued after `write` ended."""
        return self.earliest_ends[bisect.bisect_right(self.starts, write.end)]


def get_fence_key(request: Request) -> FenceKey:
    return request.volume, request.attachment, request.gateway_pid, request.gateway_listen_time


def find_fence_times(requests: Sequence[Request]) -> dict[FenceKey, float]:
    """Maps each key to the first success of any of its successors."""
    first_starts: dict[FenceKey, float] = defaultdict(lambda: math.inf)
    first_successes = first_starts.copy()
    for request in requests:
        key = get_fence_key(request)
        first_starts[key] = min(first_starts[key], request.start)
        if request.outcome == OK:
            first_successes[key] = min(first_successes[key], request.end)
    fence_times = {}
    successor_times: dict[int, float] = defaultdict(lambda: math.inf)
    for key in sorted(first_starts, reverse=True,
                      key=lambda key: (key[1], key[2] == ANY_GATEWAY_PID, first_starts[key])):
        fence_times[key] = successor_times[key[0]]
        if key[2] != ANY_GATEWAY_PID:
            successor_times[key[0]] = min(fence_times[key], first_successes[key])
    return fence_times


def is_atomic_write(request: Request, layout: VolumeLayout) -> bool:
    """A trim is excluded, because ZERO is not unique."""
    size_bytes = len(request.values) * layout.block_size_bytes
    offset_in_unit = request.first_block * layout.block_size_bytes % layout.stripe_size_bytes
    return (request.kind == "write" and request.values[0] != ZERO
            and size_bytes <= MAX_ATOMIC_WRITE_BYTES
            and offset_in_unit + size_bytes <= layout.stripe_size_bytes)


def index_writes(requests: Sequence[Request],
                 atomic_writes: dict[int, Request]) -> dict[Address, BlockWrites]:
    fence_times = find_fence_times(requests)
    read_values = {value for request in requests if request.kind == "read"
                   for value in request.values}
    writes = defaultdict(list)
    for request in requests:
        if request.kind == "write":
            # P7: even an unanswered write cannot take effect once a successor has served I/O.
            end = fence_times[get_fence_key(request)]
            if request.outcome == OK:
                end = min(end, request.end)
            if end < request.start:
                continue  # Its value must never be read. check_fencing reports a success.
            # An atomic write that was read in one block has taken effect in all of them.
            is_certain = request.outcome == OK or (
                request.values[0] in atomic_writes and request.values[0] in read_values)
            for block, value in enumerate(request.values, request.first_block):
                writes[request.volume, block].append(Write(request.start, end, value, is_certain))
    return defaultdict(BlockWrites, {key: BlockWrites(value) for key, value in writes.items()})


def check_block(address: Address, writes: BlockWrites, reads: Sequence[Request]) -> Iterator[str]:
    """Checks linearizability with Gibbons and Korach's zones, which need unique values.

    ZERO is not unique, so a read of it is checked only against the writes.
    """
    # For each write: the earliest end and the latest start among it and its reads.
    zones = {write: (write.end, write.start) for write in writes.writes if write.is_certain}
    for read in reads:
        value = read.values[address[1] - read.first_block]
        source = writes.find_source(value, read.end)
        if value == CORRUPT:
            yield f"P8: corrupt data at {address} in {read}"
        elif source is None:
            yield f"P2/P7: value={value} at {address} is unissued or fenced in {read}"
        elif writes.get_overwrite_time(source) < read.start:
            yield f"P1/P2: stale {source} at {address} in {read}"
        elif value != ZERO:
            earliest_end, latest_start = zones.get(source, (source.end, source.start))
            zones[source] = (min(earliest_end, read.end), max(latest_start, read.start))
    # A value must be current throughout its forward zone, and at some time in a backward zone.
    forward = sorted(zone for zone in zones.values() if zone[0] < zone[1])
    for previous, following in itertools.pairwise(forward):
        if following[0] < previous[1]:
            yield f"P2: two values are current at {address} in {previous} and {following}"
    for write, (earliest_end, latest_start) in zones.items():
        if latest_start <= earliest_end:
            index = bisect.bisect_left(forward, (latest_start,)) - 1
            if index >= 0 and earliest_end < forward[index][1]:
                yield f"P2: another value is current at {address} throughout {write}"


def check_snapshot(snapshot: SnapshotRead, writes: dict[Address, BlockWrites]) -> Iterator[str]:
    newest_start = -math.inf
    first_omission = (math.inf, (0, 0))
    for volume, values in enumerate(snapshot.values):
        for block, value in enumerate(values):
            address = (volume, block)
            source = writes[address].find_source(value, snapshot.end)
            if value == CORRUPT:
                yield f"P8: corrupt data at {address} in snapshot {snapshot.name}"
            elif source is None:
                yield f"P3: snapshot {snapshot.name} has the later value={value} at {address}"
            else:
                overwrite_time = writes[address].get_overwrite_time(source)
                first_omission = min(first_omission, (overwrite_time, address))
                if value != ZERO:
                    newest_start = max(newest_start, source.start)
    description = f"snapshot {snapshot.name} lacks the write (end, address)={first_omission}"
    if first_omission[0] < snapshot.start:
        yield f"P3: {description}, but was requested at {snapshot.start}"
    elif first_omission[0] < newest_start:
        yield f"P6: {description}, but has one issued at {newest_start}"


def check_atomicity(snapshot: SnapshotRead, writes: dict[Address, BlockWrites],
                    atomic_writes: dict[int, Request]) -> Iterator[str]:
    """Checks that no block of a write in `snapshot` has a value from before that write."""
    for value in set().union(*snapshot.values) & atomic_writes.keys():
        request = atomic_writes[value]
        if request.outcome == OK and request.end < snapshot.start:
            continue  # check_snapshot covers it.
        for block in range(request.first_block, request.first_block + len(request.values)):
            source = writes[request.volume, block].find_source(
                snapshot.values[request.volume][block], snapshot.end)
            if source and source.end < request.start:
                yield f"Atomicity: snapshot {snapshot.name} lacks block={block} of {request}"


def check_copy(copy: CopyRead, snapshot: SnapshotRead) -> Iterator[str]:
    """Checks that a copy is its snapshot plus its own writes. What a resize adds is zero."""
    expected = dict(enumerate(snapshot.values[copy.volume])) | dict(copy.changes)
    for block, value in enumerate(copy.values):
        if value != expected.get(block, ZERO):
            yield (f"Copy: {copy.export} has value={value} at block={block}, "
                   f"expected={expected.get(block, ZERO)}")


def check_fencing(requests: Sequence[Request], events: Sequence[Event]) -> Iterator[str]:
    """Checks that replaced attachments cannot write, and that only they get error replies."""
    reattachments = {event.attachment: event for event in events if isinstance(event, Reattachment)}
    fence_times = find_fence_times(requests)
    for request in requests:
        reattachment = reattachments.get(request.attachment)
        if request.outcome == OK and request.kind == "write":
            fence_time = fence_times[get_fence_key(request)]
            if request.start > min(fence_time, reattachment.end if reattachment else math.inf):
                yield f"P7: a replaced attachment acknowledged {request}"
        elif request.outcome not in (OK, DISCONNECTED):
            if reattachment is None or request.end < reattachment.start:
                yield f"Availability: error reply to the current attachment in {request}"


def check_history(events: Sequence[Event]) -> list[str]:
    """Returns the violations, each prefixed with its promise."""
    requests = [event for event in events if isinstance(event, Request)]
    layouts = {event.volume: event for event in events if isinstance(event, VolumeLayout)}
    atomic_writes = {request.values[0]: request for request in requests
                     if is_atomic_write(request, layouts[request.volume])}
    writes = index_writes(requests, atomic_writes)
    reads = defaultdict(list)
    for request in requests:
        if request.kind == "read":
            for block in range(request.first_block, request.first_block + len(request.values)):
                reads[request.volume, block].append(request)
    violations = list(check_fencing(requests, events))
    for address, block_reads in reads.items():
        violations += check_block(address, writes[address], block_reads)
    first_reads: dict[str, SnapshotRead] = {}
    for event in events:
        if isinstance(event, SnapshotRead):
            if first_reads.setdefault(event.name, event) is event:
                violations += check_snapshot(event, writes)
                violations += check_atomicity(event, writes, atomic_writes)
            elif first_reads[event.name].values != event.values:
                violations.append(f"P6: the contents of snapshot {event.name} changed")
        elif isinstance(event, CopyRead):
            violations += check_copy(event, first_reads[event.snapshot])
        elif isinstance(event, QuorumLoss):
            violations += [
                f"P4: acknowledged {request} during {event}" for request in requests
                if request.kind == "write" and request.outcome == OK
                and event.start < request.start and request.end < event.end]
    return violations


def report_violations(path: Path) -> bool:
    """Prints the event counts and violations of a history file, and returns whether it passed."""
    events = load_history(path)
    counts = Counter(f"{event.kind} {event.outcome}" if isinstance(event, Request)
                     else type(event).__name__ for event in events)
    violations = check_history(events)
    if not any(isinstance(event, Note) and event.text == READ_BACK_COMPLETE for event in events):
        violations.append("Availability: the history ends before the final read of all data")
    print(dict(sorted(counts.items())), *violations[:20], sep="\n")
    passed = not violations and counts["write ok"] > 0 and counts["read ok"] > 0
    print(f"{'PASS' if passed else 'FAIL'}: violation_count={len(violations)}", flush=True)
    return passed


if __name__ == "__main__":
    sys.exit(0 if report_violations(Path(sys.argv[1])) else 1)
