# Independent check of cash and statements

A model that wrote neither feature listed the promises of [cash](../docs/cash.md) and [statements](../docs/statements.md), read the selection, the gateway's binding of keys and the replay, and tried them on real processes.

## Finds

| Find | How it showed | Result |
|---|---|---|
| **A JSON request paid 100 times the amount.** A result has `"quantity": "100050"` for 1000.50 USD, and the manual said that JSON counts the smallest unit. A request with that value paid 100,050.00 USD. | By following the manual over HTTP | Fixed: JSON refuses an amount of only digits, as it does a mass without a unit. A correction of the manual alone would have left the overpayment. Commands and CSV files still accept `1000`, because people and spreadsheets write it. |
| **The outputs of a sale by quantity were ordered by the parties' keys.** `T#1` was the seller's cash for half of all pairs, and a later row pledged that to the buyer's bank. | A trade file | Fixed: sources are locked in the order of their keys, and listed in that of the payments. |
| **A payment could be made twice after a false refusal.** The client believed two replicas of an issuer. One that is behind calls a new input spent, and a liar can agree. It also needs a dishonest source. | By reading, and then with scripted replicas; not on real processes | Fixed: three replicas must agree. |
| **`--skip-usage-check` made cash from metal.** 1 kg that version 1 had issued as `USD` became 10000.00 USD. | A network of version 1, upgraded | Fixed for the ledgers that answer. Today's ledgers cannot issue that spelling and no fixture has it, so the test covers only the query. The command was checked once on that network. |
| A selection could spend a receipt that a later row named as `T#N`. | By reading | Fixed |
| A payment took cash of an issuer that was down, waited 16 s and was refused, although other cash covered it. | A killed ledger | Fixed for listings. The remembered change of such an issuer still costs one refusal. |
| `2027-03-31 23:59:59+02:00` and lower-case times were refused as not RFC 3339. | Ten spellings of a time | Fixed |
| No selection takes metal that version 1 issued as `Copper/a` or `GOLD`, and the error says that 0 mg is available. | The upgraded network | Open, with an expected failure and a line in the [upgrade guide](../docs/upgrading.md#known-issues-of-old-data) |

## What held

- The commands, flags and JSON fields of both features exist as specified.
- Of 28 spellings of an amount, none changed it silently on the command line.
- 26 moments were recorded between payments, splits and sales of locked cash, a freeze, a reassignment to an account, a redemption, an expired lock and `fast` orders. Later statements of six owners and three holders
  equaled the live holdings of each moment. Their sums equaled `stock`, also in its locked and frozen parts.
- Statements of the upgraded network were right before and after a redemption under version 1.
- After the retirement of a cash issuer, its cash was `unverified:USD` and never selected. Another issuer's pledged cash was reclaimed with its lock.
- Tokens that lacked the payer's key, the holder's, an account's threshold or the operator's could not pay, issue or read another owner's statement.
- The browser tests of cash and statements pass. The console was not tried beyond them.

## promisecheck

It now also pays through both gateways, with one or two legs. Three requests with one key race, some with a timeout of 20 ms, and one gateway is killed every few seconds.
All answers for a key must name one order, and each owner's final balance must follow from the saved ones. A planted retry that ignores an order's successor fails it.

| Seed | Flags | Recorded calls | Result |
|---|---|---|---|
| 9101 | Before the extension: `-double-spend`, `-archive-url`, `-retention-size 1MiB` | 16,228 | Passed |
| 9102 | `-ledgers 3 -retirement=false` | 5,329 | Passed. Its first run failed because the new calls' outputs reached the rules for metal. |
| 9103 | `-double-spend -require-confirmed=false` | 16,105 | Passed |
| 9104 | `-rate 600 -retention-size 1MiB` | 55,540 | Failed in the checker; see below. |
| 9104 | The same, with payments repeated | 76,747 | Failed in the checker; see below. |
| 9104 | The same, with the final workload | 72,239 | Passed |

With pruning, the cash workload asked for undecided payments only at the end, and got the documented answer that they were pruned. Ten outcomes stayed unknown, and a subset of those explained all three balances to the cent.
In the second run one stayed unknown, and the balances differed by exactly its amount: its first call had lacked the funds, and a retry's gateway was killed after it had sent the order.
The workload now repeats each payment after its retries, until it is decided. As for other orders, the checker accepts a final pruned answer only if an earlier call has the outcome, and only with a retention size.

Not tried: a dishonest ledger that forges cash on real processes, cash on a network of version 2 or 3, and an S3 server instead of a directory.
