# Cash, selection by quantity, and delivery against payment

## The problem

Cents could be issued as milligrams, and then settled atomically against metal. But $246,250 showed as 24.625 kg, any ledger could issue "dollars", and those merged with a bank's.
A caller also had to choose receipt IDs, so a prompt date needed its own program.

## Where the unit lives

| Option | Result |
|---|---|
| In the state | Self-describing offline, but it changes the state's encoding, and the manifest must still say who may issue it. |
| In the manifest, by name | Registering `usd` would reinterpret every receipt that was issued as that metal. A ledger cannot reject such a manifest, or one issuance would block all later revocations. |
| In the manifest, under a code in capitals (chosen) | Clients have issued commodities in lower case since `b097`, so the two namespaces are disjoint. |

Only the last was built. Two gaps remain. Metal that the first release issued as `GOLD` would change its unit, so `kind register` asks every ledger first, and `--skip-usage-check` skips that.
And an offline signer with an old manifest cannot know the unit, so the screen says `UNKNOWN UNIT`.

The design had only the destination refuse a merge of two issuers. A dishonest or outdated destination would then get one confirmed. An issuer always knows its own kind, so it declines too.
As a result, honest ledgers refuse such a merge with `issuer_declined`, before the destination evaluates it. Users see `mixed_issuers` from the client's check.

## Selection

- Whole lots are a subset-sum problem. A depth-first search over the distinct sizes, bounded by the best sum so far and by 2^21 steps, agrees with an exhaustive search on 20,000 small cases. It finds 500 t among 2,000 lots of 24.5 to 25.5 t.
- One client reserves what it selects, and lets one selection per owner and kind list at a time. 40 concurrent HTTP payments from one receipt all settled, in 1.2 s. 12 concurrent commands did too, in 0.8 s, by selecting again after a refusal.
- More than 1,024 inputs is an error, with `merge --kind` as the remedy. Merging automatically would bind several orders to one idempotency key, and drop warrants unasked.
- A trade file orders selections by owner, with edges that do not skip. One buyer's payments are serial anyway, because each needs the last one's change. The example's 500 sales of 20 lots to 5 buyers took about 20 s. A file of 3,000 deposits and 3,000 payments of different owners took 3.3 s.

## Times

Milliseconds for a payment of 12.34 USD, on 3 ledgers. Replicas and client shared 8 cores at the lowest priority on a busy host, so differences below a factor of 2 are noise. Each range has five calls, after the first listing.

| The payer has | SDK: select | SDK: settle | HTTP `transfer` | HTTP `orders/create` | CLI `transfer` | CLI `order create` |
|---|---|---|---|---|---|---|
| 10 cash receipts | 11-34 | 33-51 | 39-94 | 19-51 | 61-102 | 52-81 |
| 500,000 cash receipts | 32-46 | 54-75 | 39-66 | 23-49 | 85-152 | 184-213 |
| 500,000 lots and 1 cash receipt, before | 235-351 | 254-389 | 151-204 | 144-176 | 146-210 | 185-222 |
| The same, after | 15-22 | 74-80 | 22-38 | 10-16 | 60-86 | 56-70 |

An issuance over HTTP took 5 to 19 ms for every owner.

| Gap | Fix | Before | After |
|---|---|---|---|
| A replica decoded all of an owner's metal to find its cash | One bit of each slot's summary marks a code. The owner's part has 13 bits instead of 14. | See above | |
| A ledger that is down delayed every selection | The first listing fails fast. Only a selection that the others cannot cover waits. | 10 s | 0.23 s; 3.6 s until a client knows that a silent ledger is down |
| A selection that fails sorted the whole list again after each part | It keeps only the 1,024 largest divisible receipts. | 4.5-4.9 s | 3.0-3.1 s |

The last case still read all 500,000 receipts, which takes `holdings` 3.6 s.

## An owner of 2 million receipts

Seconds and peak memory of one `transfer` command, with 12 replicas on the same 8 cores. Each earlier version ran once, and the last three times.

| Selection | At first | Bounded pool, and a minimum for divisible receipts | Also without lots of a size that the pool has 1,024 of |
|---|---|---|---|
| 15 of the 20 large receipts among small cash | 7.4 s, 780 MB | 1.2 s, 69 MB | 1.1-1.3 s |
| More cash than 1,024 receipts hold | 11.3 s, 1,207 MB | 1.2 s, 69 MB | 1.1-1.2 s |
| 510 t from lots of 25 t, which is impossible | 44.2 s, 2,117 MB | 26.2 s, 81 MB | 1.1-1.5 s, 69 MB |

The pool had pointed into each part, and so kept all of them in memory. Both filters run at the replicas and lose no solution. Lots that all differ in weight have no such filter, so an impossible quantity
still reads them all. The pool then keeps a sample of 8,192, and the error says that the search was bounded. A gateway reserves the peak of the pool and one part, at most about 26 MiB.

