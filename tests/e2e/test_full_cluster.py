"""Guests keep their space during a rebuild, and operations on a full cluster can be ended."""

import itertools

import nbd

from support.cluster import MIB, assert_failure, wait_until

PIECE_BYTES = MIB // 4
STRIPE_COUNT = 8
STRIPE_BYTES = 64 << 30


def get_piece_offset(index):
    """Consecutive pieces go to different replica groups."""
    row, group = divmod(index, 8 * STRIPE_COUNT)
    extent, offset = divmod(row * PIECE_BYTES, 4 * MIB)
    return group // 8 * STRIPE_BYTES + (extent * 8 + group % 8) * 4 * MIB + offset


def make_piece(index):
    return (index + 1).to_bytes(4, "little") * (PIECE_BYTES // 4)


def write_pieces(handle, indexes):
    for index in indexes:
        handle.pwrite(make_piece(index), get_piece_offset(index))


def test_rebuild_returns_its_space_to_the_guests(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=5, capacity="128MiB")
    cluster.create_attached_volume("disk", STRIPE_COUNT * STRIPE_BYTES)
    capacity_pieces = cluster.get_status()["capacity_bytes"] // 3 // PIECE_BYTES
    initial_count, final_count = capacity_pieces * 79 // 100, capacity_pieces * 84 // 100
    with cluster.open_export("disk") as handle:
        write_pieces(handle, range(initial_count))
        wait_until(lambda: "space is low" in " ".join(cluster.get_status()["causes"]),
                   "the status warns of the next failure")
        cluster.wait_until_healthy()
        cluster.kill_processes("node-0")

        def has_rebuild_filled_nodes():
            status = cluster.get_status()
            return status["used_bytes"] > 0.91 * status["capacity_bytes"]
        wait_until(has_rebuild_filled_nodes, "the rebuild has filled the other nodes")
        write_pieces(handle, range(initial_count, final_count))
        cluster.start_process("node-0")
        cluster.wait_until_healthy()
        for index in range(final_count):
            assert handle.pread(PIECE_BYTES, get_piece_offset(index)) == make_piece(index)


def test_revert_that_fills_the_cluster_can_be_aborted(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", 8 * MIB)
    for name, value in [("old", b"\1"), ("new", b"\2")]:
        cluster.write_export("disk", value * (8 * MIB))
        cluster.run_command("snapshot", "create", f"disk@{name}")
    cluster.run_command("volume", "detach", "disk")
    cluster.create_attached_volume("filler", 64 * MIB)
    with cluster.open_export("filler") as handle:
        try:
            for index in itertools.count():
                handle.pwrite(make_piece(index), index * PIECE_BYTES)
        except nbd.Error as error:
            assert error.errno == "ENOSPC"
        wait_until(lambda: "full" in " ".join(cluster.get_status()["causes"]), "a node is full")
        assert_failure(cluster.run_command("snapshot", "revert", "disk@old", check=False),
                       "no space to revert")
        handle.trim(2 * MIB, 0)
    cluster.wait_until_healthy()

    cluster.run_command("snapshot", "revert", "disk@old", "--no-wait")
    assert_failure(cluster.run_command("snapshot", "delete", "disk@old", "--force", check=False),
                   "snapshot revert --abort disk@old")
    assert cluster.query_json("snapshot", "revert", "--abort", "disk@old") == {"aborted": ["disk"]}
    assert_failure(cluster.run_command("volume", "wait", "disk", check=False), "was aborted")
    cluster.run_command("snapshot", "delete", "disk@old", "disk@new")
    cluster.run_command("volume", "delete", "disk")
    cluster.wait_until_healthy()
