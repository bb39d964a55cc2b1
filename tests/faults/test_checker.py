"""Each check rejects a minimal violation, and accepts the nearest legal history."""

import itertools
import random

import pytest

from faults.checker import check_history, report_violations
from faults.history import (ANY_GATEWAY_PID, BLOCK_SIZE, CORRUPT, DISCONNECTED, OK,
                            READ_BACK_COMPLETE, ZERO, CopyRead, HistoryWriter, Note, QuorumLoss,
                            Reattachment, Request, SnapshotRead, VolumeLayout, decode_blocks,
                            encode_block)
from faults.recorder import BLOCK_COUNT
from faults.workload import SECTOR_SIZE, WORKLOADS, Workload

SMALL_STRIPE_BYTES, LARGE_STRIPE_BYTES = 64 << 10, 4 << 20
LAYOUTS = [VolumeLayout(volume, BLOCK_SIZE, SMALL_STRIPE_BYTES) for volume in range(2)]


def make_write(value, start, end, outcome=OK, volume=0, attachment=0, gateway_pid=1):
    return Request("write", volume, 0, [value], start, end, outcome, attachment, gateway_pid)


def make_read(*arguments, **options):
    return make_write(*arguments, **options)._replace(kind="read")


def make_snapshot(start, end, *values):
    return SnapshotRead("s", start, end, [[value] for value in values])


