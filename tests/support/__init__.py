"""Helpers that every system test may use."""
