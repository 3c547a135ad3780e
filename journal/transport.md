# Wake-ups in the transport and the event loop

## Problem

With 160 replicas on one machine, most frames reach a sleeping process. A system-wide profile at 40 ledgers put about a quarter of all CPU in the
scheduler: futex calls, threads that look for work, and the Go runtime's monitor thread, which polls every 20 µs after each wake-up.

All runs below were on 8 cores that other builds and tests were using, so CPU figures vary by 10% or more and latencies are not comparable.
Voluntary context switches are steadier. Variants ran alternately, three times each. Figures are totals over all replicas for one `bench run`, set-up included.

## First design

Two shortcuts were built in from the start. `Send` encrypted and wrote a small frame on the caller's thread, and the reader that found the event loop
idle ran the round itself. A 32 MiB ballast made garbage collection rare. Each was then removed alone (4 ledgers, 10,000 receipts, 1,000/s for 10 s, 2 threads each):

| Variant | CPU seconds | Context switches, thousands |
|---|---|---|
| All three | 12.86, 14.85, 12.66 | 231, 235, 223 |
| Every write on a goroutine | 15.01, 13.71, 13.62 | 244, 233, 227 |
| Every round on a goroutine | 15.47, 15.65, 13.85 | 257, 262, 243 |
| No ballast | 14.35, 12.85, 14.92 | 232, 220, 234 |
| All three, and raw socket calls | 12.68, 11.81, 12.85 | 181, 180, 182 |

Wrong guess: goroutine hand-offs were expected to dominate. The inline write's and the ballast's gains are within the noise. The larger cost was
hidden in ordinary system calls, each of which wakes a sleeping monitor thread. `RawSyscall` on a non-blocking socket does not.

## Second design

Timer slack came first. On quiet 8 cores with 40 ledgers at 5,000/s offered, CPU per transfer was 2,106 µs by default, 1,536 µs with 3 ms of slack,
1,689 µs with `GOMAXPROCS=1`, and 1,237 µs with both. One thread cannot carry the busiest ledger, so the count has to follow the load.
Each row below adds one change to the row above (10 ledgers, 10,000 receipts, 1,000/s for 6 s):

| Change | CPU seconds | Context switches, thousands | Private memory, MiB |
|---|---|---|---|
| Timer slack only | 10.12, 10.47, 11.04 | 135, 133, 134 | 820 |
| Raw socket calls | 9.58, 9.94, 10.33 | 105, 99, 106 | 823 |
| One thread per 0.3 core used; inline writes up to 512 KiB | 8.73, 9.73, 8.98 | 66, 69, 69 | 804 |
| A goroutine of its own for the loop | 8.62, 9.51, 9.01 | 70, 67, 66 | 792 |
| Ballast of 8 MiB | 9.43, 8.13, 8.49 | 68, 64, 66 | 701 |

- On one thread a hand-off is no system call, so running rounds on the reader stopped paying. The plain loop costs the same, is shorter, and lets
  readers that woke together share a round. The first loop is in `experiments/inline_event_loop`.
- The inline write stayed for another reason than the one it was built for: on one thread, a proposal queued for a goroutine would wait until the
  leader had executed its block. That is why its limit rose together with the thread change, and the two were not measured apart.
- Timer slack and the adaptive thread count trade latency for CPU, so only a devnet turns them on.
- At full size, p99 rose during snapshots, whose writer shared the one thread. A background task of over 10 ms now adds a thread. This was not measured alone.
- Devnet processes get a process group and not a session, because Linux shares CPU equally between sessions. This was not measured.

## Overload

Four ledgers and both auditors were pinned to one shared core, with 300,000 receipts and 10 s of schedule; one run each.

| Offered per second | Saved per second | p99 | Failed |
|---|---|---|---|
| 1,500 | 1,402 | 0.6 s | 0 |
| 6,000 | 4,370 | 2.0 s | 0 |
| 15,000 | 4,582 | 7.1 s | 0 |

Throughput held at over three times the sustainable rate, and the backlog was gone 23 s after the schedule ended. The bulk issue before the timed part
was the harder case: its blocks took seconds, leaders were replaced, and one replica peaked at 880-1,000 MiB.

Two limits were first set per stream, and review showed that a client could multiply them by opening streams. Each stream could take half of the
replica's free request memory, so twenty could starve every other client. That share, and the limit on unread responses, are now per certificate.
