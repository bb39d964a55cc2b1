#!/usr/bin/python3
"""Runs clang-tidy on each source file whose inputs differ from those of an earlier clean run."""

import argparse
import concurrent.futures
import functools
import hashlib
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import TypedDict

CLANG_TIDY = "clang-tidy-22"
CLANG_SCAN_DEPS = "clang-scan-deps-22"
REPOSITORY = Path(__file__).resolve().parents[1]


class CompileCommand(TypedDict):
    command: str
    directory: str
    file: str


@functools.cache
def hash_file(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def list_dependencies(commands: list[CompileCommand], job_count: int) -> dict[str, list[str]]:
    """Returns the files that each source file includes, itself among them."""
    with tempfile.NamedTemporaryFile("w", suffix=".json") as database:
        json.dump(commands, database)
        database.flush()
        output = subprocess.run(
            [CLANG_SCAN_DEPS, f"--compilation-database={database.name}", "-j", str(job_count),
             "--format=experimental-full"], check=True, stdout=subprocess.PIPE).stdout
    return {command["input-file"]: command["file-deps"]
            for unit in json.loads(output)["translation-units"] for command in unit["commands"]}


def compute_cache_key(version: str, command: CompileCommand, dependencies: list[str]) -> str:
    """Omits the repository's path, so that all checkouts share the cache."""
    inputs = [version, command["command"], *(
        f"{path} {hash_file(path)}" for path in [f"{REPOSITORY}/.clang-tidy", *dependencies])]
    return hashlib.sha256("\n".join(inputs).replace(f"{REPOSITORY}/", "").encode()).hexdigest()


def check_file(source_path: str, build_directory: Path, cache_entry: Path) -> bool:
    result = subprocess.run([CLANG_TIDY, "-p", build_directory, "--quiet", source_path],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode == 0:
        cache_entry.touch()
    else:
        print(f"{source_path}: {CLANG_TIDY} exited with {result.returncode}\n{result.stdout}",
              end="", flush=True)
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, required=True)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("sources", type=Path, nargs="+")
    options = parser.parse_args()

    database_path = options.build_directory / "compile_commands.json"
    commands: dict[str, CompileCommand] = {
        command["file"]: command for command in json.loads(database_path.read_text())}
    source_paths = [str(source.resolve()) for source in options.sources]
    if unknown_paths := [path for path in source_paths if path not in commands]:
        parser.error(f"{database_path} has no command for {', '.join(unknown_paths)}")

    version = subprocess.check_output([CLANG_TIDY, "--version"], text=True)
    dependencies = list_dependencies([commands[path] for path in source_paths], options.jobs)
    options.cache_directory.mkdir(parents=True, exist_ok=True)
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        results = []
        for path in source_paths:
            cache_entry = options.cache_directory / compute_cache_key(
                version, commands[path], dependencies[path])
            if not cache_entry.exists():
                results.append(
                    executor.submit(check_file, path, options.build_directory, cache_entry))
    print(f"clang-tidy: checked {len(results)} of {len(source_paths)} files; the rest are cached")
    return 0 if all(result.result() for result in results) else 1


if __name__ == "__main__":
    sys.exit(main())
