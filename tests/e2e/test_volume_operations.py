"""Clones, migration, resize, revert and consistency groups, through real NBD clients."""

import concurrent.futures
import contextlib
import json
import random
import signal
import struct
import threading
import uuid

import nbd
import pytest

from support.cluster import MIB, assert_failure, run_program, wait_until

VOLUME_BYTES = 24 * MIB
GIB = 1 << 30


def make_name():
    return f"v{uuid.uuid4().hex[:12]}"


def make_image(seed, size=VOLUME_BYTES):
    """Returns random data with a hole that covers one whole extent and parts of two."""
    image = bytearray(random.Random(seed).randbytes(size))
    image[7 * MIB:13 * MIB] = bytes(6 * MIB)
    return image


def create_golden_snapshot(cluster, image):
    """Returns the name of a volume whose snapshot `golden` holds `image`, between two others."""
    name = make_name()
    cluster.create_attached_volume(name, len(image))
    cluster.write_export(name, b"\x11" * len(image))
    cluster.run_command("snapshot", "create", f"{name}@older")
    cluster.write_export(name, bytes(image))
    with cluster.open_export(name) as handle:
        handle.trim(6 * MIB, 7 * MIB)
    cluster.run_command("snapshot", "create", f"{name}@golden")
    cluster.write_export(name, b"\xee" * len(image))
    return name


def show_volume(cluster, name):
    return cluster.query_json("volume", "show", name)


def assert_refused(cluster, arguments, *fragments):
    """Asserts that the command fails with the cause, and changes no volume or snapshot."""
    def list_catalog():
        volumes = cluster.query_json("volume", "list")
        keys = ["name", "size_bytes", "state", "gateway", "standby_gateway", "consistency_group"]
        snapshots = cluster.query_json("snapshot", "list")
        return ([[volume[key] for key in keys] for volume in volumes],
                [(snapshot["volume"], snapshot["name"]) for snapshot in snapshots])

    before = list_catalog()
    assert_failure(cluster.run_command(*arguments, check=False), *fragments)
    assert list_catalog() == before


def modify_export(cluster, name, image, gateway="gateway-0"):
    """Applies unaligned writes and a trim to both the export and `image`."""
    with cluster.open_export(name, gateway) as handle:
        for offset, size in [(512, 1024), (4 * MIB - 512, 8192), (9 * MIB, 4096)]:
            image[offset:offset + size] = b"\x77" * size
            handle.pwrite(b"\x77" * size, offset)
        image[15 * MIB + 512:21 * MIB] = bytes(6 * MIB - 512)
        handle.zero(6 * MIB - 512, 15 * MIB + 512)


@contextlib.contextmanager
def run_counter(handles):
    """Writes 1, 2, 3... to sector 0 of each handle in turn. Any I/O error fails the test."""
    is_stopped = threading.Event()

    def write_counter():
        value = 0
        while not is_stopped.is_set():
            value += 1
            for handle in handles:
                handle.pwrite(struct.pack("<Q", value).ljust(512, b"\0"), 0)
        return value

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        future = executor.submit(write_counter)
        try:
            yield future
        finally:
            is_stopped.set()
        future.result()


def read_counter(handle):
    return struct.unpack("<Q", handle.pread(512, 0)[:8])[0]


def test_clones_are_independent_of_their_origin_and_of_each_other(shared_cluster):
    cluster = shared_cluster
    image = make_image(1)
    origin = create_golden_snapshot(cluster, image)
    first, second, larger, grandchild = (make_name() for _ in range(4))
    cluster.run_command("volume", "create", first, second, "--from", f"{origin}@golden")
    cluster.run_command("volume", "create", larger, "--from", f"{origin}@golden", "--size", "40M")
    cluster.run_command("volume", "attach", first, second, larger, "--gateway", "gateway-1")
    modified = bytearray(image)
    modify_export(cluster, first, modified, "gateway-1")
    cluster.run_command("snapshot", "create", f"{first}@modified")
    cluster.run_command("volume", "create", grandchild, "--from", f"{first}@modified")
    cluster.run_command("volume", "attach", grandchild, "--gateway", "gateway-1")

    cluster.run_command("volume", "wait", first, second, larger, grandchild)
    cluster.run_command("snapshot", "delete", f"{origin}@golden", f"{origin}@older")
    cluster.run_command("volume", "detach", origin)
    cluster.run_command("volume", "delete", origin)
    for name, expected in [(first, modified), (f"{first}@modified", modified), (second, image),
                           (larger, image + bytes(16 * MIB)), (grandchild, modified)]:
        cluster.assert_contents(name, expected, "gateway-1")


