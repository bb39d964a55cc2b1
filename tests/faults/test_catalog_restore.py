"""Restores etcd from an old snapshot under a running cluster, as docs/disasters.md describes."""

import random
import shutil

from support.catalog_backup import back_up_catalog, restore_catalog
from support.cluster import MIB, wait_until

VOLUME_BYTES = 8 * MIB


def make_data(seed):
    return random.Random(seed).randbytes(VOLUME_BYTES)


def test_old_catalog_is_merged_while_a_client_keeps_writing(cluster):
    cluster.create_attached_volume("old", VOLUME_BYTES)
    cluster.write_export("old", make_data(1))
    backup_path = back_up_catalog(cluster)

    cluster.run_command("snapshot", "create", "old@later")
    cluster.create_attached_volume("new", VOLUME_BYTES)
    cluster.write_export("new", make_data(2))
    cluster.kill_processes("node-0")
    shutil.rmtree(cluster.directory / "node-0")
    cluster.start_process("node-0")
    cluster.wait_until_healthy()

    with cluster.open_export("old") as handle:
        restore_catalog(cluster, backup_path)

        def is_merged():
            handle.pwrite(make_data(3), 0)
            return "new" in cluster.run_command("volume", "list", check=False).stdout
        wait_until(is_merged, "the catalog knows the new volume")
        cluster.wait_until_healthy()
        cluster.run_command("snapshot", "create", "old@restored")
        handle.pwrite(make_data(4), 0)

    for export, seed in {"old@later": 1, "new": 2, "old@restored": 3, "old": 4}.items():
        cluster.assert_contents(export, make_data(seed))
    assert [node["state"] for node in cluster.query_json("node", "list")] == ["up"] * 4
