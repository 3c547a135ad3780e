package sim

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/rebuild"
	"github.com/tevora-clearing/tessera/label"
)

var oldDiskSeedCount = flag.Uint64("old-disk-seeds", 20, "number of seeds of TestOldDiskSeeds")

func TestOldDiskSeeds(t *testing.T) { testSeeds(t, RunOldDiskSeed, *oldDiskSeedCount) }

func TestAdoption(t *testing.T) {
	t.Parallel()
	runUnderLoad(t, "move_at_each_step", runLedgerMoves)
	runUnderLoad(t, "skipped_ledger", runAdoptionWithStoppedLedger)
	runUnderLoad(t, "old_copy", runAdoptionOfOldCopy)
}

func TestAdoptionWaitsForALostReplicaUnlessItIsSkipped(t *testing.T) {
	runScenario(t, DefaultOptions(1), func(s scenario) {
		state, nodes, lost := s.issueToSource(), s.Replicas(source)[:3], s.Replicas(source)[3]
		lost.Kill()
		ApplyToNodes(nodes, moveVolumes)
		s.adoptAndStart(nodes, rebuild.AdoptionOptions{SkippedReplicas: 1 << nodes[0].ID.Index})
		s.expectNeverReady(nodes, 10*time.Second)
		s.adoptAndStart(nodes, rebuild.AdoptionOptions{SkippedReplicas: 1 << lost.ID.Index})
		s.moveReceipt(state, destination)
		s.expectSaved(s.RotateKeys(lost))
		lost.Start()
	})
}

func TestAdoptionRefusesACopyWithoutItsArchive(t *testing.T) {
	runScenario(t, DefaultOptions(1).WithFrequentCompactions(), func(s scenario) {
		nodes, options := s.Replicas(source), rebuild.AdoptionOptions{MinHistoryBytes: 1 << 30}
		s.issueReceipt(source)
		s.compactHistory(source)
		ApplyToNodes(nodes, moveVolumes)
		s.adoptAndStart(nodes, options)
		s.AwaitReplicas()
		nodes[0].Kill()
		s.removeFiles(nodes[:1], ".archive")
		_, err := rebuild.AdoptDisk(nodes[0].describeDisk(), "", options)
		s.expect(err != nil && strings.Contains(err.Error(), "archive_directory"), "error is %v, expected one about archive_directory", err)
		nodes[0].Start()
	})
}

func TestAdoptionRefusesAnArchiveThatHasOnlyNewFiles(t *testing.T) {
	runScenario(t, DefaultOptions(1).WithFrequentCompactions(), func(s scenario) {
		nodes := s.Replicas(source)
		s.issueReceipt(source)
		s.compactHistory(source)
		oldNames, _ := nodes[0].Disk.List()
		s.issueReceipt(source)
		s.compactHistory(source)
		nodes[0].Kill()
		for _, name := range oldNames {
			if strings.HasSuffix(name, ".archive") {
				s.removeFiles(nodes[:1], name)
			}
		}
		_, err := rebuild.AdoptDisk(nodes[0].describeDisk(), "", rebuild.AdoptionOptions{MinHistoryBytes: 1 << 30})
		s.expect(err != nil && strings.Contains(err.Error(), "archive_directory"), "error is %v, expected one about archive_directory", err)
		nodes[0].Start()
	})
}

func (s scenario) adoptAndStart(nodes []*Node, options rebuild.AdoptionOptions) {
	for _, node := range nodes {
		node.Kill()
		_, err := rebuild.AdoptDisk(node.describeDisk(), "", options)
		s.expect(err == nil, "adopt the disk of replica %s: %v", node, err)
	}
	ApplyToNodes(nodes, (*Node).Start)
}

func moveVolumes(node *Node) { node.replaceVolumes(node.copyVolumes()) }

func runLedgerMoves(s scenario) {
	nodes := s.Replicas(source)
	for step := range 25 {
		hasTriggered := s.triggerAtEffect(nodes, step, func() { ApplyToNodes(nodes, (*Node).CutPower) })
		for !hasTriggered() {
			s.submitIssue(source, 1)
			s.RunFor(100 * time.Millisecond)
		}
		ApplyToNodes(nodes, moveVolumes)
		s.adoptAndStart(nodes, rebuild.AdoptionOptions{})
		s.issueReceipt(source)
		s.AwaitReplicas()
	}
}

func runAdoptionWithStoppedLedger(s scenario) {
	state, nodes := s.issueToSource(), s.Replicas(source)
	ApplyToNodes(s.Replicas(destination), (*Node).Kill)
	ApplyToNodes(nodes, moveVolumes)
	s.adoptAndStart(nodes, rebuild.AdoptionOptions{})
	s.RunFor(30 * time.Second)
	ApplyToNodes(nodes, func(node *Node) { s.expectNotReady(node, "have not sent their latest certificate") })
	s.adoptAndStart(nodes, rebuild.AdoptionOptions{SkippedLedgers: label.NewSet(destination)})
	s.moveReceipt(state, issuer)
}

// runAdoptionOfOldCopy has an operator who wrongly adopts old copies while the ledger is isolated.
func runAdoptionOfOldCopy(s scenario) {
	state, nodes := s.issueToSource(), s.Replicas(source)
	copies := map[*Node]volumes{}
	ApplyToNodes(nodes, func(node *Node) { copies[node] = node.copyVolumes() })
	swapVolumes := func(node *Node) { copies[node] = node.replaceVolumes(copies[node]) }
	s.moveReceipt(state, destination)
	ApplyToNodes(nodes, swapVolumes)
	s.RunFor(time.Second)
	heal := s.Partition(nodes...)
	s.adoptAndStart(nodes, rebuild.AdoptionOptions{})
	s.RunFor(20 * time.Second)
	ApplyToNodes(nodes, func(node *Node) { s.expectNotReady(node, "have not sent their latest certificate") })
	heal()
	s.RunFor(20 * time.Second)
	ApplyToNodes(nodes, func(node *Node) { s.expect(node.Status().Recovering, "replica %s signs on an old copy", node) })
	ApplyToNodes(nodes, swapVolumes)
}

func (n *Node) describeDisk() rebuild.Disk {
	return rebuild.Disk{Name: n.String(), Directory: n.Disk, Mark: n.getMarkLocation()}
}
