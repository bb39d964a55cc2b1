"""Tests of the entries of docs/known-issues.md."""
