# `cmake --install` and the Debian package.
include(GNUInstallDirs)

install(TARGETS steadydisk steadydisk-bench DESTINATION bin)
install(PROGRAMS steadydisk-etcdctl DESTINATION bin)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs examples monitoring TYPE DOC PATTERN *.md EXCLUDE)
install(FILES ${PROJECT_SOURCE_DIR}/src/api/steadydisk_v1.proto DESTINATION share/steadydisk)
install(DIRECTORY kubernetes DESTINATION share/steadydisk USE_SOURCE_PERMISSIONS)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME steadydisk.conf)
install(FILES tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME steadydisk.conf)
install(FILES systemd/steadydisk-gateway.socket systemd/steadydisk.slice
        DESTINATION lib/systemd/system)

# These depend on the built program and on the prefix, which `cmake --install` and CPack override.
# steadydisk-bench has every command, so it generates the manual page and the completion.
install(CODE "
  set(program $<TARGET_FILE:steadydisk-bench>)
  set(source_directory ${CMAKE_CURRENT_SOURCE_DIR})
  set(output_directory ${CMAKE_CURRENT_BINARY_DIR})")
install(SCRIPT install_generated_files.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "steadydisk maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "replicated block store for virtual machine disks")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "It keeps three copies of each volume, exports volumes over NBD and vhost-user, and takes
crash-consistent snapshots.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd")
# Only the control hosts need etcd, and its package starts a service of its own.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, etcd-client")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst)
set(CPACK_STRIP_FILES ON)
# With DESTDIR, the prefix that the units name is the final one.
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
include(CPack)