FIRST = make_write(1, 1, 2)
UNANSWERED = make_write(2, 3, 4, DISCONNECTED)
TWO_BLOCKS = make_write(1, 1, 6)._replace(values=[1, 1])
ORDERED_WRITES = [make_write(1, 2, 3), make_write(2, 4, 5, volume=1)]
# name: (promise, common events, violating event, legal event)
CASES = {
    "lost_write": ("P1/P2", [FIRST], make_read(ZERO, 3, 4), make_read(1, 3, 4)),
    "stale_read": ("P1/P2", [FIRST, make_write(2, 3, 6)], make_read(1, 7, 8), make_read(1, 5, 8)),
    "resubmitted_write_of_a_replaced_attachment": (
        "P1/P2", [UNANSWERED._replace(gateway_pid=ANY_GATEWAY_PID), make_write(3, 5, 6),
                  make_write(4, 9, 10, attachment=1), make_write(5, 11, 12, attachment=1)],
        make_read(2, 13, 14, attachment=1), make_read(2, 7, 8)),
    "lost_trim": ("P1/P2", [FIRST, make_write(ZERO, 3, 4)],
                  make_read(1, 5, 6), make_read(ZERO, 5, 6)),
    "unissued_value": ("P2/P7", [make_write(1, 5, 6)], make_read(1, 1, 2), make_read(1, 1, 7)),
    "reverted_unanswered_write": ("P2", [FIRST, UNANSWERED, make_read(2, 5, 6)],
                                  make_read(1, 7, 8), make_read(2, 7, 8)),
    "torn_unanswered_write": (
        "P1/P2", [TWO_BLOCKS._replace(outcome=DISCONNECTED), make_read(1, 7, 8, gateway_pid=2)],
        make_read(ZERO, 9, 10, gateway_pid=2)._replace(first_block=1),
        make_read(1, 9, 10, gateway_pid=2)._replace(first_block=1)),
    "torn_write_in_snapshot": ("Atomicity", [TWO_BLOCKS], SnapshotRead("s", 2, 3, [[1, ZERO]]),
                               SnapshotRead("s", 2, 3, [[1, 1]])),
    "snapshot_omission": ("P3", [FIRST], make_snapshot(3, 4, ZERO), make_snapshot(0, 4, ZERO)),
    "snapshot_later_write": ("P3", [make_write(1, 5, 6)],
                             make_snapshot(3, 4, 1), make_snapshot(3, 7, 1)),
    "write_without_quorum": ("P4", [QuorumLoss(2, 5)], make_write(1, 3, 4), make_write(1, 3, 6)),
    "inconsistent_snapshot": ("P6", ORDERED_WRITES,
                              make_snapshot(1, 9, ZERO, 2), make_snapshot(1, 9, 1, ZERO)),
    "changed_snapshot": ("P6", [FIRST, make_snapshot(0, 9, ZERO)],
                         make_snapshot(0, 9, 1), make_snapshot(0, 9, ZERO)),
    "fenced_write": ("P7", [Reattachment(0, 1, 4)], make_write(1, 5, 6), make_write(1, 3, 6)),
    "late_write_of_old_attachment": (
        "P1/P2", [UNANSWERED, make_write(3, 5, 6, attachment=1), make_write(4, 7, 8, attachment=1)],
        make_read(2, 9, 10, attachment=1), make_read(4, 9, 10, attachment=1)),
    "late_write_of_killed_gateway": (
        "P1/P2", [FIRST, UNANSWERED, make_read(1, 5, 6, gateway_pid=2),
                  make_read(1, 7, 8, gateway_pid=2)],
        make_read(2, 9, 10, gateway_pid=2), make_read(1, 9, 10, gateway_pid=2)),
    "write_of_killed_gateway_after_the_reuse_of_its_pid": (
        "P7", [FIRST, make_write(2, 3, 4, gateway_pid=2)],
        make_write(3, 5, 6), make_write(3, 5, 6)._replace(gateway_listen_time=1)),
    "late_write_of_killed_gateway_with_the_pid_of_its_successor": (
        "P1/P2", [FIRST, UNANSWERED, make_read(1, 5, 6)._replace(gateway_listen_time=1),
                  make_read(1, 7, 8)._replace(gateway_listen_time=1)],
        make_read(2, 9, 10)._replace(gateway_listen_time=1),
        make_read(1, 9, 10)._replace(gateway_listen_time=1)),
    "stale_read_at_migration_destination": (
        "P1/P2", [FIRST, make_write(2, 3, 4), make_read(2, 4, 5, attachment=-1),
                  make_write(3, 6, 7)],
        make_read(2, 8, 9, attachment=-1), make_read(3, 8, 9, attachment=-1)),
    "write_after_aborted_migration": (
        "P7", [FIRST, Reattachment(-1, 3, 4)],
        make_write(2, 5, 6, attachment=-1), make_write(2, 5, 6, "EIO", attachment=-1)),
    "lost_write_to_clone": ("Copy", [FIRST, make_snapshot(3, 4, 1)],
                            CopyRead("c", "s", 0, [(0, 2)], [1]),
                            CopyRead("c", "s", 0, [(0, 2)], [2])),
    "data_beyond_resized_clone": ("Copy", [FIRST, make_snapshot(3, 4, 1)],
                                  CopyRead("c", "s", 0, [], [1, 1]),
                                  CopyRead("c", "s", 0, [], [1, ZERO])),
    "corrupt_read": ("P8", [FIRST], make_read(CORRUPT, 3, 4), make_read(1, 3, 4)),
    "corrupt_snapshot": ("P8", [FIRST], make_snapshot(3, 4, CORRUPT), make_snapshot(3, 4, 1)),
    "error_reply": ("Availability", [Reattachment(0, 5, 6)],
                    make_write(1, 3, 4, "EIO"), make_write(1, 3, 7, "EIO")),
}


@pytest.mark.parametrize("promise, events, violating, legal", CASES.values(), ids=CASES)
def test_checker_separates_violation_from_legal_history(promise, events, violating, legal):
    violations = check_history([*LAYOUTS, *events, violating])
    assert {text.split(":")[0] for text in violations} == {promise}
    assert check_history([*LAYOUTS, *events, legal]) == []


