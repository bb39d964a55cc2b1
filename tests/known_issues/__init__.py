"""Tests of the known issues in docs/known-issues.md."""
