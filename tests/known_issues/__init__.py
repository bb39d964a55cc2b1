"""One test for each entry of the README's "Known issues"."""
