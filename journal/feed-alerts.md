# Taints, disputes and references in the feed

An owner learned of a taint only by listing its holdings. The feed is a filter over the events of blocks, found through an index by owner, and
none of the three warnings fitted that.

**An issuer's dispute** has an event, but it names no owner. Looking the owner up would make the index keys depend on state, and they must
follow from the block alone. One key for all disputes would let a dishonest issuer slow every feed. Adding a field would change an encoding that
released clients decode. So rules version 2 emits a second event with the receipt, and the feed turns it back into the old event. The cost: a
released `exposure` or `reconcile`, which reads raw events, fails if a dispute is committed during its scan. Disputes before the switch block are not in the feed.

**A taint or an overdue challenge** is computed on read, so that one request marks 100,000 receipts within 2 s. An event per receipt would need
a scan of the table inside one block. Instead the client polls each ledger's two sets of suspects, once a second for all its feeds, and lists an owner's
holdings only if a set has grown beyond the cursor's. I first meant to use the faults that the client has proven. That has a gap: a receipt can move
from a ledger that is not yet listed to one that is, before either has the evidence. With each ledger's own committed set, every later arrival
shows the taint in its event. A challenge that is overdue and answered between two reads is not reported.

**References** are in the order, not in the event. Adding them to the answers of history and feed queries would make old and new replicas of one ledger
disagree byte for byte. One `request` query per event needs no replica change, but hashes a whole block each time. A new query takes 64 order IDs and reads each
block once. Knowing the ID is already the permission to see an order, so it needs no rule of its own. On a loaded 8-core machine, a feed of 25,000 events
with 20,000 references took 4.8 s, and 3.7 s in a second read with 5,000 taints more. `endorse --exposed-to` then took 0.43 s for those 5,000.
