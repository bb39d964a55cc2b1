#!/usr/bin/python3
"""Fails if the directories of a source tree include each other in a cycle. Tests are exempt."""

import argparse
import graphlib
import re
import sys
from collections import defaultdict
from pathlib import Path

INCLUDE_PATTERN = re.compile(r'^#include "(.+)/[^/]+"', re.MULTILINE)
TEST_NAME_PATTERN = re.compile(r"(^|_)(test|fuzz|fixture|fake)[_.]")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source_directory", type=Path)
    root: Path = parser.parse_args().source_directory
    dependencies: dict[str, set[str]] = defaultdict(set)
    for path in [*root.rglob("*.h"), *root.rglob("*.cc")]:
        if not TEST_NAME_PATTERN.search(path.name):
            directory = str(path.parent.relative_to(root))
            dependencies[directory] |= set(INCLUDE_PATTERN.findall(path.read_text())) - {directory}
    try:
        graphlib.TopologicalSorter(dependencies).prepare()
    except graphlib.CycleError as error:
        sys.exit(f"{root} has an include cycle: {' includes '.join(reversed(error.args[1]))}")


if __name__ == "__main__":
    main()
