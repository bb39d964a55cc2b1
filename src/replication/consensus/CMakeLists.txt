add_component(replication_consensus DEPENDS steadydisk_replication_spare
                                            steadydisk_replication_transfer)
