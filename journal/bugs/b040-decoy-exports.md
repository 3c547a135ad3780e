# B40: eight decoys hid a double export

**Found by** an independent test of the cross-ledger protocol. Eight `Export`s of other variants before each real one left both copies clean.

**Cause.** A search kept an author's first eight matches. The review of the other limits found more of that kind:

| Limit | Now |
|---|---|
| 8 decisions per author | The two smallest per variant. An issuer searches for its parked step's variant; an author's own variant is never displaced. |
| 2,048 or 65,536 blocks per search | None for auditors, and for an issuer's later attempts |
| 64 moves per author | All, in pages. They are also checked for evidence. Past 64 MiB per author, an alarm. |
| 8 gaps per exporter, and only the first challenge | All gaps |
| 254 `Return`s per gap | Only those count whose `Export` is known |
| The latest 4 challenges | Submitted in order; one that waits is not replaced for 5 minutes |
| The first evidence on a subject | Evidence against each author |
| 64 queued conflicts, 3 attempts | 65,536 per author, repeated until every other ledger has answered |

By reading, one stalled replica could make each decoy conflict take 6 s. An investigation now ends once a quorum of every other
ledger has answered (`TestStalledReplicaDelaysNoInvestigation`).

**Cost.** An investigation reads all moves of a receipt, and pauses between pages for three times their duration. This was not measured at the peak.

**Not fixed.** Each decoy conflict delays that liar's real one by about a second, or up to 18 s while another ledger is silent (B93). 255 real refusals within one gap still leave one as an arrival.

**Tests.** `TestDecoysHideNoEvidence`, `TestDecisionsIncludeTheExportOfTheAuthorsOwnMetal`, `TestNothingHidesAVersionGap`, `TestLaterChallengesDisplaceNoWaitingOne`.
