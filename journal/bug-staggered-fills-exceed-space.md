# Staggered fills took a returning node above 90%

**How it showed.** After an unrelated change of timing, `LargeCatchUpSpaceTest.NodeStaysBelowTheLimitForSnapshots` reached 91.4%, at which
snapshots are refused. Release 0.2.1 does so with 3 of 16 seeds.

**Wrong guess.** A source that had not learned the commit would make the fill count as a second copy, which ignores that limit. A trace showed two
complete sources for every fill.

**Cause.** Above 85%, a fill waits for the trims once the store has grown by 4 MiB since *that fill* began. Three fills that began at 204, 208 and 212 MiB each
got another 4 MiB.

**Fix.** Growth counts from the start of the node's first fill that is still in progress.
