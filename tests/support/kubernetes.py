"""A real Kubernetes with one node. The node is a guest, because kubelet changes its kernel."""

import contextlib
import json
import os
import shlex
import shutil
import subprocess
import tomllib
from pathlib import Path
from typing import Any

import pytest

from support.cluster import BINARY, REPOSITORY, Cluster, run_program, wait_until
from support.csi import CsiClient, make_socket_directory
from support.guest import Guest
from support.guest_image import GuestImage, build_initramfs, find_kernel

MANIFESTS = REPOSITORY / "packaging/kubernetes"
NODE_NAME = "worker-1"
BUSYBOX_IMAGE = "localhost/busybox:latest"
TOKEN = "test-token-81c2f7"
FORWARDED_PORTS = (7000, 7001, 7002)
MODULES = ["virtio_pci", "virtio_net", "9pnet_virtio", "9p", "overlay", "crc32c_generic", "ext4",
           "loop", "nbd"]
# The root is this machine's, read-only under an overlay. QEMU's emulated network leads to the
# loopback addresses of the test's network namespace: 192.0.2.2 is 127.0.0.1 there.
INIT_SCRIPT = f"""#!/bin/busybox sh
set -e
/bin/busybox --install -s /bin
mount -t devtmpfs none /dev
for module in /modules/*; do insmod $module; done
mkdir /host /changes
mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 host /host
mount -t tmpfs none /changes
mkdir /changes/upper /changes/work
mount -t overlay -o lowerdir=/host,upperdir=/changes/upper,workdir=/changes/work none /root
mount -t 9p -o trans=virtio,cache=mmap,msize=512000 test /root/mnt
mount --move /dev /root/dev
exec switch_root /root /bin/bash -ec '
export PS1= PATH=/usr/sbin:/usr/bin:/sbin:/bin
mount -t proc none /proc
mount -t sysfs none /sys
mount -t cgroup2 none /sys/fs/cgroup
for path in /run /tmp /var/log /var/lib/kubelet /var/lib/containerd /etc/cni/net.d; do
  mkdir -p $path
  mount -t tmpfs none $path
done
mount --make-rshared /
hostname {NODE_NAME}
echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet
ip address add 127.0.0.1/32 dev lo
ip link set lo up
ip address del 127.0.0.1/8 dev lo || true
ip address add 192.0.2.15/24 dev eth0
ip link set eth0 up
ip route add default via 192.0.2.2
dmesg --console-level crit
stty -echo
echo guest-is-ready
exec /bin/bash --noediting --norc'
"""
CONTAINERD_SETTINGS = f"""
version = 2
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "{BUSYBOX_IMAGE}"
"""
KUBELET_SETTINGS = {
    "apiVersion": "kubelet.config.k8s.io/v1beta1", "kind": "KubeletConfiguration",
    "authentication": {"webhook": {"enabled": False}}, "authorization": {"mode": "AlwaysAllow"},
    "enableServer": False, "resolvConf": "", "makeIPTablesUtilChains": False,
    "evictionHard": {"memory.available": "1Mi"}, "imageGCHighThresholdPercent": 100,
}
# Every pod uses the host's network, but kubelet is ready only with such a file.
NETWORK_SETTINGS = {"cniVersion": "1.0.0", "name": "none", "plugins": [{"type": "loopback"}]}


