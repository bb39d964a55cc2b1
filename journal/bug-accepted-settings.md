# Settings that were accepted, and failed later

**Found by** independent testers (models) of repositories and of the installation.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `repository add` accepted a server that refuses ListObjectVersions. Every job then failed. | It only read and wrote the marker. | It first lists a prefix that has no objects. |
| One URL got a second name if a slash was appended. The names shared objects, but their jobs did not exclude each other. | URLs were compared as strings. | A new name's URL and endpoint are compared without final slashes. |
| `init` accepted `192.0.2.01`, `192.0.2.256` and `0.0.0.0`. | The first two passed as host names. | It refuses them. |
| `join node` took the racks `A` and `a` as two failure domains. | It did not compare racks across hosts. | It refuses the second. |

The address check is not in the certificate signer, because that would stop the renewal of a certificate that works today. Existing repositories keep both their names.
Other aliases of one location, such as a symbolic link or a second host name, are still accepted.

**Tests.** `test_repository_needs_listings_and_has_one_name` and `test_init_and_join_refuse_mistyped_addresses_and_racks`.

**Cost.** One more request in `repository add`.
