"""An operator can find out when and why a volume's writes exceeded 10 ms."""

import contextlib
import datetime
import re
import signal
import time

import nbd

from support.api_cluster import ApiCluster
from support.cluster import MIB, assert_failure, run_program, wait_until
from support.metrics import scrape_metrics

BLOCK = b"x" * 4096


def wait_for_record(cluster, volume, **expected):
    def list_matches():
        return [record for record in cluster.query_json("volume", "late-writes", volume)
                if expected.items() <= record.items()]
    wait_until(list_matches, f"{volume} has a late write with {expected}")
    return max(list_matches(), key=lambda record: record["latency_us"])


def write_during_pause(cluster, handles, process_names):
    """Sends one write on each handle. Returns the times before the pause and after the replies."""
    pids = cluster.get_pids()
    start_time = time.time()
    for name in process_names:
        cluster.signal_process(name, signal.SIGSTOP)
        wait_until(lambda: "State:\tT" in open(f"/proc/{pids[name]}/status").read(), "it stops")
    cookies = [handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(BLOCK)), 0)
               for handle in handles]
    time.sleep(0.05)
    for name in process_names:
        cluster.signal_process(name, signal.SIGCONT)
    for handle, cookie in zip(handles, cookies):
        while not handle.aio_command_completed(cookie):
            handle.poll(-1)
    return start_time, time.time()


def test_paused_gateway_reports_the_write_of_every_volume(cluster):
    names = [f"disk-{index}" for index in range(12)]
    cluster.run_command("volume", "create", *names, "--size", MIB)
    cluster.run_command("volume", "attach", *names, "--gateway", "gateway-0")
    with contextlib.ExitStack() as stack:
        handles = [stack.enter_context(cluster.open_export(name)) for name in names]
        for handle in handles:
            handle.pread(4096, 0)
        start_time, end_time = write_during_pause(cluster, handles, ["gateway-0"])
    for name in names:
        record = wait_for_record(cluster, name, count=1, gateway="gateway-0", size_bytes=4096)
        assert record["queue_us"] >= 45_000
        # On a loaded machine, a later stage can take longer than the pause.
        assert ((record["cause"], record["cause_node_id"]) == ("gateway_stall", None)
                or record["cause_us"] >= 45_000)
        record_time = datetime.datetime.fromisoformat(record["time"]).timestamp()
        assert start_time - 1 < record_time < end_time
    log = (cluster.directory / "logs/gateway-0.log").read_text()
    assert set(re.findall(r"late write: volume=(\S+)", log)) == set(names)
    assert "node_id=0" not in log


def test_record_names_the_node_and_survives_either_restart(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    cluster.create_attached_volume("idle", MIB)
    cluster.write_export("disk", BLOCK)
    group = cluster.query_json("volume", "show", "disk")["groups"][0]
    with cluster.open_export("disk") as handle:
        write_during_pause(cluster, [handle], set(group["nodes"]) - {group["primary"]})
    wait_until(lambda: wait_for_record(cluster, "disk")["latency_us"] >= 45_000, "it is reported")
    record = wait_for_record(cluster, "disk")
    assert record["primary_node"] in group["nodes"]
    assert record["cause_node"] in group["nodes"] or record["cause"] == "gateway_stall"
    table = cluster.run_command("volume", "late-writes", "disk").stdout
    assert re.search(rf"{record['time'][11:23]} +[0-9.]+ ms +{record['cause']} ", table)

    for name in ("manager-0", "gateway-0"):
        cluster.kill_processes(name)
        cluster.start_process(name)
        assert wait_for_record(cluster, "disk", time=record["time"]) == record
    assert cluster.query_json("volume", "late-writes", "idle") == []
    assert_failure(cluster.run_command("volume", "late-writes", "missing", check=False),
                   "volume 'missing' does not exist")


def test_metrics_count_by_volume_and_a_tenant_sees_only_its_own(make_cluster):
    with contextlib.ExitStack() as stack:
        secure = ApiCluster(stack, make_cluster())
        secure.start_exporter()
        cluster = secure.cluster
        for tenant in ("red", "blue"):
            cluster.run_command("tenant", "set", tenant)
            cluster.create_attached_volume(f"{tenant}/disk", MIB)
        cluster.run_command("volume", "limit", "red/disk", "--iops", 5)
        run_program("qemu-io", "-f", "raw", *["-c", "write 0 4k"] * 10,
                    cluster.get_nbd_uri("red/disk"))
        record = wait_for_record(cluster, "red/disk", cause="volume_limit", cause_node=None)

        def are_counts_equal():
            text = scrape_metrics(secure)

            def sum_series(pattern):
                return sum(map(int, re.findall(rf"^steadydisk_{pattern}}} (\d+)$", text, re.M)))
            timely_count = sum_series('gateway_latency_seconds_bucket.*stage="write",le="0.01"')
            return (10 - timely_count == sum_series('volume_late_writes_total{volume="red/disk".*')
                    == sum_series("volume_late_writes_total.*")
                    == sum_series('volume_late_requests_total.*"write"')
                    == sum_series("gateway_late_writes_total.*"))
        wait_until(are_counts_equal, "the counters agree with the histogram")

        run_as_tenant = secure.make_command_runner("provisioner", "red")
        assert record in run_as_tenant("volume", "late-writes", "red/disk")
        for name in ("blue/disk", "blue/missing"):
            for command in (["volume", "late-writes"], ["volume", "late-reads"],
                            ["top", "--frames", "1", "--volume"]):
                assert run_as_tenant(*command, name)["error"]["code"] == "PERMISSION_DENIED"

        assert run_as_tenant("volume", "late-reads", "red/disk") == []
        run_program("qemu-io", "-f", "raw", *["-c", "read 0 8k"] * 10,
                    cluster.get_nbd_uri("red/disk"))
        wait_until(lambda: ("volume_limit", 8192) in [
            (read["cause"], read["size_bytes"])
            for read in run_as_tenant("volume", "late-reads", "red/disk")], "a read is late")
