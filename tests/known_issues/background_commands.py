"""Programs that keep running while a test goes on."""

import select
import subprocess
import time
from typing import Any

from support.cluster import BINARY
from support.process_cluster import ProcessCluster


class QemuClient:
    """A qemu-io process with the reconnection options of docs/qemu.md."""

    def __init__(self, cluster: ProcessCluster, export: str) -> None:
        self.process = subprocess.Popen(
            ["qemu-io", "--image-opts",
             f"driver=nbd,server.type=unix,server.path={cluster.get_nbd_socket()},"
             f"export={export},reconnect-delay=86400"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0)
        cluster.stack.callback(self.kill_process)
        self.receive_output(30)

    def receive_output(self, timeout_seconds: float) -> str:
        """Returns the first line before the next prompt, or "timeout"."""
        output = b""
        deadline = time.monotonic() + timeout_seconds
        while not output.endswith(b"qemu-io> "):
            if not select.select([self.process.stdout], [], [],
                                 max(0, deadline - time.monotonic()))[0]:
                return "timeout"
            if not (chunk := self.process.stdout.read(4096)):
                return f"exited: {output.decode()}"
            output += chunk
        return output.decode().removesuffix("qemu-io> ").split("\n")[0]

    def run_command(self, command: str, timeout_seconds: float = 60) -> str:
        self.process.stdin.write(command.encode() + b"\n")
        return self.receive_output(timeout_seconds)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait(30)


def start_command(cluster: ProcessCluster, *arguments: object) -> Any:
    process = subprocess.Popen(
        [BINARY, "--config", str(cluster.config_path), *map(str, arguments)],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    cluster.stack.callback(process.kill)
    return process
