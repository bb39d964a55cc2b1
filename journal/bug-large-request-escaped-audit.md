# A large request escaped the audit log

## Who found it

An independent tester (a model) of the API.

## How it showed

A deletion with 9,500 further names that did not exist deleted a volume, and the audit log did not name it.

## Cause

The log recorded only the size of a request above 1 MiB.

## Fix

It records the parameters of every request. Refusing such requests would have broken commands for a whole
fleet.

## Test

`test_large_request_is_audited_with_its_names`.

## Cost

An audit line can be as large as a request.
