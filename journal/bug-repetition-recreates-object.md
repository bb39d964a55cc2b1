# A repeated request id had a second effect

**Found by** an independent tester (a model) of the API, and a code review.

**How it showed.** A creation took effect, but the manager crashed before it stored the answer. Another request deleted the
object, and the repetition created it again. A repeated `gateway fence --remove` answered `NOT_FOUND` while its fences were
unfinished. A repeated `abort-import` aborted a later import.

**Cause.** A request without an answer is planned again, and recognized its work only by the objects that still existed. The
memory of recent deletions compared one leader's monotonic time with another's, and a resend renewed that time.
`abort-import` ignored the id.

**Fix.** A deletion marks the unanswered record of the request that created its object, before it erases that. The repetition
then fails. A task's own cleanup sets no mark, so a creation that timed out can be repeated. Recent deletions are ordered by
ids from the catalog's allocator. A schedule's replacement or deletion marks the request that set it, and a repeated deletion of it succeeds.
A repeated removal waits for the fences that name the gateway. `abort-import` refuses a
request id: it takes several requests with a new grant each time, so no stored answer describes it.

**Test.** `RequestOrderTest`, and `tests/e2e/test_unfinished_operations.py` for the refusal.

**Cost and limits.** A deletion takes one id. [bug-resent-creation.md](bug-resent-creation.md) covers a command without a request id.
