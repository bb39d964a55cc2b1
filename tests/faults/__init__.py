"""Black-box fault tests: they use only the command line, NBD and signals."""
