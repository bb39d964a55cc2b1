"""The exporter, alert rules and dashboard against a real Prometheus, and `steadydisk top`."""

import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import time
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cluster import (
    MIB, REPOSITORY, TIMEOUT_SECONDS, assert_failure, run_program, run_steadydisk, wait_until)
from support.metrics import scrape_metrics
from support.tls import TlsCluster, can_connect

MONITORING = REPOSITORY / "packaging/monitoring"
RUNBOOK = (REPOSITORY / "docs/operations/runbook.md").read_text()
RULES = (MONITORING / "alerts.yml").read_text()


@pytest.fixture
def secure(make_cluster):
    with contextlib.ExitStack() as stack:
        yield TlsCluster(stack, make_cluster())


def start_prometheus(secure):
    """Returns a function that evaluates a query."""
    directory = secure.cluster.directory
    credential = secure.issue_credential("read-only", "prometheus")
    (directory / "prometheus.yml").write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(MONITORING / "alerts.yml")],
        "scrape_configs": [{
            "job_name": "steadydisk", "scheme": "https", "params": {"ignored": ["value"]},
            "tls_config": {"ca_file": f"{credential}/ca-cert.pem",
                           "cert_file": f"{credential}/cert.pem",
                           "key_file": f"{credential}/key.pem"},
            "static_configs": [{"targets": ["%s:%d" % secure.addresses["metrics"]]}]}]}))
    with socket.create_server((secure.host, 0)) as probe:
        address = probe.getsockname()
    process = subprocess.Popen(
        ["prometheus", f"--config.file={directory}/prometheus.yml", "--log.level=warn",
         f"--storage.tsdb.path={directory}/tsdb", "--web.listen-address=%s:%d" % address])
    secure.stack.enter_context(process)
    secure.stack.callback(process.kill)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def is_ready():
        assert process.poll() is None
        with contextlib.suppress(OSError):
            return can_connect(address) and opener.open("http://%s:%d/-/ready" % address)
    wait_until(is_ready, "Prometheus is ready")

    def evaluate_query(expression):
        url = "http://%s:%d/api/v1/query?query=%s" % (*address, urllib.parse.quote(expression))
        return json.load(opener.open(url, timeout=TIMEOUT_SECONDS))["data"]["result"]
    return evaluate_query


def test_prometheus_scrapes_the_exporter_and_raises_alerts(secure):
    cluster = secure.cluster
    secure.start_exporter()
    evaluate_query = start_prometheus(secure)
    cluster.create_attached_volume("disk", 4 * MIB)
    dashboard = json.loads((MONITORING / "dashboard.json").read_text())
    pending_queries = [target["expr"].replace("$__rate_interval", "1m").replace("$volume", ".+")
                       for panel in dashboard["panels"] for target in panel["targets"]]
    # This query must find the volume's first late write.
    [runbook_query] = re.findall(r"`(topk.*volume_late.*)`", RUNBOOK)
    pending_queries.append(f"{runbook_query} > 0")
    wait_until(lambda: evaluate_query("steadydisk_volume_requests_total"), "the volume is scraped")
    write_count = 0
    with cluster.open_export("disk") as handle, ThreadPoolExecutor() as executor:
        # Pausing the gateway's peers makes a write late, so that its series exists.
        for name in ("node-0", "node-1"):
            cluster.signal_process(name, signal.SIGSTOP)
        late_write = executor.submit(handle.pwrite, bytes(4096), 0)
        wait_until(lambda: cluster.get_status()["health"] == "unavailable", "the write stalls")
        outage_text = scrape_metrics(secure)
        for name in ("node-0", "node-1"):
            cluster.signal_process(name, signal.SIGCONT)
        late_write.result()

        def have_all_panels_data():
            nonlocal write_count
            handle.pwrite(b"x" * 4096, 0)
            handle.pread(4096, 0)
            write_count += 1
            pending_queries[:] = [query for query in pending_queries if not evaluate_query(query)]
            return not pending_queries
        wait_until(have_all_panels_data, "every query of the dashboard has a result")
    wait_until(lambda: evaluate_query(
        f'steadydisk_gateway_latency_seconds_count{{stage="write"}} == {write_count + 1}'),
        "Prometheus has counted every write")
    wait_until(lambda: evaluate_query(
        f'steadydisk_volume_transferred_bytes_total{{operation="read"}} == {4096 * write_count}'),
        "Prometheus has counted every byte that was read")

    text = scrape_metrics(secure)
    lint = subprocess.run(["promtool", "check", "metrics"], input=text, text=True,
                          capture_output=True)
    assert lint.returncode == 0, lint.stderr
    for name in re.findall(r"steadydisk_\w+", RULES):
        assert re.search(rf"^{name}[{{ ]", text + outage_text, re.MULTILINE), name

    def wait_for_alert(name, labels=""):
        wait_until(lambda: evaluate_query(f'ALERTS{{alertname="Steadydisk{name}",{labels}}}'), name)
    run_steadydisk("tls", "renew", secure.authority, secure.tls_directory / "node-2",
                   "--validity", "7d")
    cluster.kill_processes("node-0", "node-1", "gateway-0")
    wait_for_alert("CertificateExpiring", 'name="node-2"')
    wait_for_alert("NodeDown", 'node="node-0"')
    wait_for_alert("GatewayDown", 'gateway="gateway-0"')
    wait_for_alert("GroupsUnavailable")
    wait_for_alert("VolumeUnavailable", 'volume="disk",gateway="gateway-0",reason="no_quorum"')
    cluster.kill_processes("manager-0")
    assert re.findall(r"^steadydisk.*", scrape_metrics(secure), re.MULTILINE) == [
        "steadydisk_manager_up 0"]