The worst remaining gap was a trade file of one payer, whose rows are serial and each listed all ledgers. A client now first reads the payer's last change. Seconds for 40 payments of 0.10 USD, alternating two gateways:

| The payer has | Listing | Change first |
|---|---|---|
| 10 receipts | 1.71; 1.77; 2.46 | 0.80; 0.79; 0.78 |
| 2 million | 3.56; 3.50; 3.40 | 0.77; 0.78; 0.80 |

It gains nothing if the change is too small: 50 payments of 12.34 USD from receipts of 1 to 100 USD took 5.0 s before and 5.4 s afterwards, because each takes the smallest receipt that covers it.
One payer still gets at most 50 payments per second. More would need several receipts in flight, and a file promises that a row sees the earlier ones' results.

## Selecting again

The command first selected again after any `input_not_active` or `input_mismatch`. But `REFUSED` is the word of the source or the destination, so a dishonest one could have refused each of 64 attempts and settled them all.
The client now asks the issuers of the selected receipts. One must no longer have an input, and none may have reserved or registered the order. This does not cover a receipt whose own registration a dishonest
ledger is withholding, or a destination that [half-applies](../docs/trust-model.md#what-a-dishonest-ledger-can-still-do) an order of several issuers.

| Under an idempotency key | Result |
|---|---|
| Any retry selects again | A client that was told `PENDING`, saw the refusal and paid under a new key, pays twice if the old key is replayed. |
| Only the first call does | The same, if a retry overtakes that call. |
| The first call and the retries race for one record per order: a successor or an end marker (chosen) | All report the same last order. A retry of a refused or pending selection costs one write. |

## Forged cash

A forgery that names a permitted issuer was summed as USD, with flags on its row. Options were a further field in the total, which a program can overlook, or a kind of its own. Holdings, exposure and `show` use `unverified:USD`.
Events and outcomes do not, because a consumer of the feed would book an honest `fast` payment under that kind for good.

## Cost

Instructions per transfer of `BenchmarkWorkload/standard`, from Cachegrind, as the difference between 21 rounds and 1. The project's own packages omit hashing. Each version ran once.

| | Own packages | Whole process |
|---|---|---|
| Before | 92,974 | 192,574 |
| With kinds, none registered | 93,071 (+0.1%) | 190,260 |
| Three registered | 93,136 (+0.2%) | 186,125 |

A second measurement, with `GOGC=off` and one thread, also has the last commit before locks and freezes. The commits between it and cash include speed work; [terms alone](terms.md#cost) cost 0.3%.

| | Own packages | Whole process |
|---|---|---|
| Before terms, `82f30001` | 96,077 | 191,583 |
| Before cash, `c2ea3af0` | 92,997 | 185,170 |
| With cash and statements, `c087c29f` | 93,112 (-3.1%, +0.1%) | 185,584 (-3.1%, +0.2%) |

Transfers per second of `bench generate --ledgers 4 --receipts 400000 --rate 40000 --seconds 6`, with 16 replicas and the generator on 8 cores. The variants alternated, and no operation failed.

| Trace | Runs | Ratio to the standard workload |
|---|---|---|
| Standard | 21,497; 22,395; 27,998 | |
| `--locked --hot-percent 100`, without the timed locks and a lot's later sales | 22,831; 24,682; 26,130 | 1.06; 1.10; 0.93 |
| The same without any lock | 23,907; 28,909; 29,013 | 1.11; 1.29; 1.04 |
| `--locked`, which has a new lock after each sale | 11,334; 13,713; 13,298 | 0.53; 0.61; 0.47 |

The two middle traces have 178,000 sales and as many reads and merges as the standard one. They offer only 30,000 per second on average, which may have limited the third.
So sales of locked lots meet the target of two thirds, and a sale together with a lock order of its own does not.

## Checks

Four planted faults each fail `ledgersim`, and two fail `promisecheck`. 10,000 seeds of `ledgersim` and 60 of the simulator passed with cash.

The workload also merges cash with copper, and 3 of 4,000 seeds failed: the owners had signed that invalid merge, the destination was dishonest, and an honest issuer registered a part of it.
The first guess was that an issuer cannot prevent this, because it sees only its own inputs, and the workload was restricted to merges of one kind. That was wrong, and the restriction is gone.
`SetIssuers` ignored the error of the sum, and so declared the backing of the inputs before the first one of another kind. To their issuers, that was a valid merge. It now declares no share,
and every issuer declines. The defect concerned any two kinds, but no workload had had two. With the unchanged checks, 20,000 seeds pass, and the three are a regression test.
Signers who declare a false backing by other means can still have an issuer register its own true share, as before.

Of 64 variants of a deposit file and 67 of a trade file, none changed an amount silently. They showed that a misspelled `pay_kind` was reported as a missing unit, which now names the kind.
Of 20 further spellings of an amount, an import refused those with the currency code, which it now accepts. `$`, exponents and full-width digits are refused with the cell and the cause.
