package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/rebuild"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

// An issuance reaches no other ledger, so none has a certificate of the lost block.
func TestAdoptionOfOldCopiesUndoesNoIssuance(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "is ready on an old directory", func(t *testing.T) {
		runScenario(t, DefaultOptions(1), func(s scenario) {
			nodes, copies := s.Replicas(source), map[*Node]volumes{}
			s.issueReceipt(source)
			s.RunFor(5 * time.Second)
			ApplyToNodes(nodes, func(node *Node) { copies[node] = node.copyVolumes() })
			s.issueReceipt(source)
			swapVolumes(nodes, copies)
			s.RunFor(time.Second) // Packets in flight have the later certificate.
			s.adoptAndStart(nodes, rebuild.AdoptionOptions{})
			s.expectNeverReady(nodes, 10*time.Second)
			swapVolumes(nodes, copies)
			ApplyToNodes(nodes, (*Node).Start)
		})
	})
}

func TestPrunedLedgerRecoversFromLostSnapshots(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(1).WithFrequentSnapshots()
	options.Storage.RetentionBytes = 16 << 10
	knownbug.ExpectFailure(t, "the ledger is not ready without its snapshots", func(t *testing.T) {
		runScenario(t, options, func(s scenario) {
			nodes := s.Replicas(source)
			s.pruneThroughHeight(source, 1)
			s.restartWithoutFiles(nodes, ".snapshot")
			isReady := func() bool { return !slices.ContainsFunc(nodes, func(node *Node) bool { return !node.Status().Ready }) }
			s.expect(s.RunUntil(time.Minute, isReady), "the ledger is not ready without its snapshots")
		})
	})
}
