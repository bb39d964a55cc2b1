"""Checks that the edits of tools/seeded_bug_table.py still apply to the sources."""

import runpy
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[1]
SEEDED_BUGS = runpy.run_path(REPOSITORY / "tools/seeded_bug_table.py")["SEEDED_BUGS"]


@pytest.mark.parametrize("name", SEEDED_BUGS)
def test_search_text_matches_exactly_once(name):
    for edit in SEEDED_BUGS[name]:
        assert (REPOSITORY / "src" / edit.path).read_text().count(edit.search) == 1, edit
        assert edit.replacement != edit.search
