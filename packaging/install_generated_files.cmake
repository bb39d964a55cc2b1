# Runs at install time. CMakeLists.txt sets program, source_directory and output_directory.
execute_process(COMMAND ${program} generate manual OUTPUT_FILE ${output_directory}/steadydisk.1
                COMMAND_ERROR_IS_FATAL ANY)
execute_process(COMMAND ${program} generate completion OUTPUT_FILE ${output_directory}/steadydisk
                COMMAND_ERROR_IS_FATAL ANY)
file(INSTALL ${output_directory}/steadydisk.1 DESTINATION ${CMAKE_INSTALL_PREFIX}/share/man/man1)
file(INSTALL ${output_directory}/steadydisk
     DESTINATION ${CMAKE_INSTALL_PREFIX}/share/bash-completion/completions)

get_filename_component(bin_directory ${CMAKE_INSTALL_PREFIX}/bin ABSOLUTE)
file(GLOB unit_templates ${source_directory}/systemd/*.in)
foreach(unit_template ${unit_templates})
  get_filename_component(unit ${unit_template} NAME_WLE)
  configure_file(${unit_template} ${output_directory}/${unit} @ONLY)
  file(INSTALL ${output_directory}/${unit} DESTINATION ${CMAKE_INSTALL_PREFIX}/lib/systemd/system)
endforeach()

# A link to a directory that is not installed becomes its text.
cmake_path(GET source_directory PARENT_PATH root)
file(GLOB pages RELATIVE ${root} ${root}/*.md ${root}/docs/*.md ${root}/docs/*/*.md)
foreach(page ${pages})
  file(READ ${root}/${page} text)
  string(REGEX REPLACE "\\[([^][]*)\\]\\((\\.\\./)*(journal|model|src|tests|tools)(/[^)]*)?\\)"
         "\\1" text "${text}")
  file(WRITE ${output_directory}/manual/${page} "${text}")
endforeach()
file(INSTALL ${output_directory}/manual/ DESTINATION ${CMAKE_INSTALL_PREFIX}/share/doc/steadydisk)
file(REMOVE_RECURSE ${output_directory}/manual)
