package sim

import (
	"errors"
	"flag"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/label"
)

var compactionSeedCount = flag.Uint64("compaction-seeds", 10, "number of seeds of TestCompactionSeeds")

func TestCompactionSeeds(t *testing.T) { testSeeds(t, RunCompactionSeed, *compactionSeedCount) }

// compactHistory moves a receipt between the issuer and ledger until the running
// replicas of ledger have compacted all blocks that were committed before the call.
func (s scenario) compactHistory(ledger label.LedgerID) {
	height, state := s.Height(ledger), s.issueReceipt(issuer)
	for _, node := range s.Replicas(ledger) {
		for node.IsRunning() {
			_, _, err := node.store.ReadBlock(height)
			if errors.Is(err, storage.ErrPruned) {
				break
			}
			s.expect(s.Height(ledger) < compaction.GetWindowEnd(height)+200, "replica %s has not compacted height %d", node, height)
			state = s.moveReceipt(s.moveReceipt(state, ledger), issuer)
		}
	}
}

func TestCompactArchive(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(1).WithFrequentCompactions()
	runFalseChallenge(t, "answers_a_challenge", options, func(f falseChallenge) {
		f.scenario.compactHistory(source)
		f.submitChallenge()
		f.runWithoutDispute(time.Second, 0)
	})
	t.Run("survives_the_loss_of_each_disk_in_turn", func(t *testing.T) {
		runScenario(t, options, func(s scenario) {
			s.issueToSource()
			s.compactHistory(source)
			for _, node := range s.Replicas(source) {
				node.Wipe()
				node.Start()
				s.issueToSource()
				s.AwaitReplicas()
				node.HasLostData = false
			}
			s.checkArchives(source)
			s.expect(s.Coverage["archive.RestoredProof"] > 0, "no replica has a delivery without its proof")
		})
	})
}
