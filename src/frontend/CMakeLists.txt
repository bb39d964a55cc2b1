add_subdirectory(nbd)
add_subdirectory(vhost_user)
