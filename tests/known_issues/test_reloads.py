"""Reloads of a gateway that fail."""

import signal

import pytest

from e2e.test_vhost_user import StartGuest, cluster, image, start_guest  # noqa: F401
from known_issues.expectations import expect_true, fails_always
from support.cluster import Cluster, wait_until
from support.stepped_reload import SteppedReload


@pytest.mark.parametrize("last_step, killed_roles", [
    ("ready", ["successor"]),
    pytest.param("ready", ["predecessor", "successor"], marks=fails_always),
    pytest.param("transfer", ["successor"], marks=fails_always)])
def test_plain_name_of_a_sole_guest_stays_clean_after_a_killed_reload(
        cluster: Cluster, start_guest: StartGuest,  # noqa: F811
        last_step: str, killed_roles: list[str]) -> None:
    guest = start_guest(cluster.query_json("volume", "show", "disk")["plain_vhost_user_socket"])
    reload = SteppedReload(cluster)
    reload.run_until(last_step)
    for role in killed_roles:
        reload.signal_process(role, signal.SIGKILL)
    assert reload.finish_reload() != ""
    if "predecessor" not in killed_roles:
        log_path = cluster.directory / "logs/gateway-0.log"
        wait_until(lambda: "reload: failed" in log_path.read_text(), "the gateway has resumed")
        cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")
    guest.run_command("dd if=/dev/vda of=/dev/null count=1 iflag=direct")
    guest.close()
    cluster.run_command("volume", "detach", "disk", "--force")

    warning = cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0").stderr
    expect_true("--forget-clients" not in warning, warning)
