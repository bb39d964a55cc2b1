#!/usr/bin/python3
"""Inserts one bug at a time into a copy of the sources, and checks that a test fails."""

import argparse
import contextlib
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from seeded_bug_table import SEEDED_BUGS, UNIT_TESTS, Edit, UnitTest

REPOSITORY = Path(__file__).resolve().parents[1]
BUILD_INPUTS = ["CMakeLists.txt", "CMakePresets.json", "cmake", "packaging", "src"]
SIMULATOR_TARGET = "steadydisk_simulator"
MAX_BATCH_SEEDS_PER_JOB = 64


class Failure(NamedTuple):
    seed: int
    checker: str
    description: str


def apply_edit(text: str, edit: Edit) -> str:
    if (match_count := text.count(edit.search)) != 1:
        raise ValueError(
            f"search={edit.search!r} has match_count={match_count} in src/{edit.path}, expected 1")
    return text.replace(edit.search, edit.replacement)


@contextlib.contextmanager
def insert_bug(tree: Path, edits: list[Edit]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for edit in edits:
            path = tree / "src" / edit.path
            text = path.read_text()
            stack.callback(path.write_text, text)
            path.write_text(apply_edit(text, edit))
        yield


def run_command(*command: str | Path, directory: Path) -> None:
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(f"{command} exited with status {result.returncode}:\n"
                 f"{result.stdout}{result.stderr}")


def build_program(tree: Path, target: str, job_count: int) -> Path:
    run_command("cmake", "--build", "--preset", "release", "--target", target,
                "--parallel", str(job_count), directory=tree)
    return tree / "build/release" / target


def get_build_command(build_directory: Path, target: str) -> list[str]:
    """Returns the shell words of the command that produces `target`."""
    return shlex.split(subprocess.check_output(
        ["ninja", "-t", "commands", "-s", target], cwd=build_directory, text=True))


def relink_simulator(build_directory: Path, edit: Edit, output_directory: Path) -> Path:
    """Compiles only the edited file, which takes precedence over its library's object."""
    original_path = REPOSITORY / "src" / edit.path
    source_path, object_path, program = (
        output_directory / name for name in (original_path.name, "edited.o", SIMULATOR_TARGET))
    source_path.write_text(apply_edit(original_path.read_text(), edit))
    command = get_build_command(build_directory, f"{original_path}^")
    run_command(*command[:command.index("-MD")], "-c", source_path, "-o", object_path,
                directory=build_directory)
    command = [word for word in get_build_command(build_directory, SIMULATOR_TARGET)
               if word not in (":", "&&")]
    index = command.index("-o")
    run_command(*command[:index], object_path, "-o", program, *command[index + 2:],
                directory=build_directory)
    return program


def is_caught_by_unit_test(tree: Path, edits: list[Edit], test: UnitTest, job_count: int) -> bool:
    """Exits if `test` also fails without the bug."""
    test_filter = f"--gtest_filter={test.name}"
    run_command(build_program(tree, test.program, job_count), test_filter, directory=tree)
    with insert_bug(tree, edits):
        program = build_program(tree, test.program, job_count)
        return subprocess.run([program, test_filter], capture_output=True).returncode != 0


def run_seeds(simulator: Path, seeds: range, job_count: int) -> list[Failure]:
    """Returns the failures in ascending order of seed."""
    result = subprocess.run(
        [simulator, f"--seed={seeds.start}", f"--seed-count={len(seeds)}", f"--jobs={job_count}"],
        capture_output=True, text=True)
    failures = sorted(
        Failure(int(seed), checker, description) for seed, checker, description
        in re.findall(r"^seed (\d+) FAILED: (\w+):? ?(.*)$", result.stdout, re.MULTILINE))
    if result.returncode != (1 if failures else 0):
        sys.exit(f"{simulator} exited with status {result.returncode} and "
                 f"failure_count={len(failures)}:\n{result.stderr}")
    return failures


def find_first_failure(mutated_simulator: Path, original_simulator: Path, max_seed: int,
                       job_count: int) -> Failure | None:
    """Finds the lowest seed that fails with the bug and passes without it."""
    seeds = range(1, 1)
    while seeds.stop <= max_seed:
        batch_size = min(seeds.stop, MAX_BATCH_SEEDS_PER_JOB) * job_count
        seeds = range(seeds.stop, min(seeds.stop + batch_size, max_seed + 1))
        for failure in run_seeds(mutated_simulator, seeds, job_count):
            if not run_seeds(original_simulator, range(failure.seed, failure.seed + 1), 1):
                return failure
            print(f"seed {failure.seed} also fails without a seeded bug", file=sys.stderr)
    return None


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bugs", nargs="*", metavar="BUG",
                        help=f"default: all of {', '.join(SEEDED_BUGS)}")
    parser.add_argument("--max-seed", type=int, default=20000,
                        help="the last seed to run for each bug (default: %(default)s)")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)),
                        help="the number of parallel processes (default: %(default)s)")
    parser.add_argument("--relink", type=Path, metavar="BUILD_DIRECTORY",
                        help="reuse this up-to-date build, for bugs with one edit of a .cc file")
    arguments = parser.parse_args()
    if unknown_names := [name for name in arguments.bugs if name not in SEEDED_BUGS]:
        parser.error(f"unknown bugs: {', '.join(unknown_names)}")
    for name in (arguments.bugs or SEEDED_BUGS) if arguments.relink else ():
        if name in UNIT_TESTS or [Path(edit.path).suffix for edit in SEEDED_BUGS[name]] != [".cc"]:
            parser.error(f"--relink needs a simulator's bug with one edit of a .cc file: {name}")
    if min(arguments.max_seed, arguments.jobs) < 1:
        parser.error(f"--max-seed={arguments.max_seed} and --jobs={arguments.jobs} must be >= 1")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    names = arguments.bugs or list(SEEDED_BUGS)
    caught_count = 0
    (REPOSITORY / "build").mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="seeded-bugs-", dir=REPOSITORY / "build") as directory:
        tree = Path(directory)
        if arguments.relink:
            original_simulator = arguments.relink.resolve() / SIMULATOR_TARGET
        else:
            run_command("cp", "--recursive", *BUILD_INPUTS, tree, directory=REPOSITORY)
            run_command("cmake", "--preset", "release", directory=tree)
            original_simulator = tree / "original_simulator"
            shutil.copy(build_program(tree, SIMULATOR_TARGET, arguments.jobs), original_simulator)
        for name in names:
            if test := UNIT_TESTS.get(name):
                is_caught = is_caught_by_unit_test(tree, SEEDED_BUGS[name], test, arguments.jobs)
                caught_count += is_caught
                print(f"{name}: {'' if is_caught else 'SURVIVED '}test={test.name}", flush=True)
                continue
            if arguments.relink:
                simulator = relink_simulator(arguments.relink, SEEDED_BUGS[name][0], tree)
            else:
                with insert_bug(tree, SEEDED_BUGS[name]):
                    simulator = build_program(tree, SIMULATOR_TARGET, arguments.jobs)
            failure = find_first_failure(simulator, original_simulator, arguments.max_seed,
                                         arguments.jobs)
            if failure is None:
                print(f"{name}: SURVIVED max_seed={arguments.max_seed}", flush=True)
            else:
                caught_count += 1
                print(f"{name}: seed={failure.seed} checker={failure.checker}\n"
                      f"    {failure.description}", flush=True)
    print(f"caught={caught_count} survived={len(names) - caught_count}")
    return 0 if caught_count == len(names) else 1


if __name__ == "__main__":
    sys.exit(main())