def test_control_host_rules_fire_only_for_their_faults(tmp_path):
    series = {
        'steadydisk_control_up{role="manager",name="a"}': 1,
        'steadydisk_control_up{role="manager",name="b"}': 0,
        **{f'steadydisk_control_up{{role="etcd",name="{name}"}}': 1 for name in "abc"},
        'steadydisk_etcd_database_bytes{name="a"}': 1600 * MIB,
        'steadydisk_etcd_database_bytes{name="b"}': 1000 * MIB,
        'steadydisk_etcd_alarms{name="b"}': 0,
        'steadydisk_etcd_alarms{name="c"}': 1,
        "steadydisk_manager_up": 1}
    alerts = ['alertname="SteadydiskControlHostDown",name="b"',
              'alertname="SteadydiskManagerMissing"',
              'alertname="SteadydiskEtcdSpace",name="a"',
              'alertname="SteadydiskEtcdSpace",name="c"']
    (tmp_path / "test.yml").write_text(json.dumps({
        "rule_files": [str(MONITORING / "alerts.yml")],
        "tests": [{
            "interval": "1m",
            "input_series": [{"series": name, "values": f"{value}+0x20"}
                             for name, value in series.items()],
            "promql_expr_test": [{
                "expr": 'count by (alertname, name) (ALERTS{alertstate="firing"})',
                "eval_time": "20m",
                "exp_samples": [{"labels": f"{{{labels}}}", "value": 1} for labels in alerts]}]}]}))
    run_program("promtool", "test", "rules", tmp_path / "test.yml")


@pytest.mark.parametrize("health, minute_count, alert_count", [
    ("ok", 70, 0), ("degraded", 55, 0), ("degraded", 70, 1), ("unavailable", 70, 1)])
def test_lasting_health_problem_without_its_own_metric_fires_an_alert(
        tmp_path: Path, health: str, minute_count: int, alert_count: int) -> None:
    series = {f'steadydisk_health{{health="{name}"}}': int(name == health)
              for name in ("ok", "degraded", "unavailable")} | {"steadydisk_manager_up": 1}
    (tmp_path / "test.yml").write_text(json.dumps({
        "rule_files": [str(MONITORING / "alerts.yml")],
        "tests": [{
            "interval": "1m",
            "input_series": [{"series": name, "values": f"{value}+0x{minute_count}"}
                             for name, value in series.items()],
            "promql_expr_test": [{
                "expr": 'count(ALERTS{alertstate="firing"}) or vector(0)',
                "eval_time": f"{minute_count}m",
                "exp_samples": [{"labels": "{}", "value": alert_count}]}]}]}))
    run_program("promtool", "test", "rules", tmp_path / "test.yml")


