"""A libvirtd in its own namespaces, which sees one gateway's sockets. It needs root."""

import contextlib
import os
import select
import socket
import subprocess
import uuid
from pathlib import Path

from support.cluster import BINARY, TIMEOUT_SECONDS, run_program, wait_until
from support.guest import KERNEL_COMMAND_LINE, GuestShell
from support.guest_image import GuestImage

# /dev lacks kvm, which libvirt would probe. The shell stays as process 1, to reap each QEMU.
START_SCRIPT = """set -e
for path in /run /var/lib /var/log /var/cache /dev; do mount -t tmpfs -o mode=755 none $path; done
mknod -m 666 /dev/null c 1 3
mknod -m 666 /dev/urandom c 1 9
mount --bind "$DIRECTORY/etc" /etc/libvirt
mount --bind "$SOCKET_DIRECTORY" "$MOUNT_POINT"
# Debian's libvirtd needs its default user, which only libvirt-daemon-system creates.
printf '%s:x:0:0::/:\\n' root libvirt-qemu >/run/passwd
printf '%s:x:0:\\n' root libvirt-qemu >/run/group
for name in passwd group; do mount --bind /run/$name /etc/$name; done
mkdir /run/drivers
ln -s /usr/lib/*/libvirt/connection-driver/libvirt_driver_qemu.so /run/drivers
hostname "$NAME"
LIBVIRT_DRIVER_DIR=/run/drivers /usr/sbin/libvirtd &
wait
"""

MIGRATION_ADDRESS = "192.0.2.1"
QEMU_SETTINGS = f"""
migration_host = "{MIGRATION_ADDRESS}"
migration_address = "{MIGRATION_ADDRESS}"
user = "root"
group = "root"
security_driver = "none"
cgroup_controllers = []
namespaces = []
stdio_handler = "file"
remember_owner = 0
"""


def create_network(stack: contextlib.ExitStack) -> str:
    """Returns the name of a network namespace that has only a loopback interface."""
    name = f"steadydisk-{uuid.uuid4().hex[:8]}"
    run_program("ip", "netns", "add", name)
    stack.callback(run_program, "ip", "netns", "delete", name)
    run_program("ip", "-n", name, "link", "set", "lo", "up")
    run_program("ip", "-n", name, "address", "add", MIGRATION_ADDRESS, "dev", "lo")
    return name


class Hypervisor:
    """`stack` ends the daemon and its guests, which see `socket_directory` at `mount_point`."""

    def __init__(self, stack: contextlib.ExitStack, directory: Path, config_path: Path,
                 network: str, socket_directory: Path, mount_point: Path) -> None:
        self.directory = directory
        self.uri = f"qemu+unix:///system?socket={directory}/libvirt-sock"
        self.environment = {
            "LIBVIRT_DEFAULT_URI": self.uri, "STEADYDISK_CONFIG": str(config_path),
            "PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}"}
        (directory / "etc").mkdir(parents=True)
        (directory / "etc/qemu.conf").write_text(QEMU_SETTINGS)
        (directory / "etc/libvirtd.conf").write_text(
            f'host_uuid = "{uuid.uuid4()}"\nauth_unix_rw = "none"\nunix_sock_dir = "{directory}"\n')
        process = stack.enter_context(subprocess.Popen(
            ["nsenter", f"--net=/run/netns/{network}", "unshare", "--mount", "--uts", "--pid",
             "--mount-proc", "--kill-child", "bash", "-c", START_SCRIPT],
            env={"PATH": os.environ["PATH"], "DIRECTORY": str(directory), "NAME": directory.name,
                 "SOCKET_DIRECTORY": str(socket_directory), "MOUNT_POINT": str(mount_point)}))
        stack.callback(process.kill)
        wait_until(lambda: process.poll() is not None or (directory / "libvirt-sock").exists(),
                   "libvirtd listens")

    def run_script(self, script: str, check: bool = True,
                   **variables: str) -> subprocess.CompletedProcess[str]:
        """Runs shell commands that use `virsh` and `steadydisk`."""
        result: subprocess.CompletedProcess[str] = run_program(
            "bash", "-e", "-o", "pipefail", "-c", script, check=check, cwd=self.directory,
            environment={**self.environment, **variables})
        return result


class LibvirtGuest(GuestShell):
    """The domain "guest". Its console's socket is in `directory`, whichever hypervisor runs it."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.console_path = directory / "console"
        self.listener = socket.socket(socket.AF_UNIX)
        self.listener.bind(str(self.console_path))
        self.listener.listen()

    def make_domain_xml(self, image: GuestImage, memory_backing: str) -> str:
        return f"""<domain type='qemu'>
          <name>guest</name> <memory unit='MiB'>256</memory> <vcpu>2</vcpu> {memory_backing}
          <os>
            <type arch='x86_64' machine='pc'>hvm</type> <kernel>{image.kernel}</kernel>
            <initrd>{image.initramfs}</initrd> <cmdline>{KERNEL_COMMAND_LINE}</cmdline>
          </os>
          <features><acpi/></features> <on_reboot>destroy</on_reboot>
          <devices>
            <serial type='unix'><source mode='connect' path='{self.console_path}'/></serial>
            <controller type='usb' model='none'/> <memballoon model='none'/>
          </devices>
        </domain>"""

    def connect_console(self) -> None:
        """Accepts the connection of the QEMU that has started last."""
        while select.select([self.listener], [], [], 0)[0]:
            self.console = self.listener.accept()[0]
        self.console.settimeout(TIMEOUT_SECONDS)
