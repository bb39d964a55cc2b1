add_subdirectory(objects)
