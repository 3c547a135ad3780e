# Parallel CI

## Problem

`.ci/run` ran its checks in sequence and took 1,392 s on 32 cores. The aim was 600 s with the same checks.

## Measurements

Each run was made once, on 26 of the 32 cores, while other builds and tests used the same cores. No test failed in either.

- Run 1 started the old commands in parallel from a scratch script, at `877c948`, with an almost empty build cache. It ran `restart` after `policy`, and `bench` after `test`.
- Run 2 is the new script with a warm build cache. Neither run includes the installation of Debian's packages.

| Stage | Run 1, s | Run 1, CPU s | Run 2, s | What bounds it |
|---|---|---|---|---|
| `race` | 440 | 1,077 | 262 | storage: 336 s, then 248 s. Run 1 first compiled for 100 s. |
| `planted` | 300 | 852 | 250 | 27 bugs in sequence, 3 to 24 s each |
| `test` | 268, with `bench` | 1,914 | 214 | promisecheck: five serial tests of real processes, 212 s, then 203 s |
| `web` | 224 | 182 | 171 | 57 serial tests |
| `policy` | 127 | 262 | 91 | |
| `lint` | 123 | 386 | 46 | Building the linter |
| `restart` | 55 | 103 | 57 | |
| `bench` | | | 21 | |
| Whole run | 440 | 4,776 | 275 | |
| Highest load average | 101 | | 83 | |

The CPU time of run 1 needs 184 s of 26 cores. It omits processes that their parents did not wait for.

The other slow packages of `go test ./...` took, in runs 1 and 2: e2e 180 and 163 s, chaos 120 and 115 s, storage 115 and 65 s, sim 112 and 78 s,
ledger 111 and 77 s, client 83 and 70 s, measure 44 and 49 s.

## Options

| Option | Result |
|---|---|
| **All stages at once** | 1,392 s to 440 s. This is most of the gain. |
| **`t.Parallel` in six serial storage tests** | `TestDamagedOldRecordLosesOnlyItsHeight` ran alone for 143 s under `-race`. The package went from 336 s to 248 s, under a different load. |
| **`nice` for the simulator and the linters** | Their results do not depend on time, and those of real processes do. Not measured by itself. |
| **One stage per four cores** | A 2-core machine runs them in sequence, as before. Tested with stubs of the tools only. |
| `GOGC=1600` for the storage tests | That test went from 21 s to 11 s, and from 43 to 13 CPU s. Not used: `planted` ends only 12 s before `race`. |
| Parallel planted bugs, or parallel promisecheck tests | Not tried. The three longest stages end within 50 s of each other, so all three would have to change, and the peak load would rise. An earlier run reached package timeouts at a load of 140. |
