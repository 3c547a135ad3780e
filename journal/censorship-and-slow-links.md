# Censorship, pace and slow links

All figures are simulated time from `TestBacklogs`, one seed each, unless they say otherwise.

## Problem

An honest leader that drained a backlog lost its view to the censorship timer (`several-machines.md`). The first fix let large
blocks postpone the timer by 30 s, so a liar censored for 34 s by padding. A liar could also commit one forward window per
timeout, 512 KiB in 4 s, and never time out.

## Options for censorship

| Option | Verdict |
|---|---|
| Time out when newer inputs commit ahead of an old one | Not built. Clients send to the leader first, so a follower does not know the age of most inputs, and a liar can date its padding freely. |
| The leader announces each input's position in its queue | Not built. A liar announces the longest queue allowed. |
| The leader puts each follower's oldest requests into every block | Chosen. Then the right order is one that a follower knows, and no backlog is an excuse. |

The leader also timed its own pool, and so resigned over its own backlog. It no longer does.

A liar can imitate an honest leader with slow links and full blocks, so no rule can demand more than that leader achieves. A fixed
rate would replace honest leaders on an overloaded machine. The allowance therefore includes the follower's own processing time,
and doubles when a leader misses it.

## Each change by itself

| Change | Scenario | Without | With |
|---|---|---|---|
| No postponement by large blocks | padding leader | 34 s (the earlier scripted test) | replaced; saved after 4.4 s |
| Followers' shares | honest leader, 30 MiB, 0.5 s syncs | 21.7 s, one view change | 18.1 s, none |
| Pace | crawling leader, 8 MiB of requests | 50.9 s, never replaced | 4.5 s |
| Pace | crawling leader, 20,000 receipts on one channel | 57.1 s, never replaced | 7.7 s |
| Light clients overtake in the forward window | one request behind 16 MiB at the followers | 7.1 s | 0.25 s |
| Window on forwarded deliveries | 45,000 receipts on three channels, 2.5 MB/s | see below | 4.4 s, no view change |
| A probe before repeating a large proposal | 1 MB at 1.25 MB/s | 2.8 s, one view change | 0.7 s, none |
| One fetch in flight per peer, from the first missing height | 8 s behind, load of 40% of 10 MB/s | 5.75 s | 4.15 s |
| Next fetch before execution, from a follower, with a timeout by size | the same | 4.15 s, 73 MB fetched | 3.35 s, 37 MB |

The 5.75 s is from an earlier form of the scenario, with other requests of the same total size.

## What limited bandwidth showed

- **A ledger never recovered from a channel backlog**: 17 views and no commit in 2 minutes. Each view change made every follower
  forward all its queued deliveries, ahead of its report. Forwarding only 512 KiB at a view change, together with the probes, gave
  8.5 s and two view changes, because a follower still forwarded every arriving delivery. A window for both removed them.
- **Catch-up fell further behind at 2 MB/s**: 100 MB fetched to commit 8 MB in 8 s. A 4 MiB response took longer than the retry
  timer, so requests piled up on all three links. It now takes 4.25 s. On such a link all three peers may still send the same
  blocks (25 MB for 10 MB). A timeout that adapts to the response time would avoid that, but a liar could stretch it.

## Found by reading

- A queued delivery with a new acknowledgement was timed from its arrival, although it had to wait for all earlier batches.
- A follower kept timing requests of blocks that a snapshot had skipped.
- The first pace rule reset its sum when the follower was behind. A leader can leave each follower behind in turn.

## What the postponement had hidden

On 32 cores near saturation, honest leaders were replaced in 4 of 6 runs, while followers held 1 to 12 requests. A follower pooled
the retry of a merge whose request was committed but whose settlement was only executed. No block would have that request again.
The defect was older, and full blocks had postponed its timeout. Admission now compares the height of the request itself.

## Slow start

Slow-link seed 656 had no commit for 47 s. It ended under a lying leader, but the honest ones failed too: their blocks of 153 to 170 KB
took over 5 s at 30 KB/s, longer than the clock tolerance. Each view proposed and forwarded the same backlog again.

| Option | Verdict |
|---|---|
| Let the clock tolerance and the view timeout grow without a limit | Not built. Deadlines depend on the first, and a liar's delay on the second. |
| Full blocks again after any commit | Not built. A liar's empty blocks would restore them. |
| A congestion window that grows with the committed payload | Chosen. It applies only after a view without a commit. |

| Scenario | Without | With |
|---|---|---|
| 1 MiB of requests at 50 KB/s | nothing committed in 2 minutes | 107 s, 13 view changes |
| 1.2 MB of deliveries at 150 KB/s | nothing committed in 2 minutes | 8.3 s |

The first takes five times as long as its link needs. The first views fill the links, and later ones still time out as blocks grow.

In a temporary simulator with 12 KB/s links and only crawling liars, 99 of 437 seeds failed, and 7 of 500 with the window. In the one
that we traced, a locked block of 55 KB was below the size that is probed before a repeat, so its copies filled the link. With that size tied
to the window, none of the 500 failed, nor of 1,000 others. The scripted test for it also showed that one large request was repeated every 500 ms at any window.
