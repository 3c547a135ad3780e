# B34: after its own outage, a source blames a healthy ledger

**Found by** an independent test of recorded histories.

**Symptom.** A source was down for 12 s with one unacknowledged batch. It then refused all 20 waiting orders with `destination_unresponsive`. Now all are saved.

**Cause.** The 10 s for an acknowledgement were a difference of block times, which includes the source's own downtime.

**Fix.** Ignoring every gap between blocks would keep an idle source from noticing a dead destination. So under rules version 3, a ledger commits a block at least
every 2.5 s while such a timeout runs, and a gap of over 5 s does not count. The same timeout decides `issuer_unresponsive`.

**Cost.** About four empty blocks for each peer that goes down. A ledger whose blocks are all over 5 s apart finds no peer unresponsive, so orders wait there instead.

**Tests.** `TestOwnOutageDoesNotMakeDestinationUnresponsive`; `TestIdleSourceDetectsUnresponsiveDestination` guards the idle case.
