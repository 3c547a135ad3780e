# Roofline of one cross-ledger transfer

Written before the first line of the replica, from the prototype's unit costs. Every number on this page is an estimate;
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