def test_clone_serves_io_during_its_copy_which_survives_a_crash_of_everything(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="384MiB")
    image = make_image(2, 64 * MIB)
    origin = create_golden_snapshot(cluster, image)

    def restart_with_node_settings(**settings):
        cluster.stop_cluster()
        path = cluster.directory / "cluster.json"
        path.write_text(json.dumps({**json.loads(path.read_text()), "node_settings": settings}))
        cluster.resume_cluster()

    restart_with_node_settings(pacing_mode="fixed", pacing_rate="200000")
    cluster.run_command("volume", "create", "clone", "--from", f"{origin}@golden")
    # The rest of the origin would now fill the nodes to more than 85%, so the copy must pause.
    cluster.create_attached_volume("ballast", 128 * MIB)
    with cluster.open_export("ballast") as handle:
        def fill_ballast():
            status = cluster.get_status()
            if status["used_bytes"] < 0.8 * status["capacity_bytes"]:
                handle.pwrite(b"\x01" * MIB, next(offsets))
                return False
            return True
        # The copy advances meanwhile, so only the end of the fill waits for `status`.
        for offset in range(0, 88 * MIB, 8 * MIB):
            handle.pwrite(b"\x01" * (8 * MIB), offset)
        offsets = iter(range(88 * MIB, 128 * MIB, MIB))
        wait_until(fill_ballast, "the nodes are 80% full")
    restart_with_node_settings()
    cluster.run_command("volume", "attach", "clone", "--gateway", "gateway-0")
    wait_until(lambda: "% full" in (show_volume(cluster, "clone")["copy"]["stall_cause"] or ""),
               "the copy pauses")
    assert f"clone from {origin}@golden" in cluster.run_command("volume", "show", "clone").stdout
    assert_refused(cluster, ["snapshot", "delete", f"{origin}@golden", "--force"], "clones: clone")

    cluster.assert_contents("clone", image)
    modify_export(cluster, "clone", image)
    cluster.kill_processes(*cluster.get_pids())
    cluster.resume_cluster()
    cluster.assert_contents("clone", image)
    assert show_volume(cluster, "clone")["copy"]["operation"] == "clone"

    cluster.run_command("snapshot", "delete", f"{origin}@older")
    cluster.run_command("volume", "wait", "clone")
    cluster.run_command("snapshot", "delete", f"{origin}@golden")
    cluster.kill_processes("node-0")
    cluster.assert_contents("clone", image)


def test_hundred_clones_of_one_image(shared_cluster):
    cluster = shared_cluster
    origin = make_name()
    data = random.Random(3).randbytes(256 << 10)
    cluster.create_attached_volume(origin, 8 * MIB)
    cluster.write_export(origin, data, offset=4 * MIB - 4096)
    cluster.run_command("snapshot", "create", f"{origin}@golden")
    names = [f"{origin}-{index}" for index in range(100)]
    cluster.run_command("volume", "create", *names, "--from", f"{origin}@golden")
    cluster.run_command("volume", "attach", *names, "--gateway", "gateway-1")
    for name in names:
        with cluster.open_export(name, "gateway-1") as handle:
            assert handle.pread(len(data), 4 * MIB - 4096) == data
    cluster.run_command("volume", "wait", *names)
    cluster.run_command("volume", "detach", *names)
    cluster.run_command("volume", "delete", *names)


