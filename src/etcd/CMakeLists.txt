add_component(etcd DEPENDS steadydisk_catalog)
