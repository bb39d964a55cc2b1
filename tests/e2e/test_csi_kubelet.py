"""The node service of `steadydisk csi`, as the shipped DaemonSet under a real kubelet.

The tests share one guest, and the last one ends it. They do the work of the sidecars, which are not
packaged: they call the controller service, and record its answers in Kubernetes.
"""

import contextlib
import json
import signal
from typing import Iterator

import pytest

from conftest import manage_cluster
from support.cluster import MIB, connect_new_client, run_program, wait_until
from support.csi import (BLOCK, FILE_SYSTEM, MIGRATION, SHARED_BLOCK, get_object_name,
                         make_capability, run_controller)
from support.kubernetes import BUSYBOX_IMAGE, MANIFESTS, NODE_NAME, Kubernetes
from support.s3 import enter_network_namespace
from support.tls import TlsCluster

pytestmark = pytest.mark.xdist_group("csi_kubelet")

RECORD_BYTES = 4096
# Writes numbered records to a file and to a device, reads each back past the cache, and reports its
# number. Any error or mismatch ends the pod, which is not restarted.
WRITER_SCRIPT = f"""
index=0
while true; do
  printf '%{RECORD_BYTES}s' "record $index" >/report/record
  for path in /files/data /dev/disk; do
    dd if=/report/record of=$path bs={RECORD_BYTES} seek=$index oflag=direct conv=notrunc,fsync
    dd if=$path of=/report/copy bs={RECORD_BYTES} skip=$index count=1 iflag=direct
    cmp /report/record /report/copy
  done 2>/report/errors
  index=$((index + 1))
  echo $index >>/report/counts
  sleep 0.2
done
"""


@pytest.fixture(scope="module")
def kubernetes(tmp_path_factory):
    with enter_network_namespace(), contextlib.ExitStack() as stack:
        cluster = stack.enter_context(manage_cluster(tmp_path_factory.mktemp("cluster")))
        cluster.start_cluster()
        yield Kubernetes(stack, tmp_path_factory.mktemp("kubernetes"), cluster)


@pytest.fixture(scope="module")
def controller(kubernetes):
    with run_controller(kubernetes.cluster.config_path) as plugin:
        yield plugin


@pytest.fixture(scope="module")
def node(kubernetes):
    return kubernetes.connect_plugin()


class NodeVolume:
    """Calls the node service as kubelet does."""

    def __init__(self, kubernetes, controller, node, volume_id, capability, **context):
        self.node, self.id = node, volume_id
        self.directory = f"/var/lib/kubelet/test/{volume_id} x"
        self.run_command = lambda command: kubernetes.guest.run_command(
            f"(cd '{self.directory}' && {command}) 2>&1")
        kubernetes.guest.run_command(f"mkdir -p '{self.directory}/staging'")
        export = controller.publish_volume(volume_id, NODE_NAME, capability, **context)
        self.staging = dict(volume_id=volume_id, staging_target_path=f"{self.directory}/staging")
        self.fields = dict(self.staging, publish_context={"export": export},
                           volume_capability=capability, **context)

    def get_stage_code(self, **fields):
        return self.node.get_code("NodeStageVolume", **{**self.fields, **fields})

    def get_publish_code(self, target, **fields):
        return self.node.get_code("NodePublishVolume", **{
            **self.fields, "target_path": f"{self.directory}/{target}", **fields})

    def stage_and_publish(self, target, **fields):
        self.node.call_twice("NodeStageVolume", **self.fields)
        self.node.call_twice("NodePublishVolume", target_path=f"{self.directory}/{target}",
                             **{**self.fields, **fields})

    def unpublish_target(self, target):
        self.node.call_twice("NodeUnpublishVolume", volume_id=self.id,
                             target_path=f"{self.directory}/{target}")

    def unstage_volume(self):
        self.node.call_twice("NodeUnstageVolume", **self.staging)
        assert self.run_command("find . -mindepth 1") == "./staging"
        self.run_command(f"! grep -s {get_object_name(self.id)}: /dev/null "
                         "/sys/block/nbd*/backend")

    @contextlib.contextmanager
    def mount_without_journal(self, target: str) -> Iterator[None]:
        """Formats and mounts a block volume as release 0.3.0 did below 8 MiB."""
        self.node.call_method("NodeStageVolume", **self.fields)
        self.run_command(f"mkfs.ext4 -q -b 4096 -m 0 staging/device && mkdir {target} && "
                         f"mount staging/device {target}")
        yield
        self.run_command(f"umount {target} && rmdir {target}")
        self.unstage_volume()

    def get_usage(self, target):
        return self.node.call_method("NodeGetVolumeStats", volume_id=self.id,
                                     volume_path=f"{self.directory}/{target}").usage


