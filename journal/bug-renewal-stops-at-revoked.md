# `tls renew` stopped at a revoked directory, and read months as minutes

## Who found it

An independent tester (a model) of certificates.

## How it showed

After one revocation, the documented command renewed no later directory, and advised a new certificate for the
retired host. `--validity 12M` gave the whole fleet certificates for 12 minutes.

## Cause

The loop returned at its first error. Only `--every` refused the unit `M`.

## Fix

The command renews all that it can, and then fails with the name of each other directory. Both options use
`check_interval_unit`.

## Test

`tests/e2e/test_renewal.py`.

## Cost

None.
