# Each directory is one component. docs/internals/architecture.md shows the direction of the
# dependencies.
file(GLOB component_lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(component_list ${component_lists})
  get_filename_component(component_directory ${component_list} DIRECTORY)
  add_subdirectory(${component_directory})
endforeach()
