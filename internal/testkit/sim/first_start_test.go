package sim

import (
	"testing"
	"time"
)

// TestLateStartAfterRecoveryByDuplicate ends a recovery with the vote of the replica's own
// second process. The replica must not conclude that the fourth has joined.
func TestLateStartAfterRecoveryByDuplicate(t *testing.T) {
	runScenario(t, DefaultOptions(1), func(s scenario) {
		faulty, late := s.Nodes[2], s.Nodes[3]
		late.Kill()
		s.issueReceipt(issuer)
		duplicate := faulty.StartDuplicate()
		faulty.Wipe()
		faulty.Start()
		s.expect(s.RunUntil(time.Minute, func() bool { return !faulty.Status().Recovering }), "expected the first recovery to end")

		// It sees a vote of the second process and recovers again, which needs the late replica.
		faulty.Kill()
		s.issueReceipt(issuer)
		duplicate.Kill()
		faulty.Start()
		s.RunFor(time.Second)
		s.expectNotReady(faulty, "recovering")
		late.Start()
		s.issueReceipt(issuer)
	})
}
