# Common spellings were silently misread

**Found by** an independent tester (a model): the first three rows. The others were found by reading each parser.

| Input | Was read as | Now |
| --- | --- | --- |
| `serial=0A1B`, `0a:1b`, or a byte order mark in `revoked.txt` | Another serial number, so the certificate stayed valid | Accepted. Any other line, and UTF-16, is refused with its line number. |
| `--iops 5.000` | 5 | Refused as ambiguous |
| `host = "a "` beside `host = "a"` | Two hosts, so two copies could share a machine | Whitespace around a host or rack label is removed. Control characters and three invisible ones are refused. |
| `--size 1.000M`, `--every 3.600s` | 1 MiB, 3.6 s | Refused as ambiguous |
| A lowercase serial number in the authority's list | Revoked for the daemons, but valid for `tls list` and `tls renew` | One parser serves all. |
| Two serial numbers on a line, or bytes separated by spaces | Only the first word | Refused |
| `--port 07000`, `--nodes 010` | Octal, by CLI11 | Decimal, for every integer option |

**The period.** Refusing every number with three digits after its period would refuse `1.125G`. A fraction needs no trailing zero, while the round
numbers that people group end in one. So only that form is refused. `2.048s` is still a fraction.

**Labels.** Refusing the whitespace would stop a node that runs today. Removing it changes the node's label, which the manager refuses only if two
voters of a group would then share a host.

**An unreadable list.** Applying the other lines would hide the error at a start. A running daemon keeps its previous list and warns, as for any unusable credential file.

**Tests.** `RevocationListTest`, `TlsTest.SerialNumberAsOpensslPrintsItIsRevoked`, `DecimalPointTest`, `LabelTest`,
`test_labels_that_differ_in_whitespace_are_one_host` and `test_leading_zero_is_not_octal`.
