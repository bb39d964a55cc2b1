pkg_check_modules(libnbd REQUIRED IMPORTED_TARGET GLOBAL libnbd)
add_component(bench_load DEPENDS steadydisk_posix steadydisk_vhost_user PkgConfig::libnbd)