def test_overdue_backup_has_a_metric_and_an_alert(secure, tmp_path):
    cluster = secure.cluster
    secure.start_exporter()
    evaluate_query = start_prometheus(secure)
    cluster.run_command("volume", "create", "disk", "--size", MIB)
    cluster.run_command("repository", "add", "offsite", f"file://{tmp_path}")
    cluster.run_command("snapshot", "schedule", "set", "often", "--all", "--every", "1s",
                        "--keep", 1, "--repository", "offsite")
    wait_until(lambda: evaluate_query(
        'steadydisk_volume_backup_timestamp_seconds{volume="disk",repository="offsite"} > 0'),
        "the backup has a metric")
    cluster.kill_processes("worker-0")
    wait_until(lambda: evaluate_query('ALERTS{alertname="SteadydiskBackupOverdue"}'), "it alerts")


def test_each_alert_has_a_runbook_entry():
    assert re.findall(r"alert: (\w+)", RULES) == re.findall(r"^## (\w+)", RUNBOOK, re.MULTILINE)


def test_top_shows_the_active_volume_and_its_nodes(cluster):
    for name in ("busy", "idle"):
        cluster.create_attached_volume(name, MIB)
    with cluster.open_export("busy") as handle, ThreadPoolExecutor() as executor:
        def is_activity_shown():
            top = executor.submit(cluster.query_json, "top", "--frames", 1, "--interval", 1)
            while not top.done():
                handle.pwrite(b"x" * 4096, 0)
            frame = top.result()
            gateway = frame["gateways"][0]
            assert gateway["read_iops"] == 0
            return ([volume["volume"] for volume in frame["volumes"]] == ["busy"]
                    and gateway["write_p99_us"] > 0 and gateway["write_iops"] > 0
                    and any(node["commit_mean_us"] > 0 for node in frame["nodes"]))
        wait_until(is_activity_shown, "top shows the writes")

        top = executor.submit(cluster.query_json, "top", "--frames", 1, "--volume", "busy", "idle")
        while not top.done():
            handle.pwrite(b"x" * 4096, 0)
        busy, idle = top.result()["volumes"]
        assert busy["write_iops"] > 0 and busy["write_mean_us"] > 0
        assert busy["write_kib_per_second"] == pytest.approx(4 * busy["write_iops"], abs=2)
        assert (busy["read_iops"], idle["volume"], idle["write_iops"]) == (0, "idle", 0)
    assert_failure(cluster.run_command("top", "--volume", "missing", check=False),
                   "volume 'missing' does not exist")
    assert "DEVICE_MEAN_US" in cluster.run_command("top", "--frames", 1, "--interval", 1).stdout


def test_etcd_alarm_is_reported_although_no_manager_can_lead(secure):
    cluster = secure.cluster
    secure.start_exporter()
    cluster.kill_processes("etcd-0")
    run_steadydisk("cluster", "start", cluster.directory, "etcd-0", check=False,
                   environment={"ETCD_QUOTA_BACKEND_BYTES": "1"})
    wait_until(lambda: re.search(r"^steadydisk_manager_up 0$", text := scrape_metrics(secure), re.M)
               and re.search(r"^steadydisk_etcd_alarms\S+ 1$", text, re.M), "it has a metric")
    assert "NOSPACE" in cluster.run_command("status", check=False).stderr


def test_status_shows_the_renewed_certificate_of_etcd(secure):
    def get_expiry():
        return secure.cluster.get_status()["etcd_members"][0]["certificate_expiry_unix_seconds"]
    wait_until(lambda: secure.cluster.get_status()["etcd_members"] and get_expiry(), "it is known")
    initial_expiry = get_expiry()
    run_steadydisk("tls", "renew", secure.authority, secure.tls_directory / "etcd-0",
                   "--validity", "10w")
    wait_until(lambda: get_expiry() < initial_expiry, "the expiry has changed")


def test_status_and_metrics_name_a_node_that_lacks_cpu_time(secure):
    cluster = secure.cluster
    secure.start_exporter()
    pid = cluster.get_pids()["node-1"]

    def is_node_named():
        for _ in range(20):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.09)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.01)
        return ('steadydisk_node_slow_cause{node="node-1",cause="cpu"} 1' in scrape_metrics(secure)
                and "node node-1 is slow" in str(cluster.get_status()["causes"]))
    wait_until(is_node_named, "status and the metrics name node-1")
