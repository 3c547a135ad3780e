# B46: a block above the frame limit could not be transferred

**Found by:** an independent test of storage.

**Symptom:** After a block with 75 MB of events, a lagging replica never caught up, and no history before that block could be copied.

**Cause:** A snapshot's description and a backfill response were single frames, which the transport dropped. A download kept its target while two peers offered
it, and its own polls renewed their offers.

**Fix:** A response above 60 MiB is pulled in fragments of 2 MiB. A size above 128 MiB needs two peers' claims, which bounds what a liar can make a replica
hold. A download without progress for 60 s changes to a later attested snapshot.

**Failed attempt:** Without a timer of its own, a transfer resumed after a lost message only when the backfill had tried all other sources and forms.

**Cost:** A replica of 9fe2ba7 cannot receive an entry of 60 to 64 MiB from an upgraded peer.

**Test:** `TestEntryAboveFrameLimitIsTransferred`, `TestTargetWithoutProgressIsAbandoned`, `TestOnePeerCannotFillMemoryWithFragments`.
