# An unusable credential file ended the API daemon or the manager

## Who found it

An independent tester (a model) of the API.

## How it showed

An empty `cert.pem`, or a new key beside the old certificate, aborted the process within a second.

## Cause

gRPC's `FileWatcherCertificateProvider` passes on whatever it reads, and gRPC 1.51 then fails an assertion.

## Fix

gRPC gets only credentials that `CredentialReloader` has checked. The API's server asks for one before each
handshake, through the C API's configuration fetcher. The etcd client replaces a channel once it is disconnected.
The first version replaced it at once, and a tester of the fix lost the leader while etcd's certificate was expired.

Watching validated copies of the files would still have let gRPC read a key and a certificate of different
renewals.

## Test

`test_daemons_keep_their_credentials_while_the_files_are_unusable`, and
`test_renewal_keeps_the_connection_to_an_etcd_whose_certificate_has_expired`.

## Cost

After a renewal, the first call on a new connection to etcd can still use the former credential.
