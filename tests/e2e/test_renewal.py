"""`tls renew` on the directories of a whole fleet."""

from pathlib import Path

from support.cluster import assert_failure, run_steadydisk


def issue_credentials(tmp_path: Path, names: str) -> list[Path]:
    run_steadydisk("tls", "init", tmp_path / "ca")
    for name in names:
        run_steadydisk("tls", "issue", tmp_path / "ca", tmp_path / name, "--role", "admin",
                       "--name", name)
    return [tmp_path / name for name in names]


def read_certificates(directories: list[Path]) -> list[bytes]:
    return [(directory / "cert.pem").read_bytes() for directory in directories]


def test_revoked_directories_do_not_stop_the_renewal_of_others(tmp_path: Path) -> None:
    directories = issue_credentials(tmp_path, "abcd")
    for name in "ac":
        run_steadydisk("tls", "revoke", tmp_path / "ca", "--role", "admin", "--name", name)
    old_certificates = read_certificates(directories)
    result = run_steadydisk("tls", "renew", tmp_path / "ca", *directories, check=False)
    assert [old != new for old, new in zip(old_certificates, read_certificates(directories))] == [
        False, True, False, True]
    assert_failure(result, f"{directories[0]} is revoked", f"{directories[2]} is revoked",
                   "the other 2 credentials were renewed")


def test_validity_in_months_is_not_read_as_minutes(tmp_path: Path) -> None:
    directories = issue_credentials(tmp_path, "a")
    old_certificates = read_certificates(directories)
    assert_failure(run_steadydisk("tls", "renew", tmp_path / "ca", *directories, "--validity",
                                  "12M", check=False), "ambiguous")
    assert read_certificates(directories) == old_certificates
