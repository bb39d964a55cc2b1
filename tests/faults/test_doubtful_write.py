"""A restart of every process, with one node missing and an unreadable write on another."""

import nbd

from faults.history import BLOCK_SIZE, encode_block
from support.cluster import MIB, wait_until
from support.journal import destroy_inline_copies

WRITE_BYTES = 8 * BLOCK_SIZE


def make_image(value):
    return b"".join(encode_block(0, block, value) for block in range(MIB // BLOCK_SIZE))


def test_volume_serves_and_the_missing_node_ends_the_doubt(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", make_image(1))
    primary = cluster.query_json("volume", "show", "disk")["groups"][0]["primary"]
    survivor, missing = {"node-0", "node-1", "node-2"} - {primary}
    store_path = cluster.directory / primary / "store.data"
    with cluster.open_export("disk") as handle:
        cluster.kill_processes(survivor, missing)
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(make_image(2)[:WRITE_BYTES])), 0)
        wait_until(lambda: encode_block(0, 0, 2) in store_path.read_bytes(), "the write is stored")
        wait_until(lambda: cluster.get_status()["health"] == "unavailable", "no quorum is up")
        cluster.kill_processes(primary, "gateway-0", "manager-0")
    destroy_inline_copies(store_path, encode_block(0, 0, 2))
    with store_path.open("r+b") as store:
        store.seek(store.read().index(encode_block(0, 0, 2)) + 100)
        store.write(b"corrupt")
    for name in ("manager-0", primary, survivor, "gateway-0"):
        cluster.start_process(name)

    wait_until(lambda: any("in doubt" in cause and missing in cause
                           for cause in cluster.get_status()["causes"]), "status names the doubt")
    image_path = cluster.directory / "salvaged.raw"
    report = cluster.query_json("volume", "salvage", "disk", "--output", image_path,
                                "--allow-inexact")
    assert report["damaged_ranges"] == [{"offset": 0, "size_bytes": WRITE_BYTES}]
    assert image_path.read_bytes() == make_image(1)
    with cluster.open_export("disk") as handle:
        assert handle.pread(MIB - WRITE_BYTES, WRITE_BYTES) == make_image(1)[WRITE_BYTES:]
        handle.pwrite(make_image(3)[WRITE_BYTES:], WRITE_BYTES)

    cluster.start_process(missing)
    cluster.assert_contents("disk", make_image(1)[:WRITE_BYTES] + make_image(3)[WRITE_BYTES:])
    cluster.wait_until_healthy()
