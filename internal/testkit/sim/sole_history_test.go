package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

// restartWithoutFiles removes the node's files whose names end in suffix.
func (s scenario) restartWithoutFiles(nodes []*Node, suffix string) {
	ApplyToNodes(nodes, (*Node).Kill)
	s.removeFiles(nodes, suffix)
	ApplyToNodes(nodes, (*Node).Start)
}

func (s scenario) removeFiles(nodes []*Node, suffix string) {
	for _, node := range nodes {
		names, _ := node.Disk.List()
		for _, name := range names {
			if strings.HasSuffix(name, suffix) {
				s.expect(node.Disk.Remove(name) == nil, "cannot remove %s of replica %s", name, node)
			}
		}
	}
}

func (s scenario) removeArchivesAndAwaitCopy(nodes []*Node) {
	s.restartWithoutFiles(nodes, ".archive")
	s.WaitUntil(time.Minute, func() error {
		for _, node := range nodes {
			if firstHeight, _ := node.store.FirstHeight(); firstHeight != 1 {
				return fmt.Errorf("the history of replica %s starts at height %d, expected 1", node, firstHeight)
			}
		}
		return nil
	})
}

func TestHistoryOfOneReplicaIsCopied(t *testing.T) {
	runScenario(t, DefaultOptions(1).WithFrequentCompactions(), func(s scenario) {
		s.issueToSource()
		s.compactHistory(source)
		s.removeArchivesAndAwaitCopy(s.Replicas(source)[1:])
		s.checkArchives(source)
		s.expect(s.Coverage["archive.RestoredProof"] > 0, "no replica has a delivery without its proof")
	})
}

func TestArchiveReplacesLostSnapshots(t *testing.T) {
	for _, suffix := range []string{".snapshot", ".data"} {
		for _, hasGaps := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s gaps=%t", suffix, hasGaps), func(t *testing.T) {
				runScenario(t, DefaultOptions(1).WithFrequentCompactions(), func(s scenario) {
					s.issueToSource()
					s.compactHistory(source)
					nodes := s.Replicas(source)
					ApplyToNodes(nodes, (*Node).Kill)
					s.removeFiles(nodes, suffix)
					if hasGaps {
						s.removeFiles(nodes[1:], ".archive")
					}
					ApplyToNodes(nodes, (*Node).Start)
					s.WaitUntil(time.Minute, func() error {
						for _, node := range nodes {
							if !node.Status().Ready {
								return fmt.Errorf("replica %s has not replayed the archive", node)
							}
						}
						return nil
					})
				})
			})
		}
	}
}

// createUpgradedHistory compacts the issuer's blocks of rules version 2, and then those of the latest.
func createUpgradedHistory(t *testing.T) scenario {
	r := newEarlierRelease(t, DefaultOptions(1).WithFrequentCompactions(), 2)
	r.commitBlocks(r.stores, 2*int(compaction.GetWindowEnd(1))+10, 1)
	r.closeStores()
	s := r.scenario
	ApplyToNodes(s.Replicas(issuer), (*Node).Start)
	s.awaitLatestRules(s.Replicas(issuer))
	for s.Height(issuer) < 4*compaction.GetWindowEnd(1) {
		s.moveReceipt(s.issueToSource(), issuer)
	}
	s.RunFor(15 * time.Second)
	s.expect(s.Replicas(issuer)[0].store.IsCompact(3*compaction.GetWindowEnd(1)), "the upgrade block is not compacted")
	return s
}

func TestHistoryOfEarlierRulesIsCopiedFromOneReplica(t *testing.T) {
	for _, replacesKeys := range []bool{false, true} {
		s := createUpgradedHistory(t)
		nodes := s.Replicas(issuer)[1:]
		for index := 0; replacesKeys && index < len(nodes); index++ {
			s.expectSaved(s.Await(s.RotateKeys(nodes[index])))
			s.RunFor(15 * time.Second)
		}
		s.removeArchivesAndAwaitCopy(nodes)
		s.checkArchives(issuer)
		s.AwaitReplicas()
		s.expect(s.Err() == nil, "%v", s.Err())
	}
}

func TestUnattestedHistoryIsCopiedFromOneReplica(t *testing.T) {
	knownbug.ExpectFailure(t, "starts at height [0-9]+, expected 1", func(t *testing.T) {
		s := createUpgradedHistory(t)
		s.restartWithoutFiles(s.Replicas(issuer)[:1], "ATTESTATIONS")
		s.removeArchivesAndAwaitCopy(s.Replicas(issuer)[1:])
		s.expect(s.Err() == nil, "%v", s.Err())
	})
}