@pytest.mark.parametrize("block_size, stripe_size_bytes, first_block, block_count, is_atomic", [
    (BLOCK_SIZE, SMALL_STRIPE_BYTES, 16, 16, True),
    (BLOCK_SIZE, SMALL_STRIPE_BYTES, 15, 2, False),
    (BLOCK_SIZE, LARGE_STRIPE_BYTES, 15, 16, True),
    (BLOCK_SIZE, LARGE_STRIPE_BYTES, 15, 17, False),
    (BLOCK_SIZE, LARGE_STRIPE_BYTES, 1023, 2, False),
    (SECTOR_SIZE, SMALL_STRIPE_BYTES, 128, 128, True),
    (SECTOR_SIZE, SMALL_STRIPE_BYTES, 127, 2, False),
    (SECTOR_SIZE, LARGE_STRIPE_BYTES, 1023, 128, True),
    (SECTOR_SIZE, LARGE_STRIPE_BYTES, 1023, 129, False)])
def test_torn_write_is_a_violation_up_to_64_kib_within_a_stripe_unit(
        block_size: int, stripe_size_bytes: int, first_block: int, block_count: int,
        is_atomic: bool) -> None:
    events = [VolumeLayout(0, block_size, stripe_size_bytes),
              make_write(1, 1, 2, DISCONNECTED)._replace(
                  first_block=first_block, values=[1] * block_count)]
    torn_values = [ZERO] * first_block + [1] * (block_count - 1) + [ZERO]
    reads = [make_read(ZERO, start, start + 1, gateway_pid=2)._replace(values=torn_values)
             for start in (3, 5)]
    assert bool(check_history([*events, *reads])) == is_atomic
    assert bool(check_history([*events, SnapshotRead("s", 3, 4, [torn_values])])) == is_atomic


@pytest.mark.parametrize("workload", WORKLOADS.values(), ids=WORKLOADS)
def test_contended_requests_cross_stripe_units(workload: Workload) -> None:
    generator = random.Random(1)
    ranges = [workload.draw_blocks(generator, BLOCK_COUNT) for _ in range(2000)]
    boundary = BLOCK_COUNT // 2
    assert boundary * workload.block_size % SMALL_STRIPE_BYTES == 0
    assert sum(boundary - 2 <= blocks.start < boundary < blocks.stop for blocks in ranges) >= 10


def test_history_passes_only_with_the_final_read(tmp_path):
    path = tmp_path / "history.jsonl"
    writer = HistoryWriter(path)
    writer.append_event(LAYOUTS[0])
    writer.append_event(FIRST)
    writer.append_event(make_read(1, 3, 4))
    assert not report_violations(path)
    writer.append_event(Note(5, READ_BACK_COMPLETE))
    assert report_violations(path)


def is_legal_order(requests):
    current = ZERO
    for request in requests:
        if request.kind == "write":
            current = request.values[0]
        elif request.values[0] != current:
            return False
    return not any(later.outcome == OK and later.end < earlier.start
                   for earlier, later in itertools.combinations(requests, 2))


def test_checker_agrees_with_exhaustive_search():
    generator = random.Random(1)
    verdicts = set()
    for _ in range(1000):
        times = generator.sample(range(100), 12)
        intervals = [sorted(times[index:index + 2]) for index in range(0, 12, 2)]
        requests = [make_write(value, *intervals.pop(), generator.choice((OK, OK, DISCONNECTED)))
                    for value in (1, 2, 3)]
        requests += [make_read(generator.randint(1, 3), *interval) for interval in intervals]
        expected = any(map(is_legal_order, itertools.permutations(requests)))
        assert (check_history([*LAYOUTS, *requests]) == []) == expected, requests
        verdicts.add(expected)
    assert verdicts == {False, True}


def test_decoder_detects_flipped_torn_and_misdirected_blocks():
    block = encode_block(0, 0, 7)
    assert decode_blocks(0, 0, block + bytes(BLOCK_SIZE)) == [7, ZERO]
    for damaged in (block[:-1] + bytes([block[-1] ^ 1]), bytes(512) + block[512:],
                    block[:512] + encode_block(0, 0, 8)[512:], encode_block(0, 1, 7),
                    encode_block(1, 0, 7)):
        assert decode_blocks(0, 0, damaged) == [CORRUPT]
