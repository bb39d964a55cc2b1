# Concurrent revocations were lost

## Who found it

An independent tester (a model) of the API.

## How it showed

Several `tls revoke` commands ran at once and exited 0, but some administrators kept their access.

## Cause

Each read, extended and replaced `revoked.txt` without a lock, and through the same temporary file.

## Fix

A lock on the authority's directory covers the change, and each copy of the list to a credential.

A tester (a model) of this fix found that two concurrent renewals could leave the key of one beside the certificate of
the other, and more often now that neither fails. The credential's directory is locked too
(`test_concurrent_renewals_leave_a_matching_key`).

## Test

`test_concurrent_revocations_all_take_effect`.

## Cost

None.
