# One test kit, and benchmark scenarios

A review found five SDK drivers, two catalogs of lies, three fault injectors and three single-controller checks. The failure,
overload and age targets had no benchmark, so each figure came from a script that was thrown away.

## What was merged

**Single control.** The history checker stays. I expected the step cases' own check to be a subset of it, and it was not: the checker
linearized each receipt by itself, so a merge's input could be `ACTIVE` after a read had shown the output, while the order's call was
open. The checker now ends an order at the first read that shows it. `TestReadsDuringAnOpenOrder` is the old check's table, for a
transfer and a merge. The simulator's event replay is still a replay, but over the checker's versions instead of a second model.

The three planted bugs of the step cases are still caught. The cost: a failing case now runs into its 2-minute timeout before the
history is checked, where the old check stopped at the read.

**Lies.** The simulator draws a lie's parameters, and the process tests fix them. Each catalog entry has a fixed value and a range per
parameter, and draws in the old order, so that seeds keep their meaning.

**Not merged.** `listing` and `incident/cut.go` both correct a scan by events, but for different answers. A listing uses matching answers of
several replicas and reads each changed receipt again, to show its current state. A cut needs one replica's state at an exact height,
with the issuer's totals at that height. They already share `AppendConsumedVersions`.

## Several scenarios on one network

One long trace with phases would set up once, but reports only at its end, has no read or merge latency per phase, and cannot adapt its
rate. Instead each scenario is its own `bench run`, and later ones issue only the hot set and the cold receipts that they move: 616,000
instead of 20 million for 24 s at the peak. The network grows by that much each time, and those cold receipts are recent.

For overload, one generator cannot show recovery: after 60 s at three times the capacity it has 120 s of backlog of its own. Killing a second
generator would hide the SDK's retries, which are the suspected cause. So the second reads its trace from a pipe that stops at the end of the burst,
and drops what is shed. My first version filled the generator's lookahead of 16,384 lines with more trace, which at 200/s took
a minute to drain; it is now padded with reads.

A slow CPU alternates SIGSTOP and SIGCONT every 20 ms, because a cgroup needs privileges.
