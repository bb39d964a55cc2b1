"""Reads the manual's code blocks, and runs them as written."""

import os
import re
from collections.abc import Mapping
from pathlib import Path

from support.cluster import BINARY, REPOSITORY, run_program

MANUAL = REPOSITORY / "docs"


def read_script(page: str, *headings: str) -> str:
    """Returns the first code block below each of `headings` in `page`, joined in that order."""
    text = (MANUAL / page).read_text()
    return "".join(re.findall(rf"# {heading}\n.*?```\w*\n(.*?)```", text, re.DOTALL)[0]
                   for heading in headings)


def run_script(script: str, directory: Path, environment: Mapping[str, str] | None = None) -> str:
    """Returns the standard output of `script`, which must not have a failing command."""
    path = f"{Path(BINARY).parent}:{os.environ['PATH']}"
    return str(run_program("bash", "-euo", "pipefail", "-c", script, cwd=directory,
                           environment={"PATH": path, **(environment or {})}).stdout)
