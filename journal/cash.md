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

The last case must still read all 500,000 receipts, which takes `holdings` 3.6 s. So can a selection that needs a few large receipts among them.

## Cost

Instructions per transfer of `BenchmarkWorkload/standard`, from Cachegrind, as the difference between 21 rounds and 1. The project's own packages omit hashing. Each version ran once.

| | Own packages | Whole process |
|---|---|---|
| Before | 92,974 | 192,574 |
| With kinds, none registered | 93,071 (+0.1%) | 190,260 |
| Three registered | 93,136 (+0.2%) | 186,125 |

## Checks

Four planted faults each fail `ledgersim`, and two fail `promisecheck`. 10,000 seeds of `ledgersim` and 60 of the simulator passed with cash.

The workload also merges cash with copper, and 3 of 4,000 seeds failed: the owners had signed that invalid merge, the destination was dishonest, and an honest issuer registered a part of it.
The first guess was that an issuer cannot prevent this, because it sees only its own inputs, and the workload was restricted to merges of one kind. That was wrong, and the restriction is gone.
`SetIssuers` ignored the error of the sum, and so declared the backing of the inputs before the first one of another kind. To their issuers, that was a valid merge. It now declares no share,
and every issuer declines. The defect concerned any two kinds, but no workload had had two. With the unchanged checks, 20,000 seeds pass, and the three are a regression test.
Signers who declare a false backing by other means can still have an issuer register its own true share, as before.

Of 64 variants of a deposit file and 67 of a trade file, none changed an amount silently. They showed that a misspelled `pay_kind` was reported as a missing unit, which now names the kind.
