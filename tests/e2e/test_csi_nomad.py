"""A real Nomad runs the CSI controller as a job, and manages volumes through it."""

import contextlib
import json
import os
import re
import subprocess

import pytest

from support.cluster import BINARY, MIB, run_program, wait_until
from support.csi import get_object_name, make_socket_directory
from support.s3 import enter_network_namespace

# By default Nomad asks the clouds' metadata services, and checks for updates.
AGENT_SETTINGS = """
disable_update_check = true
bind_addr = "127.0.0.1"
log_level = "warn"
consul {
  auto_advertise = false
  server_auto_join = false
  client_auto_join = false
}
client {
  network_interface = "lo"
  cpu_total_compute = 2000
  gc_disk_usage_threshold = 100
  options = {
    "driver.allowlist" = "raw_exec"
    "fingerprint.denylist" = "env_aws,env_gce,env_azure,env_digitalocean,consul,vault"
  }
}
"""
PLUGIN_JOB = """
job "steadydisk" {
  task "controller" {
    driver = "raw_exec"
    config {
      command = "%s"
      args = ["csi", "--config", "%s", "--endpoint", "${CSI_ENDPOINT}"]
    }
    csi_plugin {
      id = "steadydisk"
      type = "controller"
    }
  }
}
"""
VOLUME = """
id = "%(name)s"
name = "%(name)s"
type = "csi"
plugin_id = "steadydisk"
capacity_min = "%(size)s"
%(source)s
capability {
  access_mode = "single-node-writer"
  attachment_mode = "block-device"
}
"""
# Nomad gets a private /sys/fs/cgroup, and needs no real one unless its user id is 0. Its tasks end
# with it.
ISOLATION_PREFIX = [
    "unshare", "--mount", "sh", "-ec", 'mount -t tmpfs none /sys/fs/cgroup; exec "$@"', "sh",
    "unshare", "--map-user=1000", "--map-group=1000", "--pid", "--fork", "--kill-child",
    "--mount-proc"]


class Nomad:
    def __init__(self, stack, binary):
        self.binary = binary
        self.directory = stack.enter_context(make_socket_directory())
        self.process = stack.enter_context(subprocess.Popen(
            [*ISOLATION_PREFIX, binary, "agent", "-dev", "-data-dir", self.directory,
             "-config", self.write_file(AGENT_SETTINGS, "agent")],
            env={"PATH": os.environ["PATH"], "TMPDIR": str(self.directory)}))
        stack.callback(self.process.kill)

    def write_file(self, text, name="input"):
        (path := self.directory / f"{name}.hcl").write_text(text)
        return path

    def run_command(self, *arguments, check=True):
        assert self.process.poll() is None
        return run_program("env", "-i", self.binary, *arguments, check=check)

    def query_json(self, command, name):
        return json.loads(self.run_command(command, "status", "-type", "csi", "-json", name,
                                           check=False).stdout or "{}")

    def create_volume(self, name, size, source=""):
        """Expands a volume that exists. Returns its CSI id."""
        self.run_command("volume", "create",
                         self.write_file(VOLUME % dict(name=name, size=size, source=source)))
        return self.query_json("volume", name)["ExternalID"]


def test_nomad_creates_snapshots_clones_expands_and_deletes(make_cluster):
    if not (binary := os.environ.get("STEADYDISK_NOMAD_BINARY")):
        pytest.skip("this test needs STEADYDISK_NOMAD_BINARY")
    with enter_network_namespace(), contextlib.ExitStack() as stack:
        cluster = make_cluster()
        cluster.start_cluster()
        nomad = Nomad(stack, binary)
        job = nomad.write_file(PLUGIN_JOB % (BINARY, cluster.config_path))
        wait_until(lambda: nomad.run_command("job", "run", "-detach", job, check=False
                                             ).returncode == 0, "Nomad accepts the job")
        wait_until(lambda: nomad.query_json("plugin", "steadydisk").get("ControllersHealthy"),
                   "the controller is healthy")

        @contextlib.contextmanager
        def attach_volume(name):
            cluster.run_command("volume", "attach", name, "--gateway", "gateway-0",
                                "--forget-clients")
            yield
            cluster.run_command("volume", "detach", name, "--force")

        volume = nomad.create_volume("db", "1MiB")
        volume_name = get_object_name(volume)
        with attach_volume(volume_name):
            cluster.write_export(volume_name, b"1" * MIB)
            nomad.run_command("volume", "snapshot", "create", "db", "monday")
            cluster.write_export(volume_name, b"2" * MIB)
        [snapshot] = re.findall(rf"{volume_name}@csi\.monday~\d+", nomad.run_command(
            "volume", "snapshot", "list", "-verbose", "-plugin", "steadydisk").stdout)
        copy = nomad.create_volume("copy", "1MiB", f'clone_id = "{volume}"')
        assert nomad.create_volume("copy", "2MiB", f'clone_id = "{volume}"') == copy
        assert nomad.query_json("volume", "copy")["Capacity"] == 2 * MIB
        nomad.run_command("volume", "delete", "db")
        restored = nomad.create_volume("restored", "1MiB", f'snapshot_id = "{snapshot}"')
        for name, expected in [(restored, b"1" * MIB), (copy, b"2" * MIB + bytes(MIB))]:
            with attach_volume(get_object_name(name)):
                cluster.assert_contents(get_object_name(name), expected)
        for name in ("copy", "restored"):
            nomad.run_command("volume", "delete", name)
        nomad.run_command("volume", "snapshot", "delete", "steadydisk", snapshot)
        assert cluster.query_json("volume", "list") == []
