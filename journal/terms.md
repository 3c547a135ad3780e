# Locks, freezes and indivisible lots

## The problem

One key controlled a receipt. A bank could take a pledge only as an outright transfer, a court order could not be obeyed, and a lost key lost the metal.
A rule at the controller alone would not do, because the trust model promises that a dishonest controller gets no theft confirmed.

## The design

Terms are part of the state, and each input names its rule and signers ([protocol](../docs/protocol.md#terms)). So a change is an ordinary transfer, and needs no new
message. The part of the check that depends only on the statement is evidence. The part that needs a clock or a manifest gives a `Decline`, since honest ledgers can disagree on it.

The first version of the table had three gaps, all found by reading it as an attacker:

| Gap | Rule |
|---|---|
| A split by issuer of a receipt with one issuer changes only its ID. A frozen owner, a seller of a locked lot or a stolen former key of the authority could repeat it, and make every order for that receipt fail. | It needs several issuers. |
| A freeze's `since` is its order's deadline, but issuers did not check that a deadline is in the future. A dishonest controller and the authority could backdate a freeze by the notice period. | An issuer declines a freeze whose deadline has passed. |
| Nothing ended the holder's control at the expiry. | The source and each issuer refuse a holder's sale after it. |

The last rule has a cost. While two clocks disagree on an expiry, neither party can sell. A tolerance of an hour at the issuer would avoid that, but would give a
dishonest controller and the holder that hour. An issuer cannot tell the two cases apart, so the rule has no tolerance.

Other choices:

- **A refusal's event has only the reason.** The input's digest fixes its terms, so a client names the missing signer itself. A key in `Decline`, `Return` and the decision records would have changed three formats.
- **A fast split by issuer with an unknown key parks on that key**, as if it were a missing digest. It reuses the waiters, the dispute and the retry of parked steps. A manifest update wakes it.
- **The holder has its own feed**, and not more events in its owner's feed. Anybody can lock a receipt to any key, and a program that credits the receipts in its feed would count those.
- **The listing by holder reads every locked record.** One bit of the 16-bit summary of each slot marks a lock. A second summary would cost 2 bytes for every receipt.
- **One idempotency key covers all orders of an HTTP request.** Order N is stored under the key and N. A retry reads them in sequence, and builds orders only for the receipts that none has.

## Checks

`soundness` has a second implementation of the table, which looks at what an item does and ignores the rule that it names. Ten planted bypasses each fail it in
`ledgersim`: nine within the first 150 seeds, and the issuer's acceptance of any split by issuer at the 1,172nd.

The first 20,000 seeds with terms had two kinds of failure. Neither let a receipt move without its signers.

- An issuer sent both `ConfirmExport` and `Decline` if a dishonest source's `Export` had an invalid input of another issuer. It now declines only for its own inputs.
- The checker expected no output from an order with an unauthorized input. But a dishonest destination or issuer can half-apply an order, so an honest issuer can register its own, authorized inputs. The checker now judges each input.

After these changes, 30,000 seeds of `ledgersim` and 600 of the simulator passed with terms.

A planted reclaim that dropped the lock passed the check in one script, because a lock and a restoration of the same input have the same ID and version. The check now compares the digest.

## Cost

Instructions per transfer of `BenchmarkWorkload/standard`, from Cachegrind, as the difference between 21 rounds and 1. The sum has the project's own packages
for preparation and execution, and the benchmark's use of them. It omits hashing and the runtime. Each version ran once.

| | Before | With terms |
|---|---|---|
| Instructions | 90,033 | 90,271 (+0.3%) |

A lock and a holder's sale run in the partitions exactly as often as other single transfers. In a compacted frame of 500 sales, the lock and the warrant
cost 92 bytes per sale until the scanner knew the new fields, and 1 byte afterwards.

## The HTTP API

Milliseconds on a devnet of 3 ledgers, with the gateway and the client on the same 8 cores of a busy host. Each range has three requests in one run.
Single requests had a pause of a second between them. Without it they took up to 400 ms, as a plain sale did; the likely cause is the pacing of blocks on a machine that is short of CPU.

| Request | 1 receipt | 10,000 receipts |
|---|---|---|
| `lock` | 31 to 39 | 604 to 899 |
| The same again, from the order store | 4 to 6 | 130 to 204 |
| `unlock` | 36 to 60 | 406 to 674 |
| `freeze` | 28 to 46 | 501 to 660 |
| `unfreeze` | 32 to 48 | 408 to 488 |
| `reassign` | 31 to 40 | 396 to 431 |
| Freeze by owner | 219 to 230 | 431 to 464 |
| Holdings by holder | 24 to 39 | 118 to 339 |
| A page of the holder's feed | 7 to 12 | 388 to 579 |
| Trade file of a holder's sales | 31 to 63 | 1,329 to 2,158 |
| Trade file of owners' sales | 30 to 35 | 1,367 to 1,620 |

In other runs the changes of 10,000 receipts took from 255 to 1,420 ms, with the host's load. A freeze by owner is a suspension, a listing, the freeze and another listing in sequence.

The largest part of the gateway's profile for these requests was the encoding of the response, on one thread. Encoding 1,024 receipts per thread takes 16 to 21 ms
instead of 46 to 51. That gain is below the noise of the whole request: four alternating runs did not show it.