@pytest.fixture
def attach_volume(kubernetes, controller, node):
    return lambda *arguments, **context: NodeVolume(kubernetes, controller, node, *arguments,
                                                    **context)


def test_controller_runs_in_the_container_of_its_manifest(kubernetes, make_cluster):
    objects = json.loads(kubernetes.run_kubectl(
        "apply", "--dry-run=server", "--validate=strict", "--output=json", "-f",
        MANIFESTS / "controller.yaml").stdout)["items"]
    pod, = (item["spec"]["template"]["spec"] for item in objects if item["kind"] == "Deployment")
    with contextlib.ExitStack() as stack:
        secure = TlsCluster(stack, make_cluster(), capacity="64MiB")
        secure.cluster.run_command("tenant", "set", "kubernetes")
        kubernetes.run_kubectl("create", "secret", "generic", "steadydisk", "--from-file",
                               secure.issue_credential("provisioner", "kubernetes"))
        kubernetes.run_kubectl("create", "configmap", "steadydisk", "--from-literal",
                               f"managers={secure.manager_address}")
        kubernetes.create_object("Pod", "controller", {
            "hostNetwork": True, "containers": pod["containers"][:1], "volumes": pod["volumes"]})
        pod_id = kubernetes.get_object("pod", "controller")["metadata"]["uid"]
        # The socket's own path is too long to connect to.
        kubernetes.guest.run_command(
            f"ln -s /var/lib/kubelet/pods/{pod_id}/volumes/kubernetes.io~empty-dir/socket /run/pod")
        plugin = kubernetes.connect_plugin(7002, "/run/pod/csi.sock")
        assert get_object_name(plugin.create_volume("db")) == "kubernetes/db.0"
        kubernetes.run_kubectl("delete", "pod", "controller", "--wait=false")


