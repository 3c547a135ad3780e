# B111: observations that were never explained

**Found by** full-size runs, whose logs were not kept. A reproduced mechanism therefore fits an observation, but does not prove its cause.

| Observation | Result |
|---|---|
| 31 retries refused as `input_not_active` or `input_mismatch` | Reproduced. The destination proves an expiry by its own time, and the client reads its input as `ACTIVE`. A source whose block time lags then exports the order, and restores the input at its next version. The retry names the old one. Nothing is lost, and a new read repairs it. `TestLateExportRaisesVersionAfterRefusal` shows this. |
| `EOF` at 12,000 gateway connections | Reproduced. A gateway keeps idle connections up to an eighth of its descriptor limit, which was 20,000. With a limit of 800, 90 reused connections had no error, and 200 of 300 were closed. The systemd unit's limit allows the documented 16,384. |
| View changes without a fault | Reproduced on one overloaded core, in the bulk issuance that starts a run: about one per ledger. The counters showed the view timer and no suspicion. It starts at 1 s and adapts only after a slow commit, which fits a first large block that takes longer. Seven runs at 7,000 to 8,000/s had none afterwards. |
| 165 expiries without a fault | Not explained. Issuances bypass the SDK's limiter, and each run with lifetimes of 1 to 3 s had 144 to 724 expiries in its set-up. With the default of 30 s, the same takes a stall that we did not reproduce. |
| A full-size run that did not drain | Not explained, and not repeated at that size. Two overloads that sustain themselves fit it, and are now bounded: [auditors' searches](../challenges.md#searches-after-a-power-loss) and [expiries](b103-burst-with-short-lifetimes.md). Three ledgers drained after each of three crashes. |

**Result.** The view changes are not fixed: `TestFirstSlowBlockChangesNoView` is expected to fail. The last two rows have no test, because they have no known trigger.
