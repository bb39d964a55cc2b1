"""Nodes and gateways restart themselves with a glibc tunable on Zen 3 and Zen 4."""

import re
from pathlib import Path

TUNABLE = "glibc.cpu.x86_rep_movsb_threshold"
DEFAULT_SETTING = f"{TUNABLE}={1 << 30}"
IS_AFFECTED = bool(re.search(r"AuthenticAMD\ncpu family\s*: 25\n",
                             Path("/proc/cpuinfo").read_text()))


def test_daemons_set_the_tunable_and_keep_the_operators_tunables(cluster, monkeypatch):
    def read_environment(name):
        return Path(f"/proc/{cluster.get_pids()[name]}/environ").read_text(errors="replace")

    for name in ("node-0", "gateway-0"):
        assert read_environment(name).count(DEFAULT_SETTING) == int(IS_AFFECTED)
    for setting, expected_count in [("glibc.malloc.arena_max=2", int(IS_AFFECTED)),
                                    (f"{TUNABLE}=4096", 0)]:
        monkeypatch.setenv("GLIBC_TUNABLES", setting)
        cluster.kill_processes("node-0")
        cluster.start_process("node-0")
        assert read_environment("node-0").count(setting) == 1
        assert read_environment("node-0").count(DEFAULT_SETTING) == expected_count
