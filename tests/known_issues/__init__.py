"""Tests of the known issues in README.md."""
