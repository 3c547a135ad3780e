# Roofline of one cross-ledger transfer

Written before the first line of the replica, from the prototype's unit costs. Except in the last section, every number is an estimate;
[speed.md](speed.md) compares them with measurements.

## Problem

100,000 transfers/s on 32 cores leaves 320 µs of CPU per transfer, for 12 replicas (source, destination, issuer), the client,
half a read and the auditors. 30,000/s at p99 <= 250 ms leaves about 100 ms for each of the two blocks on a transfer's path.

## Per transfer

| Cost | Count | Unit | Total |
|---|---|---|---|
| Owner signature, client | 1 | 15 µs | 15 µs |
| Owner signature checks (4 source, 4 issuer) | 8 | 4.5 µs with IFMA; 12-21 µs with the library | 36 µs; 96-168 µs |
| SHA-256 calls (order ID, state, transit, Merkle leaves and nodes) | about 30 x 4 | 0.13 µs | 16 µs |
| SHA-256 of payloads, messages, events and writes | about 4 KB x 4 | 0.5 ns/byte | 8 µs |
| Table operations, each about two cache misses | 25 x 4 | 0.3 µs | 30 µs |
| Decoding and encoding | about 12 x 4 | 0.2 µs | 10 µs |
| Log: checksum, copy, write | 1.2 KB x 4 | 1 ns/byte | 5 µs |
| Wire: client, channels, 3 proposals; TLS and loopback at both ends | about 6 KB | 1.5 ns/byte | 9 µs |
| Half a read at 3 replicas, outcome proof, load generator | | | 12 µs |
| **Sum** | | | **about 140 µs** with IFMA |

At 100,000/s that is 14 cores, 480 MB/s of log and 600 MB/s on the wire. A transfer needs no system call of its own.

## Per block

| Cost | Count | Unit | Total |
|---|---|---|---|
| Consensus frames (proposal, prepare, lock, vote, certificate), each a write, a wake-up and a read | 15 | 40 µs | 0.6 ms |
| Signatures made; checked | 8; about 18 | 15 µs; 15 µs | 0.4 ms |
| Write and sync | 4 | 150 µs of CPU | 0.6 ms |
| Channel deliveries, each a frame and 12 signature checks | up to 39 | 40 + 54 µs | 3.7 ms |
| **Sum** | | | **up to 5.3 ms**, about 170 system calls |

40 ledgers at 20 blocks/s spend up to 4.2 cores before any transfer, so the block interval has to grow when the machine is
short of CPU. The floor at 100,000/s is therefore about 14 + 2 cores, or 160 µs per transfer.

## The busiest ledger

Zipf(1.1) gives the first of 40 ledgers 27% of each role. At 100,000/s each of its replicas handles about 150,000 steps/s
(order, `Settle` at the source, `Export`, `Confirm`, two registry steps) and 50,000 signatures/s. One block is in flight, so
the steps are serial: above about 4 µs each, this one thread is the limit, whatever the core count. Decoding, hashing and
signature checks must stay out of that thread.

## Memory and disk

20 million receipts x 4 replicas x about 170 bytes (record, registry entry, warrant) is 13.6 GB before indexes, and as much
again on disk for one snapshot each. Decisions live for the 30 s deadline: 30,000/s x 30 s x 2 roles x 4 replicas x 60 bytes
is 0.4 GB. Two minutes at 30,000/s write 17 GB of log.

## Under `require_confirmed`

Redone when that policy became the default, from measured unit costs. A transfer has three blocks on its path and 4.2 messages, of which
2.3 are urgent. The issuer is a third ledger in half of all transfers. This is the work that grows with the transfer count, on four replicas:

| Cost | `b3ceb6e`, measured | Floor of this protocol, estimated |
|---|---|---|
| Execution | 52 µs: 44 table operations, and the Export decoded and planned twice | 24 µs: 11 writes and 5 reads at 0.15 µs, and 3.5 µs of record, label, message and event codecs |
| Decoding and hashing | 27 µs | 20 µs: 13 hashes for order IDs and digests, and each logged byte twice |
| Owner signatures | 27 µs: 4 checks at the source and 2 at the issuer | 19 µs: 3 and 1.5 |
| Merges and splits, per transfer | 20 µs | 12 µs |
| Requests, messages and events, once | 994 bytes | 770 bytes: no signature in the destination's `Export` and no `Endorsed` event |

The 11 writes are the receipt twice, its tombstone and a decision with its deletion at the source; the receipt and a decision with its deletion
at the destination; and about three at the issuer. The busiest of 40 ledgers executes a fifth of the network's work, so its floor is 1.2 µs per
transfer. At 300,000 transfers/s that is 36% of one core, and the 2.9 µs of `b3ceb6e` are 87%.

Routing through the issuer would remove one message in half of the transfers, and no block. [confirmed-path.md](confirmed-path.md) has what
was built and how near it came.
