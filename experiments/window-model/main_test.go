package main

import "testing"

const testScheduleCount = 100_000

func TestRulesDoNotFork(t *testing.T) {
	result := runSeeds(noDefect, 0, testScheduleCount)
	if len(result.forkedSeeds) > 0 || result.certificateCount < testScheduleCount || result.recoveryCount == 0 {
		t.Errorf("seeds %v forked, with %d certificates and %d recoveries; expected no seed, at least %d and at least 1",
			result.forkedSeeds, result.certificateCount, result.recoveryCount, testScheduleCount)
	}
}

func TestEachPlantedDefectForks(t *testing.T) {
	// Each is the first seed at which the command reports a fork.
	seeds := map[defect]int{lockedBlocksProposedSingly: 424, restartLimitIgnoresWindow: 104724, restartLimitsOnlyPrepares: 55661, noBarrierAfterNonce: 20968}
	for _, planted := range plantedDefects {
		seed := seeds[planted]
		withDefect, withoutDefect := len(runSeeds(planted, seed, 1).forkedSeeds), len(runSeeds(noDefect, seed, 1).forkedSeeds)
		if withDefect != 1 || withoutDefect != 0 {
			t.Errorf("seed %d has %d forks with defect %q and %d without, expected 1 and 0", seed, withDefect, planted, withoutDefect)
		}
	}
}
