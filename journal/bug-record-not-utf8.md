# A certificate's name stopped every manager

**Found by** an independent tester (a model) of the API. A code review found the second source.

**How it showed.** One request with an id came from a certificate whose name was a T61String. No manager could load the
catalog afterwards. Through the API, the same name made the manager drop the daemon's connection again and again.

**Cause.** The name's raw bytes became a Protobuf string. Protobuf serializes invalid UTF-8, but does not parse it. A
schedule's error, cut after 1,000 bytes, could end inside a sequence too.

**Fix.** The name is converted by OpenSSL, and messages are cut between sequences. `CatalogWriter` parses each record before
it stores it, and converts the text of one that fails. The loader converts request and schedule records in the same way,
and the leader rewrites them. Invalid bytes are read as Latin-1, so the caller keeps its request ids. Other kinds of record
hold only validated names, so invalid text in them is still reported as corruption.

**Tests.** `InvalidTextTest`, and `tests/e2e/test_api_callers.py`.

**Cost.** The leader parses each record that it writes.
