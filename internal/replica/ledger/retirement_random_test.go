package ledger_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

var errInterrupted = errors.New("interrupted")

// TestRetirementInRandomSchedules cuts the channels from ledger 0 one by one. It then retires that ledger and all liars, while they
// keep running, and interrupts the command a few times. One seed in four starts under rules version 3. Package ledgersim checks the outcomes.
func TestRetirementInRandomSchedules(t *testing.T) {
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSchedule(t, seed, []uint8{3, ledger.LatestRulesVersion}[min(seed%4, 1)])
			for step := range scheduleStepCount {
				s.runStep()
				if step > scheduleStepCount/2 && s.drawOneIn(30) {
					s.blocked[route{0, s.drawLedger()}] = true
				}
				if step == scheduleStepCount*3/4 && s.nodes[0].runsEarlierRules() {
					s.upgradeLedgers()
				}
			}
			s.retireWithInterruptions(label.NewSet(append(s.liars, 0)...))
			s.deliverMessages()
			s.advanceTime(20*time.Minute, label.Set{}, s.deliverMessages)
			s.requireNoError(s.checker.CheckDetection(s.honest))
			s.checkHonestStatements()
			s.requireNoError(soundness.CheckMetalIsLive(s.honest))
			s.requireNoError(soundness.CheckRecordsAreReleased(s.honest, true))
		})
	}
}

func (s *schedule) retireWithInterruptions(retired label.Set) {
	const maxInterruptionCount = 3
	command, interruptionCount := s.newAuthority(), 0
	command.beforeCall = func(kind message.RequestKind) error {
		if s.drawOneIn(3) {
			s.runStep()
		}
		if kind != 0 && interruptionCount < maxInterruptionCount && s.drawOneIn(6) {
			interruptionCount++
			return errInterrupted
		}
		return nil
	}
	err := errInterrupted
	for errors.Is(err, errInterrupted) {
		_, err = command.retireLedgers(retired)
	}
	s.requireNoError(err)
	clear(s.blocked)
}
