# Many small clients

## Problem

100 processes that share 2,000 transfers/s should have at most 1.5 times the p99 of one. Each such client has 20 orders a second and 40 connections, so nothing batches, and
whatever it does per ledger or per connection counts as much as its orders.

`bench run --clients N` measures that. A barrier starts the processes together, and they set up four per CPU at a time, so that their handshakes do not time out.
Its split uses another hash than `bench split`, because a part of a part would otherwise leave half of the clients without a trace.

## Changes

| Per client | Before | Now |
|---|---|---|
| [Polls](receipt-homes.md#polls) | Eight queries per ledger in 2 s | Four in 2 s while idle. A recent certified block replaces the status query. |
| The check for a stalled connection | A goroutine, a wake-up and a system call per connection, twice a second | Two wake-ups a second for all, and a system call only after a write |
| The timer of a ledger with open orders | Every 20 to 100 ms, at its own times | Every 100 ms, together with all others |
| The timeout of a watch at a rarely used ledger | 300 ms, after which it went to all four replicas | Three times the latency of the client's other orders |
| gRPC's read buffer, at both ends | 32 KiB per connection | None, since TLS has one |

On 8 cores of a busy host, with 10 ledgers and 100 clients, one run each. The last four rows were not measured apart.

| | Clients' cores | Replicas' cores | Replicas' memory, MiB |
|---|---|---|---|
| Before | 2.55 | 1.94 | 1,899 |
| Polls follow the calls | 2.70; 2.60 | 1.91; 1.95 | 1,859; 1,809 |
| All changes | 2.23 | 1.93 | 1,565 |

We had expected the polls to be the cost. At 20 orders a second over 10 ledgers they are not: every ledger is in use anyway. They matter for idle clients and for 200 ledgers.

An order now takes 3.7 writes and 4.5 reads, against the three of each that it needs. The profile has 27% system calls, 27% scheduler, and 11% for two certificates that no other order shares.
So the clients' 2 cores stay. On 8 cores they make the machine busy, which lengthens the block interval: the p99 was 406 and 385 ms, against 205 and 166 for one client.

Not built: closing the connections of a ledger that is no longer used, and rarer keepalives. Each connection still costs a ping every 10 s.

## On 32 cores

`measure -ledgers 10 -receipts 200000 steady:rate=2000,seconds=12 steady:rate=2000,seconds=12,clients=100`, three runs. **The target is met there.** 1,000 clients on several machines were not measured.

| | One client | 100 clients |
|---|---|---|
| p99, ms | 120; 127; 120 | 123; 125; 124 |
| Clients' cores | 0.35 to 0.38 | 2.26 to 2.38 |
| Replicas' cores | 3.6 to 3.9 | 4.8 to 5.0 |
