# The upgrade to rules version 4 is a cutover

## Problem

Release `877c948` ran beside `b3ceb6e` and `9fe2ba7`, one replica at a time. That cost 85 version conditions in 43 files of `ledger`, announcements between
replicas and between ledgers, a second snapshot writer, fallbacks in the client, and about a third of the known issues together with the client's polls.
Version 4 changes the commit protocol itself, so each of its rules would have needed a variant for an old peer.

## Options

| Option | Result |
|---|---|
| Keep rolling upgrades | Rejected. An old issuer cannot reserve and an old destination cannot wait for `Registered`, so both protocols would stay live for good. |
| Export the state with the old binary and import it | Rejected. Backups and archives hold old blocks, which must replay, and a killed ledger has a locked block that must commit. |
| Freeze the old rules, and hand over in one block | Chosen. |

## Decisions

**One frozen package.** `legacy` is a copy of `ledger`. It first had private copies of `message`, `challenge` and `indexkey` too, so that the rewrite could not break it.
Those 1,700 lines were deleted once the new formats were known, because archives need the live decoders to read the old ones anyway. It keeps its own
`transition`, which holds rules, and the old payloads of retirements. Its decoder rejects what version 4 has added: message kinds, reasons, a header with issuers
and a state with terms, also inside evidence. That matters because a dishonest ledger can send the new formats to one that has not upgraded, whose log must replay later.

**No summaries or prefetches.** The copy decodes every message. The release's tests had required equal results with and without summaries.
With the reads and the verification of requests, this removed about a fifth of the copy. My first attempt broke baskets: `sendSettle` decoded an order without
its input digests and relied on a later call to hash them. The recordings caught it.

**More recordings.** All ledger tests of `877c948` were recorded with its code: 496,229 blocks of 4,984 ledgers, including 72,095 blocks with mutated messages.
The trimmed copy reproduced all of them, except one test that sets block heights by hand, which a recording lacks. A greedy selection by covered
statements per byte, with two new tests for challenges and for the new formats, is `release-5-extended` (270 KB). Coverage of the trimmed package rose from 91% to 96%.

**Shared tables.** Both rule sets declare tables in one store, and an equal declaration returns the same table. Copying the state would have
rewritten every tombstone in one block. A table's spill limit and the snapshot schedule are part of the frozen behavior, since they change the order of scans.

**The upgrade block has no inputs,** and followers accept no other new block before it. The old rules would drop an upgraded ledger's `Export` as malformed
and leave its input `OUTGOING`. Consensus does not check a locked block, so an old one still commits, and no verification under the old rules is needed.

**The destination refuses what is undecided.** Settling those orders would have needed the old wait for `Confirm` in the live rules. The orders of a stopped
ledger are near their deadlines anyway.

**The issuer is not migrated in bulk.** Before version 3 a registry entry is a bare digest, whose receipt ID only the holder knows, and the holder may upgrade
days later. So the live issuer needs the digests in any case, and applies old statements to them.

**Versions in the handshake.** Replicas negotiate `tessera/2`, and the gRPC service is `tessera.v2.Replica`. A version in the stream's metadata was rejected:
an old replica would ignore it, and execute the first requests before the client saw its answer.

**Announcements of supported rules are deleted.** Replicas that can connect all have version 4. `Payload.RulesVersion` remains for later releases.

**A new frame codec.** Archive frames derive order IDs from encoded headers. An old frame can hold a malformed header with the new flag, whose ID it derived
the old way, so the codec number selects the derivation.
On 4 ledgers at 2,000 transfers per second, one replica of each ledger archives 368 bytes per order, against 335 for `877c948`. The difference is
the hash in `Registered`. Without the new header's layout in the scanner it was 726.

## What the tests found

`TestHandoverInRandomSchedules` runs four ledgers of mixed earlier rules, and upgrades them at random steps with orders open in every phase. Orders and
quantities were right in the first 4,000 schedules. Its check of the registries then failed in 23 of 200, for three reasons:

| Fault | Fix |
|---|---|
| States that version 3 kept as preimages became entries only at a seal, so a retirement's estimate missed them. | The cleanup after the upgrade converts them, spilled ones too. |
| A holder's report overtook a step that was parked without a preimage, so the issuer never learned that state. | The issuer keeps a reported state that a parked step produces. |
| The same had already happened under version 3, whose holders report only once. | The upgrade block resets the holder's cursor, and an issuer with such digests asks again. |

After these fixes 5,000 schedules pass.

`scripts/test_upgrade.sh` passes for all three releases, with one ledger upgraded two minutes after the others. `tessera check` found no violation.

| Release | Open at the kill | `SAVED` | `REFUSED` |
|---|---|---|---|
| `b3ceb6e` | 3,320 | 0 | 3,320 |
| `9fe2ba7` | 3,286 | 0 | 3,286 |
| `877c948` | 3,083 | 90 | 2,993 |

So the script tests an open order that ends `SAVED` only for `877c948`. It does not test a gateway order that is open at the kill.
