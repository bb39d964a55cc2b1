"""Builds a Linux guest with PostgreSQL from the Debian packages that are installed on the host."""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

from support.cluster import MIB, run_program

POSTGRES_BINARIES = Path("/usr/lib/postgresql/15/bin")
ROOT_BYTES = 256 * MIB
WAL_BYTES = 96 * MIB
MODULES = ["virtio_pci", "virtio_blk", "crc32c_generic", "ext4"]
# PostgreSQL refuses to run as root, so root builds the database as `nobody`.
DATABASE_UID = os.geteuid() or 65534

INIT_SCRIPT = """#!/bin/busybox sh
set -e
/bin/busybox --install -s /bin
mount -t devtmpfs none /dev
for module in /modules/*; do insmod $module; done
mount -t ext4 -o errors=panic /dev/vda /root
if [ -e /dev/vdb ]; then mount -t ext4 -o errors=panic /dev/vdb /root/wal; fi
mount --move /dev /root/dev
exec switch_root /root /bin/busybox sh /start
"""

START_SCRIPT = f"""set -e
/bin/busybox --install -s /bin
mount -t proc none /proc
mount -t tmpfs none /tmp
mkdir /dev/shm
mount -t tmpfs -o mode=1777 none /dev/shm
stty -echo
export PATH=/bin:{POSTGRES_BINARIES} PGHOST=/tmp PGUSER=postgres PGDATA=/data PS1=
echo guest-is-ready
exec sh
"""

# Small buffers and frequent checkpoints make the guest write data pages as well as the WAL.
POSTGRES_SETTINGS = """
listen_addresses = ''
unix_socket_directories = '/tmp'
shared_buffers = 4MB
max_connections = 10
min_wal_size = 4MB
max_wal_size = 8MB
jit = off
timezone = 'GMT0'
log_timezone = 'GMT0'
"""


class GuestImage(NamedTuple):
    kernel: Path
    initramfs: Path
    root_disk: Path  # Has pgbench's tables in /data, and their WAL in /wal.
    wal_disk: Path  # The same WAL. The guest mounts a second disk at /wal.


def copy_into(root: Path, path: Path | str) -> None:
    destination = root / Path(path).relative_to("/")
    destination.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(path, destination)


def create_directories(root: Path, *names: str) -> None:
    for name in names:
        (root / name).mkdir(parents=True)


def copy_with_libraries(root: Path, *programs: Path | str) -> None:
    libraries = re.findall(r"(/\S+) \(0x", run_program("ldd", *programs).stdout)
    for path in {*programs, *libraries}:
        copy_into(root, path)


def find_kernel() -> Path:
    return min(Path("/boot").glob("vmlinuz-*-amd64"))


def build_initramfs(staging: Path, output: Path, modules: list[str], init_script: str) -> None:
    kernel_version = find_kernel().name.removeprefix("vmlinuz-")
    create_directories(staging, "dev", "root", "modules")
    copy_into(staging, "/bin/busybox")
    dependencies = run_program(
        "/sbin/modprobe", "--set-version", kernel_version, "--show-depends", "--all", *modules)
    paths = dict.fromkeys(re.findall(r"^insmod (\S+)", dependencies.stdout, re.MULTILINE))
    # A module in arch/ refuses to load without the instructions that it accelerates with.
    for index, path in enumerate(path for path in paths if "/arch/" not in path):
        shutil.copy(path, staging / f"modules/{index:02}.ko")
    (staging / "init").write_text(init_script)
    (staging / "init").chmod(0o755)
    run_program("sh", "-c", 'find . | busybox cpio -o -H newc >"$0"', output, cwd=staging)


def install_postgres(root: Path) -> None:
    copy_with_libraries(
        root, *(POSTGRES_BINARIES / name for name in ("postgres", "pg_ctl", "pgbench", "psql")))
    copy_into(root, POSTGRES_BINARIES.parent / "lib/amcheck.so")
    copy_into(root, "/usr/share/postgresql/15/timezonesets/Default")


def create_database(root: Path, socket_directory: Path) -> None:
    """Runs on the host, which is many times faster than the emulated guest."""
    def run_postgres_program(name: str, *arguments: object) -> None:
        subprocess.run(
            [POSTGRES_BINARIES / name, *map(str, arguments)], user=DATABASE_UID, cwd="/",
            env={"PGDATA": str(root / "data"), "PGHOST": str(socket_directory),
                 "PGUSER": "postgres"},
            stdout=subprocess.DEVNULL, check=True)

    for directory in (root / "data", root / "wal", socket_directory):
        directory.mkdir()
        os.chown(directory, DATABASE_UID, -1)
    run_postgres_program(
        "initdb", "--username=postgres", "--auth=trust", "--no-locale", "--data-checksums",
        "--no-sync", "--wal-segsize=1", "--waldir", root / "wal")
    with (root / "data/postgresql.conf").open("a") as settings:
        settings.write(POSTGRES_SETTINGS)
    run_postgres_program(
        "pg_ctl", "start", "--options", f"-k {socket_directory} -c fsync=off")
    try:
        run_postgres_program("pgbench", "--initialize", "--quiet")
        run_postgres_program("psql", "--command", "CREATE EXTENSION amcheck")
    finally:
        run_postgres_program("pg_ctl", "stop")
    (root / "data/pg_wal").unlink()
    (root / "data/pg_wal").symlink_to("/wal")


def build_file_system(source: Path, size_bytes: int, output: Path) -> None:
    run_program("/sbin/mkfs.ext4", "-q", "-b", 4096, "-d", source, "-E",
                f"root_owner={source.stat().st_uid}:0", output, f"{size_bytes // MIB}M")


def build_guest_image(output_directory: Path) -> GuestImage:
    image = GuestImage(
        find_kernel(), *(output_directory / name for name in ("initramfs", "root", "wal")))
    # Unlike pytest's directories, this one can be made reachable for DATABASE_UID.
    with tempfile.TemporaryDirectory() as name:
        staging = Path(name)
        staging.chmod(0o755)
        build_initramfs(staging / "initramfs", image.initramfs, MODULES, INIT_SCRIPT)
        root = staging / "root"
        create_directories(root, "dev", "etc", "proc", "tmp")
        copy_into(root, "/bin/busybox")
        (root / "start").write_text(START_SCRIPT)
        (root / "etc/passwd").write_text(f"postgres:x:{DATABASE_UID}:{DATABASE_UID}::/:/bin/sh\n")
        install_postgres(root)
        create_database(root, staging / "socket")
        build_file_system(root, ROOT_BYTES, image.root_disk)
        build_file_system(root / "wal", WAL_BYTES, image.wal_disk)
    return image
