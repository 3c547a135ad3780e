package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

// The view timeout adapts only after a slow commit. The late votes model the execution of a first large block.
func TestFirstSlowBlockChangesNoView(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected no view change", func(t *testing.T) {
		runScenario(t, DefaultOptions(1), func(s scenario) {
			s.issueReceipt(source)
			s.AddRule(func(p *Packet) {
				if carries[*consensus.Vote](p) {
					p.Delay += 1500 * time.Millisecond
				}
			})
			s.issueReceipt(source)
			s.RunFor(10 * time.Second)
			view := s.FindLeader(source).Status().View
			s.expect(view == 0, "view is %d although all replicas are equally slow, expected no view change", view)
		})
	})
}

func TestInputCommitsOnLinksThatNeedOverFiveSecondsForIt(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the input is not committed", func(t *testing.T) {
		runWithLeader(t, "2000", 1, 0, func(s scenario) {
			restoreBandwidth := s.LimitBandwidth(2_000, matchAll)
			s.submitPadding(1, s.Nodes...)
			s.expect(s.RunUntil(5*time.Minute, func() bool { return s.Nodes[1].Status().PayloadBytesCommitted > 1<<10 }), "the input is not committed after 5m")
			restoreBandwidth()
		})
	})
}