def test_migration_moves_a_consistency_group_at_the_first_write(shared_cluster):
    cluster = shared_cluster
    data, log = make_name(), make_name()
    cluster.run_command("volume", "create", data, log, "--size", "8M", "--consistency-group", data)
    cluster.run_command("volume", "attach", data, log, "--gateway", "gateway-0")
    with contextlib.ExitStack() as stack:
        sources = [stack.enter_context(cluster.open_export(name)) for name in (data, log)]
        with run_counter(sources):
            volumes = cluster.query_json("volume", "migrate", data, "--to", "gateway-1")
        assert {volume["name"]: volume["standby_gateway"] for volume in volumes} == {
            data: "gateway-1", log: "gateway-1"}
        assert_refused(cluster, ["volume", "detach", log], "is migrating")
        assert_refused(cluster, ["volume", "resize", log, "--size", "16M"], "is migrating")
        destinations = [
            stack.enter_context(cluster.open_export(name, "gateway-1")) for name in (data, log)]
        for value in range(1, 50):
            sources[1].pwrite(struct.pack("<Q", value).ljust(512, b"\0"), 0)
            assert read_counter(destinations[1]) == value

        destinations[0].pwrite(b"\x01" * 512, 512)
        for source in sources:
            with pytest.raises(nbd.Error):
                source.pwrite(b"\x02" * 512, 0)
            with pytest.raises(nbd.Error):
                source.pread(512, 0)
            source.flush()  # QEMU flushes the source when it quits.
        assert read_counter(destinations[1]) == 49
        wait_until(lambda: show_volume(cluster, log)["state"] == "attached", "the migration ends")
        assert show_volume(cluster, log)["gateway"] == "gateway-1"
        assert_refused(
            cluster, ["volume", "migrate", data, "--abort"], "not migrating", "gateway-1")


def test_aborted_migration_fences_the_destination_and_never_disturbs_the_source(shared_cluster):
    cluster = shared_cluster
    name = make_name()
    cluster.create_attached_volume(name, VOLUME_BYTES)
    with cluster.open_export(name) as source:
        with run_counter([source]) as counter:
            for _ in range(3):
                cluster.run_command("volume", "migrate", name, "--to", "gateway-1")
                with cluster.open_export(name, "gateway-1") as destination:
                    read_counter(destination)
                    cluster.run_command("volume", "migrate", name, "--abort")
                    with pytest.raises(nbd.Error):
                        destination.pwrite(b"\xff" * 512, 0)
        assert read_counter(source) == counter.result()
        cluster.run_command("volume", "migrate", name, "--to", "gateway-1")
        cluster.run_command("volume", "migrate", name, "--finish")
        with pytest.raises(nbd.Error):
            source.pwrite(b"\xff" * 512, 0)
    with cluster.open_export(name, "gateway-1") as destination:
        assert read_counter(destination) == counter.result()


def test_abort_fences_a_silent_destination_only_by_force(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, gateways=2)
    cluster.create_attached_volume("disk", 8 * MIB)
    cluster.run_command("volume", "migrate", "disk", "--to", "gateway-1")
    cluster.kill_processes("gateway-1")
    assert_refused(cluster, ["volume", "migrate", "disk", "--abort"], "does not answer", "--force")
    cluster.run_command("volume", "migrate", "disk", "--abort", "--force")
    cluster.write_export("disk", b"x" * 512)