def write_kubeconfig(path: Path, host: str) -> Path:
    path.write_text(json.dumps({
        "apiVersion": "v1", "kind": "Config", "current-context": "test",
        "clusters": [{"name": "test", "cluster": {"server": f"https://{host}:6443",
                                                  "insecure-skip-tls-verify": True}}],
        "users": [{"name": "test", "user": {"token": TOKEN}}],
        "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}]}))
    return path


def build_busybox_image(directory: Path) -> None:
    root = directory / "busybox"
    (root / "bin").mkdir(parents=True)
    run_program("cp", "/bin/busybox", root / "bin")
    run_program("tar", "-cf", root / "layer.tar", "-C", root, "bin")
    digest = run_program("sha256sum", root / "layer.tar").stdout.split()[0]
    (root / "config.json").write_text(json.dumps({
        "architecture": "amd64", "os": "linux",
        "config": {"Cmd": ["/bin/busybox", "sleep", "inf"]},
        "rootfs": {"type": "layers", "diff_ids": [f"sha256:{digest}"]}}))
    (root / "manifest.json").write_text(json.dumps(
        [{"Config": "config.json", "RepoTags": [BUSYBOX_IMAGE], "Layers": ["layer.tar"]}]))
    run_program("tar", "-cf", directory / "busybox.tar", "-C", root, "manifest.json", "config.json",
                "layer.tar")


class Kubernetes:
    """Create it inside a network namespace. `directory` is /mnt in the guest."""

    def __init__(self, stack: contextlib.ExitStack, directory: Path, cluster: Cluster) -> None:
        if not (kubelet := os.environ.get("STEADYDISK_KUBELET_BINARY")):
            pytest.skip("this test needs STEADYDISK_KUBELET_BINARY")
        self.stack, self.directory, self.cluster = stack, directory, cluster
        self.programs = Path(kubelet).parent
        self.kubeconfig = write_kubeconfig(directory / "kubeconfig", "127.0.0.1")
        stack.callback(shutil.rmtree, directory, ignore_errors=True)
        stack.callback(self.print_log_tails)
        self.start_api_server()
        self.start_guest()
        self.start_node()
        wait_until(lambda: self.run_kubectl("get", "--raw", "/readyz", check=False).stdout == "ok",
                   "the API server is ready")
        for name, *options in [("kube-scheduler",), (
                "kube-controller-manager", "--controllers=daemonset,persistentvolume-binder,"
                "attachdetach,pv-protection,pvc-protection")]:
            self.start_server(self.programs / name, "--kubeconfig", self.kubeconfig, *options,
                              "--leader-elect=false", "--secure-port=0")
        self.run_kubectl("apply", "-f", MANIFESTS / "node.yaml", "-f", MANIFESTS / "classes.yaml")
        wait_until(lambda: (self.get_object("csinode", NODE_NAME).get("spec") or {}).get("drivers"),
                   "kubelet has registered the plugin")
        self.start_gateway()
        wait_until(lambda: len(cluster.get_status()["gateways"]) == 2, "the gateway has joined")

    def print_log_tails(self) -> None:
        """pytest shows them only after a failure."""
        print(run_program("tail", "-n", 30, *self.directory.glob("*.log")).stdout)

    def start_server(self, *command: Any) -> None:
        with (self.directory / f"{Path(command[0]).name}.log").open("w") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, cwd=self.directory,
                                       env={"PATH": os.environ["PATH"]})
        self.stack.enter_context(process)
        self.stack.callback(process.kill)

    def start_api_server(self) -> None:
        (self.directory / "tokens.csv").write_text(f"{TOKEN},test,test,system:masters\n")
        run_program("openssl", "genrsa", "-out", self.directory / "account.key")
        self.start_server("etcd", "--listen-client-urls=http://127.0.0.1:2379",
                          "--advertise-client-urls=http://127.0.0.1:2379",
                          "--listen-peer-urls=http://127.0.0.1:2380")
        self.start_server(
            self.programs / "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379",
            "--bind-address=127.0.0.1", "--advertise-address=192.0.2.2", "--cert-dir=certificates",
            "--token-auth-file=tokens.csv", "--service-account-key-file=account.key",
            "--service-account-signing-key-file=account.key", "--allow-privileged",
            "--service-account-issuer=https://localhost",
            "--service-cluster-ip-range=198.51.100.0/24",
            "--disable-admission-plugins=ServiceAccount,TaintNodesByCondition")

    def start_guest(self) -> None:
        initramfs = self.directory / "initramfs"
        build_initramfs(self.directory / "staging", initramfs, MODULES, INIT_SCRIPT)
        self.guest = Guest(GuestImage(find_kernel(), initramfs, None, None), "", [], qemu_options=[
            "-m", "2048", "-virtfs",
            "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap",
            "-virtfs", f"local,path={self.directory},mount_tag=test,security_model=none",
            "-nic", "user,model=virtio-net-pci,net=192.0.2.0/24,ipv6=off" +
            "".join(f",hostfwd=tcp:127.0.0.1:{port}-:{port}" for port in FORWARDED_PORTS)])
        self.stack.callback(self.guest.close)

    def start_in_guest(self, name: str, *command: object) -> None:
        """Stores the process's id in the shell variable `name`."""
        self.guest.run_command(
            f"{name}=$({shlex.join(map(str, command))} &>>/mnt/{name}.log </dev/null & echo $!)")

    def start_gateway(self) -> None:
        manager, = tomllib.loads(self.cluster.config_path.read_text())["managers"]
        self.start_in_guest(
            "gateway", "/mnt/steadydisk", "gateway", "--managers", manager,
            "--data-directory=/run/gateway", "--nbd-socket=/run/steadydisk/nbd.sock",
            "--max-poll-duration=0s")

    def kill_in_guest(self, name: str) -> None:
        self.guest.run_command(
            f"kill -KILL ${name}; while [ -e /proc/${name} ]; do sleep 0.1; done")

    def start_node(self) -> None:
        run_program("strip", "-o", self.directory / "steadydisk", BINARY)
        run_program(MANIFESTS / "build-image", self.directory / "steadydisk.tar",
                    self.directory / "steadydisk")
        build_busybox_image(self.directory)
        (self.directory / "containerd.toml").write_text(CONTAINERD_SETTINGS)
        (self.directory / "kubelet.json").write_text(json.dumps(KUBELET_SETTINGS))
        (self.directory / "network.conflist").write_text(json.dumps(NETWORK_SETTINGS))
        # The guest hides this machine's /tmp, which can hold the original.
        shutil.copy(self.programs / "kubelet", self.directory)
        write_kubeconfig(self.directory / "guest-kubeconfig", "192.0.2.2")
        self.guest.run_command("mkdir /run/steadydisk && cp /mnt/network.conflist /etc/cni/net.d")
        self.start_in_guest("containerd", "containerd", "--config=/mnt/containerd.toml")
        self.guest.run_command(
            "until [ -S /run/containerd/containerd.sock ]; do sleep 0.2; done; "
            "for name in busybox steadydisk; do ctr -n k8s.io images import /mnt/$name.tar; done")
        self.start_in_guest("kubelet", "/mnt/kubelet", "--config=/mnt/kubelet.json",
                            "--kubeconfig=/mnt/guest-kubeconfig", "--node-ip=192.0.2.15",
                            "--node-labels=steadydisk/gateway=true")

    def connect_plugin(self, port: int = 7000,
                       socket_path: str = "/var/lib/kubelet/plugins/steadydisk.sock") -> CsiClient:
        """Relays `port`, one of FORWARDED_PORTS, to `socket_path` in the guest."""
        self.guest.run_command(f"until [ -S {socket_path} ]; do sleep 0.2; done")
        self.start_in_guest("relay", "socat", f"TCP-LISTEN:{port},fork",
                            f"UNIX-CONNECT:{socket_path}")
        path = self.stack.enter_context(make_socket_directory()) / "node.sock"
        self.start_server("socat", f"UNIX-LISTEN:{path},fork", f"TCP:127.0.0.1:{port}")
        client = CsiClient(path)
        self.stack.callback(client.channel.close)
        return client

    def run_kubectl(self, *arguments: object, check: bool = True) -> Any:
        return run_program("env", "-i", f"HOME={self.directory}", self.programs / "kubectl",
                           "--kubeconfig", self.kubeconfig, *arguments, check=check)

    def get_object(self, *arguments: str) -> Any:
        """Returns an empty dictionary if there is none."""
        return json.loads(
            self.run_kubectl("get", "--ignore-not-found", "-o=json", *arguments).stdout or "{}")

    def create_object(self, kind: str, name: str, spec: Any) -> None:
        (path := self.directory / "object.json").write_text(json.dumps(
            {"apiVersion": "v1", "kind": kind, "metadata": {"name": name}, "spec": spec}))
        self.run_kubectl("create", "-f", path)

    def patch_object(self, kind: str, name: str, **patch: Any) -> None:
        self.run_kubectl("patch", kind, name, "--type=merge", "--patch", json.dumps(patch),
                         *(["--subresource=status"] if "status" in patch else []))