def test_file_system_is_staged_cloned_and_expanded(controller, node, attach_volume):
    volume = attach_volume(controller.create_volume("files", 16 * MIB), make_capability(
        mount={"mount_flags": ["noatime"]}))
    missing = "missing"
    for code, fields in [
        ("INVALID_ARGUMENT", dict(volume_id="")), ("INVALID_ARGUMENT", dict(publish_context={})),
        ("INVALID_ARGUMENT", dict(staging_target_path="")),
        ("INVALID_ARGUMENT", dict(volume_capability=None)),
        ("INVALID_ARGUMENT", dict(volume_id=missing)),
        ("NOT_FOUND", dict(volume_id=missing, publish_context={"export": f"{missing}:1"})),
        ("FAILED_PRECONDITION", dict(volume_capability=SHARED_BLOCK)),
        # A reader does not format the blank volume.
        *(("FAILED_PRECONDITION", dict(volume_capability=capability)) for capability in (
            make_capability("SINGLE_NODE_READER_ONLY", mount={}),
            make_capability(mount={"mount_flags": ["noatime,ro"]}))),
    ]:
        assert volume.get_stage_code(**fields) == code, fields
    assert volume.get_publish_code("a") == "NOT_FOUND"
    volume.stage_and_publish("a")
    volume.run_command("echo hello >a/file && sync a/file && "
                       "findmnt -O noatime,errors=remount-ro a")
    assert volume.get_stage_code(volume_capability=BLOCK) == "ALREADY_EXISTS"
    assert volume.get_stage_code(staging_target_path=volume.directory) == "FAILED_PRECONDITION"
    for code, target, fields in [
        ("INVALID_ARGUMENT", "b", dict(volume_id="")),
        ("INVALID_ARGUMENT", "b", dict(target_path="")),
        ("INVALID_ARGUMENT", "b", dict(volume_capability=None)),
        ("ALREADY_EXISTS", "a", dict(readonly=True)),
        ("ALREADY_EXISTS", "a", dict(volume_capability=BLOCK)),
        ("FAILED_PRECONDITION", "b", dict(staging_target_path="")),
        ("FAILED_PRECONDITION", "b", dict(volume_capability=BLOCK)),
        ("FAILED_PRECONDITION", "b", {}),
        ("OK", "b", dict(volume_capability=make_capability("SINGLE_NODE_MULTI_WRITER", mount={}),
                         readonly=True)),
    ]:
        assert volume.get_publish_code(target, **fields) == code, (target, fields)
    assert volume.run_command("cat b/file && ! touch b/other 2>/dev/null") == "hello"

    located = dict(volume_id=volume.id, volume_path=f"{volume.directory}/a")
    expansion = dict(located, capacity_range={"required_bytes": 32 * MIB})
    for code, method, fields in [
        ("FAILED_PRECONDITION", "NodeUnstageVolume", volume.staging),
        *(("INVALID_ARGUMENT", method, fields)
          for method, path in [("NodeUnstageVolume", "staging_target_path"),
                               ("NodeUnpublishVolume", "target_path"),
                               ("NodeGetVolumeStats", "volume_path"),
                               ("NodeExpandVolume", "volume_path")]
          for fields in ({"volume_id": volume.id}, {path: "/missing"})),
        *(("NOT_FOUND", method, {**located, **fields})
          for method in ("NodeGetVolumeStats", "NodeExpandVolume")
          for fields in ({"volume_id": missing}, {"volume_path": "/var"})),
        ("INVALID_ARGUMENT", "NodeExpandVolume", dict(expansion, volume_capability=BLOCK)),
        ("OUT_OF_RANGE", "NodeExpandVolume", expansion),
        ("UNIMPLEMENTED", "ListVolumes", {}),
    ]:
        assert node.get_code(method, **fields) == code, (method, fields)

    clone = attach_volume(controller.create_volume(
        "clone", 64 * MIB, volume_content_source={"volume": {"volume_id": volume.id}}), FILE_SYSTEM)
    clone.stage_and_publish("a")
    assert clone.run_command("cat a/file") == "hello"
    space, inodes = clone.get_usage("a")
    assert space.total > 48 * MIB > space.used > 0
    assert inodes.used + inodes.available == inodes.total
    for target in ("a", "b"):
        volume.unpublish_target(target)
    volume.unstage_volume()
    volume.stage_and_publish("a")
    assert volume.run_command("cat a/file") == "hello"
    for staged in (volume, clone):
        staged.unpublish_target("a")
        staged.unstage_volume()


def test_file_system_without_a_journal_keeps_a_synchronized_file(controller, attach_volume):
    volume = attach_volume(controller.create_volume("small", 4 * MIB), BLOCK)
    with volume.mount_without_journal("a"):
        volume.run_command("yes saved | head -c 65536 >a/saved && sync a/saved a")
        # A snapshot has what a crash of the node would leave.
        clone = attach_volume(controller.create_volume(
            "crashed", 16 * MIB, volume_content_source={"volume": {"volume_id": volume.id}}),
            FILE_SYSTEM)
    clone.stage_and_publish("a")
    clone.run_command("for name in x y z; do yes other | head -c 65536 >a/$name || exit; done && "
                      "sync -f a")
    assert clone.run_command("dd if=a/saved bs=4096 count=15 iflag=direct status=none | uniq"
                             ) == "saved"
    clone.unpublish_target("a")
    clone.unstage_volume()


def test_only_the_kernel_replays_a_journal(controller, attach_volume):
    """e2fsck would empty the journal even if the writes of its replay failed."""
    volume = attach_volume(controller.create_volume("journaled", 16 * MIB), FILE_SYSTEM)
    volume.stage_and_publish("a")
    volume.run_command("echo saved >a/saved && sync a/saved a")
    clone = attach_volume(controller.create_volume(
        "unreplayed", 16 * MIB, volume_content_source={"volume": {"volume_id": volume.id}}),
        FILE_SYSTEM)
    count_command = "dmesg | grep -c 'EXT4-fs.*recovery complete' || true"
    replay_count = int(volume.run_command(count_command))
    clone.stage_and_publish("a")
    assert int(volume.run_command(count_command)) == replay_count + 1
    assert clone.run_command("cat a/saved") == "saved"
    for staged in (volume, clone):
        staged.unpublish_target("a")
        staged.unstage_volume()


