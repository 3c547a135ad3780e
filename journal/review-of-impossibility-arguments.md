# Review of the arguments that no fix is possible

A reviewer who wrote none of them tried to refute each argument in this directory, by reading. Each bug's own file says what became of the fix proposed here. The P numbers are the promises
at release `9fe2ba7`.

## Refuted, worst first
**B84, destination on an earlier release (lost data).** "It has no query for its channels" is true, but the client need not ask the destination. `api.QueryRegistration` is open to
every role, and exists in b3ceb6e and 9fe2ba7. client/sale_delivery.go `removeInformedIssuers` gives up at `isEarlierRelease` and reports SAVED.
Fix: in that case poll each awaited issuer for the digest of an output with its metal (`QueryMatching`, as `isRegistered` in find_verify.go does). An output that the buyer has already
spent has left the registry, so also accept a read of the destination that shows that ID confirmed at that version or later, or a registered successor. Else PENDING. Cost: P19 for fast orders there, unless
the sources' MOVED tombstones are accepted, as their records are now. Old *clients* cannot be fixed. The unconfirmed input through the retired ledger is a trade-off with P19, not an impossibility: the same poll closes it.

**B98, settled and returned (wrong answer), the buyer's half.** The argument considers only the source's messages. The buyer has one that differs: the honest issuer's registry, which
accepts only the first of Settle and Return. Today `selectUninformed` believes the destination's own AcknowledgedHeights and SentCounts, so a dishonest one gets SAVED reported while the issuer has registered
the Return; its retirement then gives the metal to the seller. Fix: the same poll, for every sale (or an issuer query "order applied as Settle", which also covers spent outputs). The source's half stands, and so does the omitted colluder.

**B10, `--force` (lost data).** Rules version 2 deletes the state at the seal, but the command decides when a source gets the seal (ledgers forward a retirement only to the retired ledger: detection/retirement.go).
`--force` joins two things: skipping the drain (needed against the dishonest retired ledger) and skipping `checkExportsAreKept` (which concerns a remaining ledger).
Fix: with `--force`, do not seal a rules-2 source whose open exports were not all copied; exit 1 with "upgrade or retire that ledger". P54 already needs every remaining ledger to cooperate. Cost: availability only. This is now [built](bugs/b010-seal-keeps-exports.md).

**B93, fork without overlapping headers.** The runs are equal only while nobody asks. The message that differs is the answer to "link header h1 to header h2": an honest ledger has one, a forked one has none.
Fix: a challenge for the links, with a dispute on no answer as for version gaps. For pruned ledgers put a Merkle accumulator of earlier headers in the header, and keep its nodes (consistency proofs, as in Certificate Transparency).
It gives a dispute, not evidence, and is a format change. The silent liar stands.

**B89, first block committed by 9fe2ba7.** No rule can change one ledger and keep the other, but one can change both: turn require_confirmed on for every ledger with policy version 0 that upgrades from rules 2.
It overrides a creation flag once, in the safe direction, and `policy set` reverts it. Cost: availability. The lying first leader needs a separate check.

**B108, one ledger with clocks ahead.** The objection (a confirmation after every long outage and upgrade) does not apply to the first start, which is the case of the expected failure.
Fix: `--new-ledger` needs `confirm-clock` in a network of one ledger too; later starts stay as they are.

**B108, late liar.** It rejects "all four replicas before block 1" because one silent liar could stop a new ledger. B86 has since accepted exactly that cost for `--new-ledger` (NeedsAllPeers, join.go:59).
Fix: for such directories, vote for block 1 only once all four have joined; test with TestFalseJoinRecords, since a join can itself be a lie. That two faults can halt a ledger at other times stands.

## Refuted in part
**B100.** It stands for a thief who acts before any cut-off. It does not for a later theft (a discarded disk): the verifier's input that differs is the authority's manifest, and the authority can already condemn any ledger (P56).
Fix: after a key change the authority closes the epoch with a Merkle root over that epoch's headers which the ledger or any other ledger holds, forks included. Evidence, relays and proofs under a closed epoch need a path to it.
A liar gains nothing, because the closing waits for every ledger and later deliveries are rejected. Cost: a format change, a path for old proof files, and keys stay dangerous until the closing. That was too large a change.

