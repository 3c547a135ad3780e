package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/statesync"
)

func TestReplacingDisksInTurnKeepsHistory(t *testing.T) {
	runScenario(t, DefaultOptions(1).WithFrequentCompactions(), func(s scenario) {
		s.StartWorkload(300, 15*time.Second)
		s.RunFor(12 * time.Second)
		s.compactHistory(source)
		// The delay stands for an archive that takes longer to copy than the state.
		s.AddRule(func(p *Packet) {
			if len(p.Frame) > 1 && p.Frame[0] == replica.FrameSnapshot {
				parsed, err := statesync.ParseMessage(p.Frame[1:])
				if err == nil && len(parsed.Entries) > 0 {
					p.Delay += 3 * time.Second
				}
			}
		})
		nodes := append(s.listFollowers(source), s.FindLeader(source))
		for _, node := range nodes {
			node.Wipe()
			node.Start()
			s.WaitUntil(5*time.Minute, func() error {
				status := node.Status()
				if !status.Ready || status.CopyingHistory {
					return fmt.Errorf("replica %s lacks block %d, or is not ready: %s", node, status.MissingHeight, status.Cause)
				}
				return nil
			})
		}
		s.RunFor(time.Minute)
		for _, node := range nodes {
			firstHeight, _ := node.store.FirstHeight()
			s.expect(firstHeight == 1, "the history of replica %s starts at height %d, expected 1", node, firstHeight)
		}
	})
}