def test_file_system_with_an_error_is_read_only_for_a_reader_and_then_expanded(
        controller, node, attach_volume):
    volume = attach_volume(controller.create_volume("failed", 16 * MIB), FILE_SYSTEM)
    volume.stage_and_publish("a")
    volume.run_command(
        "echo test >/sys/fs/ext4/$(basename $(findmnt -n -o SOURCE a))/trigger_fs_error")
    volume.unpublish_target("a")
    volume.unstage_volume()
    assert volume.get_stage_code(
        volume_capability=make_capability("SINGLE_NODE_READER_ONLY", mount={})) == "OK"
    assert volume.run_command("findmnt -n -o OPTIONS staging").startswith("ro,")
    assert volume.get_stage_code() == "ALREADY_EXISTS"
    volume.unstage_volume()

    volume.stage_and_publish("a")
    size_range = {"required_bytes": 64 * MIB}
    controller.call_method("ControllerExpandVolume", volume_id=volume.id, capacity_range=size_range)
    # kubelet passes the last pod's path, even if that pod has ended.
    node.call_method("NodeExpandVolume", capacity_range=size_range,
                     volume_path=f"{volume.directory}/ended", **volume.staging)
    assert volume.get_usage("a")[0].total > 48 * MIB
    volume.unpublish_target("a")
    volume.unstage_volume()


