"""`steadydisk bench` runs a second program."""

import shutil

from support.cluster import BINARY, assert_failure, run_program, run_steadydisk


def test_only_the_benchmark_program_loads_libnbd():
    assert "libnbd.so" not in run_program("ldd", BINARY).stdout
    assert "libnbd.so" in run_program("ldd", f"{BINARY}-bench").stdout


def test_arguments_reach_the_benchmark_program():
    assert "storm-disk" in run_steadydisk("bench", "--help").stdout
    assert "Usage: steadydisk bench storm " in run_steadydisk("bench", "storm", "-h").stdout
    result = run_steadydisk("--json", "bench", "storm", "--scale", "7", check=False)
    assert_failure(result, "7 is not between")


def test_missing_benchmark_program_is_named(tmp_path):
    program = shutil.copy(BINARY, tmp_path / "steadydisk")
    result = run_program(program, "bench", "--help", check=False)
    program.unlink()
    assert_failure(result, f"{program}-bench", "No such file")
