# Locks and freezes in the SDK and the commands

## A refusal for a missing signer

An owner who sells a pledged lot must get `locked` and the holder's address. The order that the terms require names the holder, so without that key it cannot even be submitted.

| Option | Result |
|---|---|
| Fail in the client | No ledger records the attempt, so `order status` does not know it. The gateway and trade files each need a second kind of outcome. |
| Name the signer whose key is available (`Options.CanSign`) | Chosen. The source certifies the refusal, and every interface treats it as any other. The client adds the holder's address from the input's state. |

A local refusal (`TermsError`) remains where nothing can be signed: for an order file, and for a profile that has no named key. A reassignment with missing operators'
keys is an error that points to `order create`, because that is the normal case and not an attempt to evade the terms.

## Many receipts

A freeze keeps the controller, so one command is one order per controller. Skipping the receipts that would be refused was rejected: a mistyped list would be
applied in part. The order that is expected to be refused goes first, and the others are then not sent.

10,000 indivisible lots on ten ledgers; 40 replicas and the client on 8 cores of a busy machine; two runs each.

| Step | 1 receipt | 10,000 receipts |
|---|---|---|
| SDK: search, `BuildLock`, `SubmitAll` | 12 and 13 ms | 117 and 272 ms |
| The same with 10,000 owners | 13 ms | 366 and 394 ms |
| `tessera lock` | 76 and 127 ms | 709 and 901 ms |
| `unlock`, `freeze`, `reassign` | 69 to 127 ms | 448 to 659 ms |
| `freeze --owner`, one run | | 543 ms |
| `lock` of spent receipts, one run | | 21,300 ms, then 190 ms |

The last row was the only large gap. The wallet fetched the last state of each spent receipt from an archive, one after another, to get a certified refusal.
It now does that for the first one only, and names the others. The command also syncs one proof per order and prints every receipt, which the SDK's row omits.

## Sales of locked lots

400,000 lots on four ledgers were each sold once to another ledger, at an offered 100,000 per second, with 16 replicas and the generator on 8 cores. The set-up either locked all lots to one holder
or transferred them in place, 100 per order. The variants alternated, and the machine was much busier during the last three pairs.

| Plain, per second | 53,155 | 57,697 | 53,054 | 47,697 | 47,823 | 22,184 | 25,649 | 27,961 |
|---|---|---|---|---|---|---|---|---|
| Locked | 44,627 | 36,769 | 38,274 | 41,507 | 35,057 | 18,751 | 21,660 | 23,346 |
| Ratio | 0.84 | 0.64 | 0.72 | 0.87 | 0.73 | 0.85 | 0.84 | 0.83 |

The median is 0.84, and one pair missed the target of two thirds. In the last three pairs the replicas used 23% to 32% more CPU time, set-up included. A profile of one replica had no single
cause; a locked state and its named signer make each message larger. `bench generate --locked` locks each lot again after each sale, so it has two orders per sale; it was not measured.
