// Command window-model checks the safety of consensus with several blocks in progress, by random schedules.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
)

// defect is a rule that looks sufficient and is not.
type defect string

const (
	noDefect                   defect = "none"
	lockedBlocksProposedSingly defect = "a new view proposes the locked blocks one by one"
	restartLimitIgnoresWindow  defect = "the restart limit ignores the window"
	restartLimitsOnlyPrepares  defect = "a restart forbids only prepares up to the limit"
	noBarrierAfterNonce        defect = "no barrier after a nonce"
)

var plantedDefects = []defect{lockedBlocksProposedSingly, restartLimitIgnoresWindow, restartLimitsOnlyPrepares, noBarrierAfterNonce}

type summary struct {
	forkedSeeds                     []int
	certificateCount, recoveryCount int
}

// runSeeds runs the schedules of scheduleCount seeds from firstSeed on, with windows of 2 to 4 blocks.
func runSeeds(planted defect, firstSeed, scheduleCount int) (result summary) {
	var m model
	source := rand.NewPCG(0, 0)
	random := rand.New(source)
	for seed := firstSeed; seed < firstSeed+scheduleCount; seed++ {
		source.Seed(uint64(seed), 7)
		m = model{random: random, defect: planted, windowSize: 2 + seed/8%3, locks: m.locks[:0], certificates: m.certificates[:0], reports: m.reports[:0]}
		m.runSchedule()
		result.certificateCount += len(m.certificates)
		if m.nonceBlock != 0 && !slices.ContainsFunc(m.replicas[:], func(r replica) bool { return r.isRecovering }) {
			result.recoveryCount++
		}
		if m.isForked {
			result.forkedSeeds = append(result.forkedSeeds, seed)
		}
	}
	return result
}

func main() {
	firstSeed := flag.Int("seed", 0, "first seed")
	scheduleCount := flag.Int("count", 2_000_000, "number of schedules, without a defect and with each one")
	flag.Parse()
	exitCode := 0
	for _, planted := range append([]defect{noDefect}, plantedDefects...) {
		result := runSeeds(planted, *firstSeed, *scheduleCount)
		forkCount := len(result.forkedSeeds)
		fmt.Printf("defect %q: %d of %d schedules forked, first seeds %v; %d certificates, %d recoveries\n",
			planted, forkCount, *scheduleCount, result.forkedSeeds[:min(forkCount, 3)], result.certificateCount, result.recoveryCount)
		if (forkCount == 0) != (planted == noDefect) {
			exitCode = 1
		}
	}
	os.Exit(exitCode)
}
