# Replacing the authority defeated a revocation

## Who found it

An independent tester (a model) of the operator's tools.

## How it showed

During the documented replacement, `tls revoke` with the new authority exited with 0, and the administrator's
older certificate kept working. A `tls renew` with the new one also undid a revocation by the old one.

## Cause

The procedure had two directories, each with its own `issued/` and `revoked.txt`.

## Fix

The procedure now replaces the key inside the one directory. For those who follow the former one, `tls revoke`
fails while it trusts a steadydisk authority of which it has no certificate, and a copy of `revoked.txt` keeps
the entries that its destination has.

## Test

Three tests in `tests/e2e/test_credential_lifetime.py`.

## Cost

`tls revoke` exits with 1, after revoking, while a new authority is trusted and has issued nothing.
