# B105: halts of a ledger with mixed releases

**Found by** a review of the journal. It names two ways.

**Different snapshot heights: does not happen between supported releases.** The release with another schedule is older than `b3ceb6e`, and
`TestSnapshotScheduleMatchesSecondRelease` pins the present one. On real processes, one replica was down, one lagged behind the pruned log, and one old and one upgraded peer had to attest
the same snapshot. The ledger recovered in all four runs: with `b3ceb6e` and with `9fe2ba7`, and with an old and an upgraded lagging replica.

**[Inputs that become invalid](invalidated-inputs.md): no fix is possible in a released binary.** A leader that runs `b3ceb6e` keeps proposing an input that another ledger's key change or an expired
certificate has invalidated. Later releases verify their inputs again in each view, so the halt ends when an upgraded replica leads. Conflicting key changes need
the upgrade of all four. This follows from the code, and was not run with the old binary.
