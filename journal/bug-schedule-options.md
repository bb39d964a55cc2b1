# Two options of a schedule were misread

**Found by** an independent tester (a model) of the API and the command line.

**How it showed.** `--keep 030` kept 24 snapshots. `--every 1M`, which is a month in systemd, ran each minute, and so soon deleted
every older snapshot.

**Cause.** The option parser reads a leading zero as octal. Durations ignore case.

**Fix.** `--keep` uses the decimal parser of the other counts. `--every` refuses the unit `M`.

**Test.** `tests/e2e/test_schedule_options.py`.

**Cost.** A script that wrote minutes as `M` must write `m`.