def test_gateway_fence_frees_the_volumes_of_a_silent_hypervisor(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(gateways=2)
    for name in ("idle", "busy", "leaving"):
        cluster.create_attached_volume(name, 8 * MIB)
    cluster.create_attached_volume("arriving", 8 * MIB, "gateway-1")
    cluster.run_command("snapshot", "create", "arriving@s")
    cluster.run_command("volume", "attach", "arriving@s", "--gateway", "gateway-0")
    cluster.run_command("volume", "migrate", "leaving", "--to", "gateway-1")
    cluster.run_command("volume", "migrate", "arriving", "--to", "gateway-0")
    assert_refused(cluster, ["gateway", "fence", "gateway-0", "--remove"], "is running")
    assert_refused(cluster, ["gateway", "fence", "absent"], "never registered")

    with cluster.open_export("busy") as stale:
        stale.pwrite(b"\x01" * 512, 0)
        cluster.signal_process("gateway-0", signal.SIGSTOP)
        volumes = cluster.query_json("gateway", "fence", "gateway-0")
        assert {volume["name"]: (volume["state"], volume["gateway"]) for volume in volumes} == {
            "idle": ("detached", None), "busy": ("detached", None),
            "leaving": ("attached", "gateway-1"), "arriving": ("attached", "gateway-1")}
        cluster.run_command("snapshot", "delete", "arriving@s")
        cluster.run_command("volume", "attach", "busy", "--gateway", "gateway-1")
        cluster.signal_process("gateway-0", signal.SIGCONT)
        with pytest.raises(nbd.Error):
            stale.pwrite(b"\x02" * 512, 0)
    assert cluster.read_export("busy", "gateway-1")[:512] == b"\x01" * 512

    def list_gateways():
        return {gateway["name"]: gateway["state"] for gateway in cluster.get_status()["gateways"]}

    cluster.kill_processes("gateway-0")
    wait_until(lambda: list_gateways()["gateway-0"] == "down", "gateway-0 is down")
    cluster.run_command("gateway", "fence", "gateway-0", "--remove")
    cluster.kill_processes("manager-0")
    cluster.start_process("manager-0")
    assert list(list_gateways()) == ["gateway-1"]


def test_resize_grows_a_volume_that_is_in_use(shared_cluster):
    cluster = shared_cluster
    name = make_name()
    cluster.create_attached_volume(name, 5 * MIB)
    cluster.write_export(name, b"\x01" * MIB, offset=4 * MIB)
    cluster.run_command("snapshot", "create", f"{name}@small")
    with cluster.open_export(name) as handle, run_counter([handle]):
        for size in (6 * MIB, 20 * MIB, 200 * GIB):
            cluster.run_command("volume", "resize", name, "--size", size)
            uri = cluster.get_nbd_uri(name)
            assert run_program("nbdinfo", "--size", uri).stdout.strip() == str(size)
            run_program("qemu-io", "-f", "raw", "-c", f"read -P 0 {size - MIB} 1M",
                        "-c", f"write -P 2 {size - MIB} 1M", "-c", "read -P 1 4M 1M", uri)
    cluster.assert_contents(f"{name}@small", bytes(4 * MIB) + b"\x01" * MIB)
    cluster.run_command("snapshot", "create", f"{name}@large")
    with cluster.open_export(f"{name}@large") as handle:
        assert handle.pread(MIB, 200 * GIB - MIB) == b"\x02" * MIB
    assert_refused(cluster, ["volume", "resize", name, "--size", "1G"], "shrinking", 200 * GIB)
    assert_refused(cluster, ["volume", "resize", name, "--size", "65T"], "up to 64 TiB")

    cluster.run_command("volume", "detach", name)
    cluster.run_command("snapshot", "revert", f"{name}@small")
    cluster.run_command("volume", "attach", name, "--gateway", "gateway-0")
    with cluster.open_export(name) as handle:
        assert handle.pread(20 * MIB, 0) == bytes(4 * MIB) + b"\x01" * MIB + bytes(15 * MIB)
        assert handle.pread(MIB, 200 * GIB - MIB) == bytes(MIB)


def test_revert_restores_a_consistency_group_and_keeps_later_snapshots(shared_cluster):
    cluster = shared_cluster
    group = make_name()
    images = {make_name(): make_image(seed) for seed in (4, 5)}
    cluster.run_command(
        "volume", "create", *images, "--size", VOLUME_BYTES, "--consistency-group", group)
    cluster.run_command("volume", "attach", *images, "--gateway", "gateway-0")
    for name, image in images.items():
        cluster.write_export(name, bytes(image[:7 * MIB]))
        cluster.write_export(name, bytes(image[13 * MIB:]), offset=13 * MIB)
    cluster.run_command("snapshot", "create", "--consistency-group", group, "before")
    modified = {name: bytearray(image) for name, image in images.items()}
    for name, image in modified.items():
        modify_export(cluster, name, image)
    cluster.run_command("snapshot", "create", "--consistency-group", group, "after")
    assert_refused(
        cluster, ["snapshot", "revert", "--consistency-group", group, "before"], "detach it first")

    for snapshot, expected in [("before", images), ("after", modified)]:
        cluster.run_command("volume", "detach", *images)
        reply = cluster.query_json("snapshot", "revert", "--consistency-group", group, snapshot)
        assert sorted(reply["reverted"]) == sorted(images)
        cluster.run_command("volume", "attach", *images, "--gateway", "gateway-0")
        for name in images:
            cluster.assert_contents(name, expected[name])
            cluster.assert_contents(f"{name}@before", images[name])


def test_unfinished_revert_blocks_the_volume_and_resumes_after_a_crash(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="512MiB")
    image = make_image(6, 64 * MIB)
    name = create_golden_snapshot(cluster, image)
    cluster.run_command("volume", "detach", name)
    cluster.kill_processes("node-1", "node-2")
    cluster.run_command("snapshot", "revert", f"{name}@golden", "--no-wait")
    volume = show_volume(cluster, name)
    assert (volume["state"], volume["copy"]["operation"]) == ("reverting", "revert")
    for arguments in (["volume", "attach", name, "--gateway", "gateway-0"],
                      ["volume", "resize", name, "--size", "1G"],
                      ["snapshot", "create", f"{name}@mixed"],
                      ["snapshot", "delete", f"{name}@golden"]):
        assert_refused(cluster, arguments, "is being reverted")

    cluster.start_process("node-1")
    cluster.kill_processes(*(process for process in cluster.get_pids() if process != "node-2"))
    cluster.resume_cluster()
    cluster.run_command("volume", "wait", name)
    cluster.run_command("volume", "attach", name, "--gateway", "gateway-0")
    cluster.assert_contents(name, image)


def test_volumes_in_use_join_and_leave_a_consistency_group(shared_cluster):
    cluster = shared_cluster
    data, log, elsewhere, group = (make_name() for _ in range(4))
    cluster.create_attached_volume(data, 8 * MIB)
    cluster.create_attached_volume(log, 8 * MIB)
    cluster.create_attached_volume(elsewhere, 8 * MIB, "gateway-1")
    for index in range(3):
        cluster.run_command("snapshot", "create", f"{data}@alone{index}")
    assert_refused(cluster, ["volume", "join", data, elsewhere, "--consistency-group", group],
                   "one gateway")

    def read_snapshot_counter(export):
        with cluster.open_export(export) as handle:
            return read_counter(handle)

    with cluster.open_export(log) as log_handle, cluster.open_export(data) as data_handle:
        with run_counter([log_handle, data_handle]):
            cluster.run_command("volume", "join", data, log, "--consistency-group", group)
            for index in range(20):
                cluster.run_command("snapshot", "create", "--consistency-group", group, f"s{index}")
                lead = (read_snapshot_counter(f"{log}@s{index}")
                        - read_snapshot_counter(f"{data}@s{index}"))
                assert lead in (0, 1)
            cluster.run_command("volume", "leave", data)
            cluster.run_command("snapshot", "create", f"{data}@alone")
        # The epoch of that snapshot must not have cut the other volume.
        log_handle.pwrite(struct.pack("<Q", 1 << 60).ljust(512, b"\0"), 0)
        cluster.run_command("snapshot", "create", f"{log}@alone")
        assert read_snapshot_counter(f"{log}@alone") == 1 << 60
    assert show_volume(cluster, data)["consistency_group"] is None
    assert show_volume(cluster, log)["consistency_group"] == group


def test_refused_requests_name_the_cause(shared_cluster):
    cluster = shared_cluster
    name, detached = make_name(), make_name()
    cluster.create_attached_volume(name, 8 * MIB)
    cluster.run_command("volume", "create", detached, "--size", "8M")
    cluster.run_command("snapshot", "create", f"{name}@s")
    for arguments, cause in [
            (["volume", "delete", detached, name], "is attached to gateway 'gateway-0'"),
            (["volume", "create", "c", "--from", f"{name}@absent"], "does not exist"),
            (["volume", "create", "c", "--from", name], "expected VOLUME@SNAPSHOT"),
            (["volume", "create", "c", "--from", f"{name}@s", "--size", "4M"], "is below"),
            (["volume", "migrate", name, detached, "--to", "gateway-1"], "is not attached"),
            (["volume", "migrate", name, "--to", "gateway-0"], "already attached"),
            (["volume", "migrate", name, "--to", "absent"], "never registered"),
            (["volume", "migrate", name], "--to"),
            (["volume", "migrate", name, "--to", "gateway-1", "--abort"], "--abort"),
            (["volume", "resize", name, "--size", 8 * MIB + 1], "multiple of 512"),
            (["volume", "join", name, "--consistency-group", "a b"], "invalid consistency group"),
            (["snapshot", "revert", f"{detached}@s"], "does not exist"),
            (["snapshot", "revert", "--consistency-group", "absent", "s"], "does not exist")]:
        assert_refused(cluster, arguments, cause)
