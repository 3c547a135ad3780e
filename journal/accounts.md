# Accounts and signers that can fail

## The problem

One key controlled a receipt, so there was no four-eyes approval, and a lost key lost the metal until a reassignment. `Signer.Sign` had no error and no context,
so a hardware module could only block or panic. The command line and the gateway needed key files.

## The design

An account's key takes the place of a public key, so states, terms, indexes and `CheckAuthorization` are unchanged. Only the signature differs ([protocol](../docs/protocol.md#accounts)).
The options that were not chosen were judged on paper, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| The key | 28 bytes of hash and a fixed suffix. A member who chooses a key needs 2^112 steps for a collision. | A whole hash: half of those fail the clients' curve check, and a nested account cannot be recognized. A hash that is forced off the curve: a mistyped key would pass as an account. A prefix: indexes use the first bytes. |
| A single key that has the suffix, 1 in 2^32 | It still signs alone, since no ledger rule reads the suffix. | A rule on the suffix would strand its receipts. |
| What a member signs | The hash of the account's key and the ID | The ID itself: an approval would also spend the member's own inputs of that order, and a token of the account could extract it. |
| Surplus signatures | They do not decode, and all others must verify. | "At least M valid": followers check a third of a block's signatures each and assume the rest, so none could count. A source could also forward a surplus one that it had not checked. |
| Order and repetition of members | Strictly ascending, checked by the ledger. A bitmap names the signers, so none counts twice. | |
| Weak member keys, nested accounts | Clients refuse them when an account is created or imported. | A ledger's check costs a point decompression per member, and protects only the account from itself. |
| A cancellation by members who are elsewhere | Signatures in the order's file, on a cancellation that all derive from the order | A third file format, with its own signing screen |
| The failing signer | An optional interface. `Sign` keeps a failure for `Submit`. | Changing `Signer` or `Sign` breaks programs that follow the release's manual. |
| Remote keys of a profile | A command | PKCS #11 needs cgo. An HTTP protocol of our own needs an adapter too, and its own authentication. |

A request with an invalid member signature is dropped without a decision, so a damaged copy cannot refuse the real order. 512 accounts of 16 of 16 keys fit in a request of 1 MiB.
The same limit of 8,192 members binds a dishonest source's `Export`, and so an issuer's work for one message.

Two faults were found by reading the first version. An auditor could not list an account whose remote key was down, although it needs no signature. And each order
of an account read all key files again while the key directory was changing.

## Checks

`ledgersim` has four accounts as owners and holders, and seven forgeries: signatures on the bare ID or for another account, a stranger's definition, a lowered threshold, one member
twice, one invalid member, and a single signature. They reach honest sources, redemptions and cancellations, and issuers through dishonest sources. 10,000 seeds passed,
and 100 honest and 100 dishonest seeds of the simulator. Four planted faults each fail within the first 51 seeds.

One run of `promisecheck`, with 3 ledgers, random faults and a retirement, made 116 attempts below the threshold, and none was saved. It failed one of 29,656 checks of `interface`:
the exit code of `show --ledger` for a single key's receipt while two ledgers were paused.

Of 43 variants of an account file, 15 gave the same account. The other 28 are invalid JSON or change a value, and are rejected with the field or the syntax error.

## Cost for single keys

Instructions per transfer of `BenchmarkWorkload/standard`, from Cachegrind, as the difference between 21 rounds and 1. The project's own packages omit hashing. Each version ran once.

| | Own packages | Whole process |
|---|---|---|
| Before | 100,979 | 197,029 |
| With accounts | 101,229 (+0.25%) | 197,456 |
| And a direct decoding of a transfer's only signature | 99,541 (-1.4%) | 195,143 |

A single key's order has the same bytes as before.

## Time

Milliseconds for one transfer between two ledgers, with 8 replicas, the gateway and the client on 8 cores of a busy host: the median of three, and the slowest.
The requests were 0.7 s apart. At 60 ms apart, almost every row took about 300 ms, also for a single key; the likely cause is the pacing of blocks.

| Owner | Receipts | Request, bytes | Signing | SDK | Command | HTTP |
|---|---|---|---|---|---|---|
| One key | 1 | 200 | 0.07 | 28 (49) | 90 (100) | 25 (64) |
| 2 of 3 | 1 | 364 | 0.06 | 19 (35) | 72 (75) | 28 (44) |
| 16 of 16 | 1 | 1,678 | 0.12 | 12 (13) | 80 (83) | 29 (35) |
| One key | 500 | 57,587 | 0.10 | 48 (88) | 98 (113) | 41 (49) |
| 2 of 3 | 500 | 57,751 | 0.07 | 24 (37) | 106 (112) | 41 (51) |
| 16 of 16 | 500 | 59,065 | 0.14 | 24 (25) | 95 (124) | 44 (55) |
| 500 accounts, each 16 of 16 | 500 | 829,022 | 30 | 193 (248) | 426 (526) | 172 (309) |

An account signs once per order, so only the last row differs beyond the noise. Two changes were made for it. Signing the local members in one batch took its signing from 90 to 30 ms.
Checking members' keys only when an account is added took the reading of 500 definitions from 80 to 110 ms down to 40 to 60. The command's total fell only from 458 to 426 ms,
in runs with different pauses, and what remains of its gap to the SDK was not profiled.

With a shell script around `openssl` as one member, a trade file of 500 orders took 1,500 ms, and 356 ms with a local key. While that script hung under 200 requests, an order
of another key took 84 ms, against 81 to 83 before. `account migrate` of 1,099 receipts at two ledgers took 215 ms. Each of these ran once.
