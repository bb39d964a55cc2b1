# A tenant's refused requests filled etcd

**Found by** an independent tester (a model) of the control plane.

**How it showed.** Requests with an invalid name of 32,000 characters and new request ids stored 625 MB for one caller. At
etcd's quota, no manager could lead.

**Cause.** Records were bounded in number, and each answer only by 32 KiB. Successes with `if_not_exists` could do the same.

**Fix.** A failure is stored with 512 bytes of its text. So every failure is now stored: before, a larger one was not, and a
delayed copy of its request could succeed. Successes above 512 bytes share 8 MiB for each caller, and beyond that are treated
like those above 32 KiB. A leader shortens the failures that earlier releases have stored.

**Test.** `RequestOrderTest.RecordedAnswersOfACallerAreBounded`.

**Cost and limits.** A repeated failure's text may be shorter. A caller can still take about 26 MB, so etcd's quota must allow
for the number of credentials. An etcd that is already full needs its alarm cleared first.
