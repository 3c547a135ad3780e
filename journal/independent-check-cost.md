# Independent check of the changes that cut the protocol's cost

A reviewer that wrote none of the code read the changes since `cc5b5a37` to the rules, channels, gossip, transport, pacing and leader monitors, and every changed test.
It found one wrong answer, which is older than those changes, and no lost data or framed ledger. The machine was overloaded by other work.

## Finds

| Find | Since | Result |
|---|---|---|
| An order file's header could omit an issuer of the counterparty's input. The signer's client accepted the file, and a dishonest destination's settlement of it. So the swap was `SAVED` without that issuer, and a retirement would have left it half-applied. The seed below led to it. | Earlier in rules version 4 | Fixed: the client compares the header with the inputs. `TestSwapWhoseHeaderOmitsAnIssuerIsRejected` |
| After one retransmission, a leader sent only to the peer's replica with its own index. A lying follower there forwarded only retransmissions, which renewed that route. With one dead replica at the sender, every message waited for the 1 s timeout, without end. | Retransmission to the own index | Fixed: a leader keeps its direct route too. `TestFollowerCannotCaptureTheRouteOfALeader` |
| Three slow or dishonest ledgers of 16 raised the retransmission timeout of an honest channel from 1.3 s to 3 s, and four to 6 s. | The common timeout | Known issue. A median would need five, but would react later to an overload. |
| A lying leader that slows its deliveries by an eighth of a second per second keeps them 9 s late, and reached 13 s. | Earlier; `cc5b5a37` reached 15 s | Known issue |
| If leading halves a replica's speed, the view changes at 4, 12, 20, 34, 48 and 62 s, and so on. The earlier monitor learned a tolerance. The new test of that case ends at 10 s. | The monitor of execution times | Fixed by its author: followers learn the cost of leading |

The checks had these faults:

| Fault | Change |
|---|---|
| No rule of `promisecheck` required `controller_unverified` any more, and a confirmed record could always have it. | A search needs the mark while the receipt's home is stopped. In the final phase, which now searches every live receipt, the mark needs an unavailable ledger. A planted bug checks the first rule. |
| A list exempted itself from the rule for merges and splits by saying `inexact`. | It must also be long, or have had its gateway restarted. |
| The rule `registration` did not know that a partly registered split by issuer is `SAVED`. It failed once by chance, and 21 times in a run with many such splits, whose holdings were right. | It accepts that case if no unregistered output is listed. |
| The rule `unverified` expected a search to name every stopped ledger, so runs of over ten ledgers failed. | It expects those of ten. |
| A lie's first order failed if another fault made the liar unresponsive, or made the load's client shed. The aborted schedule left replicas paused. | The lie has its own client and repeats that order. An aborted schedule ends its faults. |
| Seed 257400931 of `ledgersim` signs a merge that declares too few shares, and a dishonest destination has one issuer register it. That share and its new owner are as signed, but the checker knew only the true output. | It also knows the declared one, for each issuer whose share is true. |

The exit code 0 of `show --ledger` with unavailable ledgers agrees with the manual. The leader scenarios of the simulator pin the earlier interval of 50 ms; they also passed with 20 to 250 ms.

## Attacks that failed

These are arguments from the code, unless they name a test.

- **Two orders under one ID.** The ID covers the item count, each merge's input count, and every source and owner. So a proof cannot move an input or hide a source.
- **A basket without some items.** Each partial `Export` has item 0, whose source must send all items. A source that omits one of its own has too few states at the settlement.
- **Hidden inputs in an order file.** An omitted input has a zero digest, which no state matches. `TestOrderFileRejectsAnAbbreviatedMerge` is new.
- **Metal from a false declaration.** An issuer registers only if its own share is the sum of its inputs. A false share of another issuer is never confirmed or reclaimed.
- **A chosen collision of fingerprints.** A forker that knows one victim's salt needs 2^64 attempts, and the other victim then draws a new salt.
- **Blocking the poller.** `crypto/tls` writes from `Read` for alerts and key updates, but only into a buffer.
- **Deposing a leader by late partial prepares.** A follower that was 170 ms late in half, three quarters or all of the blocks caused no suspicion in the simulator. On a busy machine it raised the worst
  latency from 120 to 280 ms at an interval of 50 ms, and from 520 to 1,200 ms at 250 ms. `cc5b5a37` had 320 and 1,560 ms.

Not tried: reads that a client sends only to the leader count toward its execution time, so they might depose it. A flood of TLS key updates could hold the poller's lock, for which the event loop waits.

## Runs

| Check | Size | Result |
|---|---|---|
| `promisecheck` on 3 to 12 ledgers, with kills, pauses, partitions, lying replicas, a dishonest ledger and retirements. Orders now take up to eight inputs. | 7 runs, about 320,000 calls | Passed. Three more failed for the faults of the checks above, and passed with the same seeds after those fixes. |
| `tessera-chaos run`, 6 ledgers, 120 s of random faults; `steps`, kills during merges, swaps and refused baskets | 74,554 saved orders; 104 cases | Passed |
| Simulator | 6,770 new seeds | Passed |
| `ledgersim` | 60,000 new seeds | Passed, but for the seed above |

`tessera-chaos demo equivocation --ledgers 8 --descendants 100000` on 8 cores showed the taint after these times, in ms:

| Lie | Honest replicas | A lying replica in each ledger |
|---|---|---|
| `header-fork` | 582; 490 | 678; 555 |
| `fork` | 294 | 351 |
| `double-spend` of an intermediate ledger | 371 | 395 |

The worst second's p99 at a leader's failure, in ms, with 6 ledgers at 2,000/s on 8 cores. The versions alternated. The earlier one was also slower before the fault, at 260 to 740 ms against 120 to 170.

| Leader | `cc5b5a37` | Now |
|---|---|---|
| Killed | 315; 770; 397 | 207; 197; 291 |
| Paused | 1,638; 1,212; 582 | 520; 549; 483 |
| Cut off | 1,589; 737; 745 | 647; 598; 573 |

## Second reading

A reviewer other than their author read the four rules that this check has loosened: the partly registered split, the ten ledgers of a search, a merge's declared output, and the repeated set-up order of a lie.
Each now requires what the manual promises, and was accepted.

## On the last commit

These ran once each at `afc101a7`, on 32 cores.

- `promisecheck -ledgers 40 -seconds 60 -seed 31 -rate 200 -peak-rate 15000 -peak-receipts 1000000 -double-spend -retention-size 32MiB` recorded 52,625 calls, and found no violation.
- With 10 ledgers at 8,000/s, an issuer that half of the orders need was down for 60 s, so about 240,000 orders waited. The other sales had a p99 of 385 ms, and none failed.
