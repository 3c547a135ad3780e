package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

// restartWithoutFiles removes the node's files whose names end in suffix.
func (s scenario) restartWithoutFiles(nodes []*Node, suffix string) {
	ApplyToNodes(nodes, (*Node).Kill)
	for _, node := range nodes {
		names, _ := node.Disk.List()
		for _, name := range names {
			if strings.HasSuffix(name, suffix) {
				s.expect(node.Disk.Remove(name) == nil, "cannot remove %s of replica %s", name, node)
			}
		}
	}
	ApplyToNodes(nodes, (*Node).Start)
}

func TestHistoryOfOneReplicaIsCopied(t *testing.T) {
	runScenario(t, DefaultOptions(1).WithFrequentCompactions(), func(s scenario) {
		s.issueToSource()
		s.compactHistory(source)
		nodes := s.Replicas(source)[1:]
		s.restartWithoutFiles(nodes, ".archive")
		s.WaitUntil(time.Minute, func() error {
			for _, node := range nodes {
				if firstHeight, _ := node.store.FirstHeight(); firstHeight != 1 {
					return fmt.Errorf("the history of replica %s starts at height %d, expected 1", node, firstHeight)
				}
			}
			return nil
		})
		s.checkArchives(source)
		s.expect(s.Coverage["archive.RestoredProof"] > 0, "no replica has a delivery without its proof")
	})
}

func TestArchiveReplacesLostSnapshots(t *testing.T) {
	knownbug.ExpectFailure(t, "waiting for a peer that has block 1 ", func(t *testing.T) {
		runScenario(t, DefaultOptions(1).WithFrequentCompactions(), func(s scenario) {
			s.issueToSource()
			s.compactHistory(source)
			s.restartWithoutFiles(s.Replicas(source), ".snapshot")
			s.RunFor(time.Minute)
			s.expect(s.Replicas(source)[0].Status().Ready, "the ledger has not replayed its archive")
		})
	})
}
