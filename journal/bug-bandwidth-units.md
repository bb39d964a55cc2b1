# A bandwidth limit refused `200MB/s`, and took `1Gb` for 1 GiB/s

**Found by** an independent tester (a model) of the commands.

**Cause.** `--bandwidth` used the parser of sizes, which knows no suffix and ignores case. A limit of one gigabit was thus eight times too high.

**Fix.** `parse_byte_rate` accepts `/s`, and refuses a capital prefix with a small `b`. A unit in lower case, such as `200mb`, still means bytes.
A first version accepted `100Mib`, which another tester found.

**Test.** `ParseByteRateTest.AcceptsASuffixAndRefusesBits`.