def test_block_volume_is_expanded_migrated_and_never_formatted(
        kubernetes, controller, node, attach_volume):
    volume_id = controller.create_volume("vm", 16 * MIB, parameters=MIGRATION)
    volume = attach_volume(volume_id, SHARED_BLOCK, volume_context=MIGRATION)
    write = "printf '%%512s' %s | dd of=a bs=512 seek=%d oflag=direct status=none"
    volume.stage_and_publish("a", readonly=True)
    volume.run_command("! " + write % ("refused", 0))
    assert volume.get_publish_code("b") == "FAILED_PRECONDITION"
    volume.unpublish_target("a")
    volume.stage_and_publish("a")
    size_range = {"required_bytes": 32 * MIB}
    controller.call_method("ControllerExpandVolume", volume_id=volume_id, capacity_range=size_range)
    node.call_twice("NodeExpandVolume", volume_id=volume_id, capacity_range=size_range,
                    volume_path=f"{volume.directory}/a")
    assert volume.get_usage("a")[0].total == 32 * MIB
    volume.run_command(write % ("first", 32 * MIB // 512 - 1))

    export = controller.publish_volume(volume_id, "gateway-0", SHARED_BLOCK,
                                       volume_context=MIGRATION)
    destination = connect_new_client(kubernetes.cluster.get_nbd_socket(), export)
    assert destination.pread(512, 32 * MIB - 512).strip() == b"first"
    destination.pwrite(b"second".rjust(512), 0)
    volume.run_command("! " + write % ("refused", 0))
    controller.unpublish_volume(volume_id, NODE_NAME)
    assert volume.get_stage_code() == volume.get_publish_code("b") == "FAILED_PRECONDITION"

    returned = attach_volume(volume_id, SHARED_BLOCK, volume_context=MIGRATION)
    assert returned.get_stage_code() == returned.get_publish_code("b") == "FAILED_PRECONDITION"
    volume.unpublish_target("a")
    volume.unstage_volume()
    returned.stage_and_publish("a")
    destination.pwrite(b"third".rjust(512), 0)
    assert returned.run_command("dd if=a count=1 iflag=direct status=none") == "third"
    controller.unpublish_volume(volume_id, "gateway-0")
    returned.unpublish_target("a")
    returned.unstage_volume()

    # The data has no signature that blkid knows.
    assert returned.get_stage_code(volume_capability=FILE_SYSTEM, volume_context={}) == "INTERNAL"
    returned.unstage_volume()
    returned.stage_and_publish("a")
    assert returned.run_command("dd if=a count=1 status=none") == "third"
    returned.unpublish_target("a")
    returned.unstage_volume()


def test_fenced_device_fails_after_the_reconnect_timeout(kubernetes, controller):
    kubernetes.start_in_guest("plugin", "/mnt/steadydisk", "csi", "--endpoint=unix:///run/csi.sock",
                              "--nbd-socket=/run/steadydisk/nbd.sock", "--reconnect-timeout=1s")
    node = kubernetes.connect_plugin(7001, "/run/csi.sock")
    volume_id = controller.create_volume("fenced", 16 * MIB)
    volume = NodeVolume(kubernetes, controller, node, volume_id, FILE_SYSTEM)
    volume.stage_and_publish("a")
    volume.run_command("echo saved >a/file && sync -f a")
    kubernetes.kill_in_guest("gateway")
    controller.unpublish_volume(volume.id, NODE_NAME)
    kubernetes.start_gateway()
    # The gateway serves the volume again, but not to the device of the former attachment.
    wait_until(lambda: controller.get_code(
        "ControllerPublishVolume", volume_id=volume.id, node_id=NODE_NAME,
        volume_capability=FILE_SYSTEM) == "OK", "the gateway has returned")
    volume.run_command("! { echo refused >a/file && sync a/file; }")
    volume.unpublish_target("a")
    volume.unstage_volume()
    volume = NodeVolume(kubernetes, controller, node, volume_id, FILE_SYSTEM)
    volume.stage_and_publish("a")
    assert volume.run_command("cat a/file") == "saved"
    volume.unpublish_target("a")
    volume.unstage_volume()
    kubernetes.kill_in_guest("plugin")


def create_pod(kubernetes, controller, pod, script):
    """Returns the ids of its two volumes, by the names of their claims."""
    ids = {}
    for name, mode in [(f"{pod}-files", "Filesystem"), (f"{pod}-disk", "Block")]:
        ids[name] = controller.create_volume(name, 64 * MIB)
        common = dict(accessModes=["ReadWriteOnce"], volumeMode=mode, storageClassName="steadydisk")
        kubernetes.create_object("PersistentVolume", name, dict(
            common, capacity={"storage": "64Mi"},
            csi={"driver": "steadydisk", "volumeHandle": ids[name]}))
        kubernetes.create_object("PersistentVolumeClaim", name, dict(
            common, volumeName=name, resources={"requests": {"storage": "64Mi"}}))
    kubernetes.create_object("Pod", pod, {
        "hostNetwork": True, "restartPolicy": "Never", "terminationGracePeriodSeconds": 1,
        "containers": [{
            "name": pod, "image": BUSYBOX_IMAGE, "imagePullPolicy": "Never",
            "command": ["/bin/busybox", "sh", "-ec", script],
            "volumeMounts": [{"name": f"{pod}-files", "mountPath": "/files"},
                             {"name": "report", "mountPath": "/report"}],
            "volumeDevices": [{"name": f"{pod}-disk", "devicePath": "/dev/disk"}]}],
        "volumes": [{"name": "report", "hostPath": {"path": "/run/report",
                                                    "type": "DirectoryOrCreate"}},
                    *({"name": name, "persistentVolumeClaim": {"claimName": name}}
                      for name in ids)]})
    return ids


def wait_for_attachments(kubernetes, ids):
    """Returns the VolumeAttachments by volume id, once Kubernetes asks for exactly `ids`."""
    def list_attachments():
        return {item["spec"]["source"]["persistentVolumeName"]: item["metadata"]["name"]
                for item in kubernetes.get_object("volumeattachments").get("items", [])}
    wait_until(lambda: list_attachments().keys() == ids.keys(), f"the attachments are {ids}")
    return {ids[name]: attachment for name, attachment in list_attachments().items()}


def test_pod_keeps_its_writes_through_failures(kubernetes, controller, tmp_path):
    guest, cluster = kubernetes.guest, kubernetes.cluster
    ids = create_pod(kubernetes, controller, "writer", WRITER_SCRIPT)
    idle_ids = create_pod(kubernetes, controller, "idle", "sleep inf")
    node_id = kubernetes.get_object("csinode", NODE_NAME)["spec"]["drivers"][0]["nodeID"]
    for volume_id, attachment in wait_for_attachments(kubernetes, ids | idle_ids).items():
        kubernetes.patch_object("volumeattachment", attachment, status={
            "attached": True,
            "attachmentMetadata": {"export": controller.publish_volume(volume_id, node_id)}})

    def count_records():
        return int(guest.run_command("counts=(); mapfile counts 2>/dev/null </run/report/counts; "
                                     "echo ${#counts[@]}"))

    def wait_for_records():
        target = count_records() + 3

        def has_reached_target():
            status = kubernetes.get_object("pod", "writer")["status"]
            assert status["phase"] != "Failed", guest.run_command("cat /run/report/errors; dmesg")
            return count_records() >= target
        wait_until(has_reached_target, f"the pod has written {target} records")

    def signal_plugin(name):
        guest.run_command(f"kill -{name} $(grep -lsz '^--registration-socket' /proc/[0-9]*/cmdline"
                          " | cut -d / -f 3)")

    def kill_gateway_during_a_request():
        guest.run_command("kill -STOP $gateway; "
                          "until grep -q '[1-9]' /sys/block/nbd*/inflight; do sleep 0.1; done")
        kubernetes.kill_in_guest("gateway")

    wait_until(lambda: kubernetes.get_object("pod", "idle")["status"]["phase"] == "Running",
               "the idle pod runs")
    guest.run_command("dmesg --clear")
    wait_for_records()
    cluster.kill_processes("node-0")
    wait_for_records()

    kill_gateway_during_a_request()
    kubernetes.start_gateway()
    wait_for_records()

    # I/O continues without the plugin, and its successor repairs what it has missed.
    signal_plugin("STOP")
    wait_for_records()
    kill_gateway_during_a_request()
    signal_plugin("KILL")
    kubernetes.start_gateway()
    wait_for_records()

    # Kubernetes asks for a detach only after kubelet has unstaged the volume.
    kubernetes.run_kubectl("delete", "pod", "idle", "--wait=false")
    wait_for_attachments(kubernetes, ids)
    assert sorted(line.split(":")[1] for line in guest.run_command(
        "cat /sys/block/nbd*/backend").split()) == sorted(map(get_object_name, ids.values()))

    # With one copy, requests wait for longer than the kernel's timeout.
    timeout_count = "$(dmesg | grep -c 'Connection timed out')"
    stalled_nodes = ["node-1", "node-2"]
    for name in stalled_nodes:
        cluster.signal_process(name, signal.SIGSTOP)
    guest.run_command(f"count={timeout_count}; until [ {timeout_count} -gt $((count + 1)) ]; do "
                      "sleep 1; done")
    for name in stalled_nodes:
        cluster.signal_process(name, signal.SIGCONT)
    wait_for_records()

    controller.call_method("ControllerExpandVolume", volume_id=ids["writer-files"],
                           capacity_range={"required_bytes": 128 * MIB})
    size = {"storage": "128Mi"}
    kubernetes.patch_object("pvc", "writer-files", spec={"resources": {"requests": size}})
    kubernetes.patch_object("pv", "writer-files", spec={"capacity": size})
    kubernetes.patch_object("pvc", "writer-files", status={
        "allocatedResources": size, "allocatedResourceStatuses": {"storage": "NodeResizePending"}})
    # kubelet would otherwise notice it only at its next periodic pass over the pod.
    kubernetes.run_kubectl("annotate", "pod", "writer", "is-expanded=true")
    wait_until(lambda: kubernetes.get_object("pvc", "writer-files")["status"]["capacity"] == size,
               "kubelet has expanded the file system")
    usage = json.loads(guest.run_command(
        "findmnt --json --bytes --output SIZE /var/lib/kubelet/pods/*/volumes/*csi/*/mount"))
    assert usage["filesystems"][0]["size"] > 100 * MIB
    wait_for_records()
    guest.run_command("! dmesg | grep -E 'EXT4-fs (error|warning)|I/O error'")

    # The Kubernetes node dies too, and another one takes over the volumes.
    record_count = count_records()
    guest.close()
    for name, volume_id in ids.items():
        controller.unpublish_volume(volume_id, NODE_NAME)
        export = controller.publish_volume(volume_id, "gateway-0")
        run_program("nbdcopy", cluster.get_nbd_uri(export), tmp_path / name)
    run_program("/sbin/e2fsck", "-E", "journal_only", "-p", tmp_path / "writer-files")
    run_program("/sbin/e2fsck", "-fn", tmp_path / "writer-files")
    run_program("/sbin/debugfs", "-R", f"dump /data {tmp_path}/data", tmp_path / "writer-files")
    expected = b"".join(f"record {index}".encode().rjust(RECORD_BYTES)
                        for index in range(record_count))
    for name in ("data", "writer-disk"):
        assert (tmp_path / name).read_bytes().startswith(expected), name
