package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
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
