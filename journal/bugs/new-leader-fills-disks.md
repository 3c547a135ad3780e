# A lying leader filled its followers' disks

**Found by** an independent test of the core.

**Symptom.** A leader added 3 MiB of expired orders to each block. The followers logged them past their reserve, and exited with "no space left on device".

**Cause.** Shedding happens at admission, which a lying leader skips. A lying follower's forwards skipped it too.

**Fix.** While the ledger sheds for lack of storage, a follower counts what the leader logs beyond other ledgers' new messages, and times out after 4 MiB.
The leader then gives each follower's forwards the budget of one client. Refusing expired requests would not have helped, since a liar can sign valid ones.

**Tests.** `TestLeaderThatFillsTheDiskReserveIsReplaced`, `TestFollowerCannotFillTheDiskReserve`.

**Cost.** An honest leader that drains more than 4 MiB during a shortage is replaced. A liar, like any participant, can still use the disk down to the reserve.
