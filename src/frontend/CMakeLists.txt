add_subdirectory(nbd)
