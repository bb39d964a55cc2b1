# An unfinished resize blocked a promotion

**Found by** an independent tester (a model) of standbys.

**How it showed.** One of a second site's three hosts went silent just before a standby followed a resize. `standby promote` then waited for ever with "is being resized",
although the recovery point had two copies. An ordinary revert was refused likewise.

**Cause.** New groups wait for all three members, no command cancels a resize, and a revert was refused during one.

**Fix.** A revert may start during a resize, which then waits for it. New groups get no first fence, and do not become ready, while their volume reverts. So the revert
covers the same groups from its start to its end.

**Tests.** `StalledResizeTest` covers a host that stays away, one that returns during the revert, and an abort. All three fail without the fix.

**Cost.** A promoted volume grows to its source's last size once the host returns.

**A regression.** An independent tester (a model) restored a catalog from during such a revert. The merge ended the resize, and the new groups never got the revert's fence, so the revert never ended.
A merge that adds groups to a reverting volume now makes its fence pending. `StalledResizeTest.BothEndAfterACatalogRestore` fails without that.
