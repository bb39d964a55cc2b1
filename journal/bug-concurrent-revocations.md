# Concurrent revocations were lost

## Who found it

An independent tester (a model) of the API.

## How it showed

Several `tls revoke` commands ran at once and exited 0, but some administrators kept their access.

## Cause

Each read, extended and replaced `revoked.txt` without a lock, and through the same temporary file.

## Fix

A lock on the authority's directory covers the change, and each copy of the list to a credential.

## Test

`test_concurrent_revocations_all_take_effect`.

## Cost

None.