**B27.** It stands for the retired ledger's own metal, given P7. A same-owner order of another issuer's metal does depend on that issuer (it is in the label), so P7 does not forbid PENDING when no ledger answers.
Fix: in `finishAfterRetirementCheck`, return Pending if `waitForReport` fails and an output has a foreign issuer. Cost: P19. Low value: the owner keeps the metal.

**B95.** Its example fails: an issued ID is a hash of the issuer's signed request (message/warrant.go:82), so a liar cannot show the preimage of another's ID; a search could demand it.
The conclusion stands with another example: a former holder that shows its stale copy while the issuer and the holder are down.

**B90.** It stands with a colluder. For a lone liar it depends on honest ledgers that prune, but the default keeps everything. Fix: certify the retention setting in the policy, and accept "pruned" only from a ledger that had declared
it before its first export. A liar can declare it, but buyers can then see that. Unreadable or not yet copied history needs a dispute that clears with a late answer, which is the objection to weigh.

## Stand
- **B86**, given P7 and P23 as written. The failed attempt tried only "wait for all ledgers". Intersecting quorums (SAVED needs the header at k other ledgers; a restart needs all but k-1) would cover reverts with honest witnesses, also for "P is only a client", but weaken P7.
- **B85** (as narrowed; serving certified events is possible, as it says), **B92**, **B91**, **B49**, **B105** (released binary).
- Not arguments of impossibility, only untried work: B97 kinds, B108 slow links, B84 "Open", B93 floods.

## Leads

The review also listed nine suspected bugs. Eight were real, and have their own entries. The other was that a replica's own stall adds 1.9 s to the bound on
censorship; `TestLeaderOfAnyPaceDelaysAnInputByAtMostElevenSeconds` shows that it does not.

## Second review

A model that wrote neither argument checked two later ones, by reading unless a test is named. None of the fixes below was built for this review.

### B5, a truncated log of `9fe2ba7`: refuted in part

The argument stands for every check of the directory. That release syncs nothing but the log before it acknowledges a write. File times and preallocated blocks
do not survive a copy, so they are no evidence. The lost key itself cannot be recovered, because no order contains it.

But the two runs differ at the ledgers. The gateway sends an order only after the sync. After a power loss the torn record's order was never sent, and after a truncation it can be saved.

**Fix.** At the first start on a log without the trailer of a clean shutdown, read the feeds of the profile's keys from the last intact record on. Treat the store as damaged if
they have an order that one of those keys signed, and that neither the store nor `proofs/` has. Until all ledgers have answered and the longest lifetime has passed, refuse unknown keys.
**Cost.** Up to an hour without new keys after such an upgrade, and a false refusal if an SDK program shares a key. That is availability, so it does not make a fix impossible.

That check misses a pruned feed, and a truncation that `9fe2ba7` has itself reopened.

### A fast sale whose two ends are retired: refuted in part

The argument stands if all disks of both ledgers are destroyed, and if a `fast` sale must be `SAVED` while its issuer is down. Sending the proof to a third ledger without waiting only shortens
the window. The holder's proof does keep the sale (`TestClaimKeepsAFastSaleBetweenTwoRetiredLedgers`, run). Neither condition is necessary:

- **Retired is not destroyed.** The command searches only the remaining archives. One surviving replica or backup of the destination has the source's certified `Export` and its own certified
  settlement, which verify without trusting it. The command could turn those into claims. That does not help against a destination that withholds them.
- **The issuer is in the label.** So reporting `PENDING` until it has the sale delays no receipt that is independent of it, and closes the case. Sales inside a ledger already do that.
  The price is the manual's promise that a fast destination saves while the issuer is down. The loss is thus a choice between two promises, not an impossibility.
