"""Runs the manual's examples for a local cluster, and checks every command that it names."""

import functools
import re

from support.cluster import MIB, REPOSITORY, run_steadydisk
from support.manual import MANUAL, read_script, run_script


@functools.cache
def get_help(*command: str) -> str:
    return str(run_steadydisk(*command, "--help").stdout)


def list_subcommands(*command: str) -> list[str]:
    return re.findall(r"^  ([a-z][\w-]*)", get_help(*command).partition("Subcommands:")[2], re.M)


def find_unknown_word(line: str) -> str | None:
    """Returns the first subcommand or option in `line` that the program lacks."""
    command: list[str] = []
    for word in re.sub(r"^--config \S+ ", "", line).split():
        if not re.fullmatch(r"[a-z][a-z-]*", word) or not list_subcommands(*command):
            break
        if word not in list_subcommands(*command):
            return word
        command.append(word)
    options = re.findall(r"--[\w-]+", get_help() + get_help(*command))
    return next((option for option in re.findall(r"(?<= )--[\w-]+", line)
                 if option not in options), None)


def test_each_named_command_and_option_exists():
    groups = "|".join(name for name in list_subcommands() if list_subcommands(name))
    lines = []
    for page in [REPOSITORY / "README.md", *MANUAL.rglob("*.md")]:
        text = page.read_text()
        blocks = "".join(re.findall(r"^ *```\n(.*?)```", text, re.M | re.DOTALL))
        lines += re.findall(r"(?:^ *|[|(] ?|until )steadydisk ([^|;#)\n]+)", blocks, re.M)
        lines += re.findall(rf"`(?:steadydisk |(?=(?:{groups}) [a-z]))([^`]+)`", text)
    assert len(lines) > 200
    assert [line for line in lines if find_unknown_word(line)] == []


def test_each_test_of_a_known_issue_exists():
    sources = "".join(path.read_text() for path in [*REPOSITORY.glob("src/**/*_test.cc"),
                                                    *REPOSITORY.glob("tests/**/test_*.py")])
    defined_names = {*re.findall(r"^ *def (test_\w+)", sources, re.M)}
    for suite, name in re.findall(r"^TEST\w*\((\w+),\s+(\w+)\)", sources, re.M):
        defined_names |= {suite, f"{suite}.{name}"}
    names = re.findall(r"`(test_\w+|\w+Test(?:\.\w+)?)`", (MANUAL / "known-issues.md").read_text())
    assert names
    assert set(names) - defined_names == set()


def test_quickstart_survives_the_loss_of_a_node(make_cluster, tmp_path):
    cluster = make_cluster()
    # `cluster up` then keeps these small stores.
    cluster.start_cluster()
    script = read_script("quickstart.md", "Create a volume", "Take a snapshot", "Kill a node",
                         "Clean up")
    output = run_script(script.replace("/var/tmp/demo", str(cluster.directory)).replace(
        f"{cluster.directory}/gateway-0.sock", cluster.get_nbd_socket()), tmp_path)
    assert output.count("read 1048576/1048576 bytes") == 2
    assert not cluster.directory.exists()


def test_volume_export_and_backup_examples(make_cluster, tmp_path):
    cluster, other_cluster = make_cluster(), make_cluster("other")
    cluster.start_cluster(gateways=2)
    other_cluster.start_cluster(nodes=3)
    (tmp_path / "other.toml").write_text(other_cluster.config_path.read_text())
    environment = {"STEADYDISK_CONFIG": str(cluster.config_path),
                   "SOCKET": cluster.get_nbd_socket()}

    script = read_script("operations/volumes.md", "Volumes and snapshots", "Export names",
                         "Consistency groups", "Clones", "Resize and limit", "Live migration",
                         "Revert", "A dead hypervisor")
    run_script(script.replace("compute-1", "gateway-1").replace("compute-2", "gateway-0"),
               tmp_path, environment)
    assert cluster.query_json("volume", "show", "db-data")["size_bytes"] == 128 << 30

    (tmp_path / "offsite").mkdir()
    cluster.create_attached_volume("db", MIB)
    cluster.write_export("db", b"monday".ljust(4096))
    script = read_script("operations/backup.md", "Backup and restore")
    run_script(re.sub("s3://.*", f"file://{tmp_path}/offsite", script), tmp_path, environment)
    cluster.write_export("db", b"tuesday".ljust(4096))
    cluster.run_command("snapshot", "create", "db@tuesday")
    run_script(read_script("operations/export.md", "Export and import", "Changed blocks") +
               read_script("reference/nbd.md", "NBD") +
               read_script("operations/backup.md", "Schedules"), tmp_path, environment)
    assert (tmp_path / "backup.raw").read_bytes().startswith(b"monday")
    cluster.run_command("volume", "attach", "db-copy", "--gateway", "gateway-0")
    assert cluster.read_export("db-copy").startswith(b"monday")
    other_cluster.run_command("volume", "attach", "db", "--gateway", "gateway-0")
    assert other_cluster.read_export("db").startswith(b"tuesday")
