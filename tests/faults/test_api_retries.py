"""A client of the gRPC API retries blindly while the managers are killed."""

import contextlib
import itertools
import uuid
from concurrent.futures import ThreadPoolExecutor

from support.api_cluster import ApiCluster
from support.cluster import MIB, wait_until

PAIR_COUNT = 500  # Each pair is a volume and its clone.
WORKER_COUNT = 24
CALLS_PER_KILL = 450


def test_blind_retries_duplicate_nothing_and_leave_nothing_behind(make_cluster):
    with contextlib.ExitStack() as stack:
        secure = ApiCluster(stack, make_cluster(), "--managers", 2)
        cluster = secure.cluster
        # A duplicate would also exceed a quota.
        client = secure.add_tenant("red", "--max-volumes", 2 * PAIR_COUNT,
                                   "--max-snapshots", PAIR_COUNT)
        answers = []
        kill_counter = itertools.count(1)

        def change(method, **fields):
            fields["request_id"] = str(uuid.uuid4())
            if not method.startswith("Create"):
                fields["expected_revision"] = client.read_revision(
                    fields.get("volume", fields["name"]))
            answers.append((method, fields, client.retry_call(method, **fields)))

        def create_pair(name):
            change("CreateVolume", name=name, size_bytes=MIB)
            change("AttachVolume", name=name, gateway="gateway-0")
            change("CreateSnapshot", volume=name, name="s")
            change("CreateVolume", name=f"{name}-clone", source_volume=name, source_snapshot="s")

        def delete_pair(name):
            change("DeleteVolume", name=f"{name}-clone")
            change("DeleteSnapshot", volume=name, name="s")
            change("DetachVolume", name=name)
            change("DeleteVolume", name=name)

        def get_leader():
            return next(manager["name"] for manager in cluster.get_status()["managers"]
                        if manager["state"] == "leader")

        def run_with_kills(function):
            with ThreadPoolExecutor(WORKER_COUNT) as executor:
                tasks = [executor.submit(function, name) for name in names]
                while not all(task.done() for task in tasks):
                    target_count = len(answers) + CALLS_PER_KILL
                    wait_until(lambda: len(answers) >= target_count
                               or all(task.done() for task in tasks), "the client makes progress")
                    leader = get_leader()
                    cluster.kill_processes(leader)
                    # Alternately the standby takes over, or the leader restarts.
                    if next(kill_counter) % 2:
                        client.retry_call("ListTenants")
                    cluster.start_process(leader)
            for task in tasks:
                task.result()

        names = [f"red/v{index}" for index in range(PAIR_COUNT)]
        run_with_kills(create_pair)
        assert {volume.name: (volume.state, volume.snapshot_count)
                for volume in client.list_items("volumes")} == {
            **{name: ("attached", 1) for name in names},
            **{f"{name}-clone": ("detached", 0) for name in names}}
        assert cluster.get_status()["group_count"] == 2 * PAIR_COUNT
        run_with_kills(delete_pair)

        def repeat_call(answer):
            method, fields, response = answer
            assert client.retry_call(method, **fields) == response
        with ThreadPoolExecutor(WORKER_COUNT) as executor:
            list(executor.map(repeat_call, answers))
        assert client.retry_count > 0
        assert list(client.list_items("volumes")) == list(client.list_items("snapshots")) == []
        status = cluster.get_status()
        assert status["group_count"] == status["provisioned_bytes"] == 0
        assert [gateway["volume_count"] for gateway in status["gateways"]] == [0]
