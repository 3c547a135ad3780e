# Keeping a client's view of the network current

## Problem

A trial with separate participant and operator profiles found that a client kept what it knew at its start. `holdings` omitted an
admitted ledger with exit code 0, and `status` dialed replicas that had moved. A gateway ignored a renewed certificate, and answered
503 for 953 s when its connections dropped all packets. An order to a ledger that had been down for 30 s locked its receipt.
A devnet hides most of this, because its one profile is also the authority's.

Only the chosen designs were built. The others were rejected by reasoning, and have no measurements.

## Manifest

The SDK already learned manifests in its first query on each stream. It chose the ledgers to ask before that answer arrived, and never asked again.

| Option | Verdict |
|---|---|
| Poll only | Answers are wrong for up to one interval after an admission. |
| Replicas push the manifest | No extra round trip, but replicas of the previous release do not push. |
| Ask before every gateway request | 160 queries per order on 40 ledgers. |
| Ask before each answer that claims to cover all ledgers, and poll every 2 s | Chosen. These calls query all ledgers anyway. |

A refresh costs one round trip, or 300 ms more while a ledger is silent. Most commands make one at their start, and listings make a second.

Saving every learned manifest would be wrong for the authority. Its restored, older file can hold an unpublished revocation. A `status`
would replace that file, and `manifest publish` would then report success. That profile is therefore never written.

## Orders to a ledger that is down

Connection errors are not enough: a paused ledger refuses no connection, two live replicas answer but cannot commit, and a new process
has no errors yet. The client needs a positive report instead, "ready" from f+1 replicas, and caches it in one atomic flag per ledger.

The gateway checks before it binds an idempotency key. Otherwise the key would hold an order that expires unsent, and a retry would be `REFUSED`.

The load generator opts out. Its trace fixes each receipt's next destination, so a lock costs it nothing, and the fault runs must keep
exporting to ledgers that are down.

`go test ./client -bench BenchmarkSubmit -benchtime 300000x`, alternately on a loaded 8-core machine: 17.0, 8.3 and 6.4 µs per order
before, and 13.0, 5.9 and 5.1 µs after, with 17 allocations in both. The differences are noise.

## Keepalive

gRPC's keepalive cannot ping before 10 s of silence. With a 3 s timeout, a read through a proxy that drops all bytes recovered after
13.05 s. A heartbeat of our own could be faster, but would need its own rules for overloaded replicas. gRPC allows 20 s for a handshake
by default, which would miss a 15 s target for connections opened during the fault, so that limit is 8 s.
