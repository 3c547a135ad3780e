# B66: a feed with a backlog, or on a slow link, never advanced

**Found by** an independent test of the clients.

**Symptom.** With many owners, or after a large import on a link of 5 Mbit/s, each call returned no event.

**Cause.** A page had a fixed 3 s, after which its work was discarded and repeated.

**Fix.** A read outlives its call, and the next call with that cursor continues it. A page of holdings lasts while bytes arrive. A read that no call continues for 2 minutes is [canceled](new-abandoned-queries.md).

**Tests.** `TestFeedPageSlowerThanItsTimeoutArrives`.

**Cost.** A client keeps up to 1,024 unfinished pages per ledger, for 10 minutes.
