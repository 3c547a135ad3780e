package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/rebuild"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/label"
)

// Only the destination has the later certificate, and it answers 3 s after the issuer.
func TestOldImagesWaitForAllLedgersAfterTheFirstAnswer(t *testing.T) {
	runScenario(t, DefaultOptions(1), func(s scenario) {
		nodes, images := s.Replicas(source), map[*Node]volumes{}
		state := s.issueReceipt(source)
		s.RunFor(5 * time.Second)
		ApplyToNodes(nodes, func(node *Node) { images[node] = node.snapshotVolumes() })
		s.moveReceipt(state, destination)
		reconnectSource, reconnectDestination := s.Partition(nodes...), s.Partition(s.Replicas(destination)...)
		swapVolumes(nodes, images)
		s.SkipTime(time.Hour)
		ApplyToNodes(nodes, (*Node).Start)
		s.Schedule(4*time.Second, reconnectSource)
		s.Schedule(7*time.Second, reconnectDestination)
		s.expectNeverReady(nodes, 20*time.Second)
		swapVolumes(nodes, images)
		ApplyToNodes(nodes, (*Node).Start)
	})
}

// pruneThroughHeight issues receipts until each replica of ledger has pruned the block at height.
func (s scenario) pruneThroughHeight(ledger label.LedgerID, height uint64) {
	for slices.ContainsFunc(s.Replicas(ledger), func(node *Node) bool { first, _ := node.store.FirstHeight(); return first <= height }) {
		s.expect(s.Height(ledger) < height+1000, "ledger %d has not pruned height %d", ledger, height)
		s.Issue(ledger, 20)
		s.RunFor(time.Second)
	}
}

// runWithPrunedCertificate calls start once the source is stopped on old volumes, and the
// destination has pruned its latest certificate of the source.
func runWithPrunedCertificate(t *testing.T, copyVolumes func(*Node) volumes, start func(s scenario, nodes, receivers []*Node)) {
	options := DefaultOptions(1).WithFrequentSnapshots()
	options.Storage.RetentionBytes = 16 << 10
	runScenario(t, options, func(s scenario) {
		nodes, copies := s.Replicas(source), map[*Node]volumes{}
		state := s.issueReceipt(source)
		s.RunFor(5 * time.Second)
		ApplyToNodes(nodes, func(node *Node) { copies[node] = copyVolumes(node) })
		s.moveReceipt(state, destination)
		s.RunFor(5 * time.Second)
		swapVolumes(nodes, copies)
		s.pruneThroughHeight(destination, s.Height(destination))
		s.RunFor(5 * time.Second)
		start(s, nodes, s.Replicas(destination))
		s.expectNeverReady(nodes, 10*time.Second)
		swapVolumes(nodes, copies)
		ApplyToNodes(nodes, (*Node).Start)
	})
}

func TestAdoptionHearsOfBlocksWhoseCertificateIsPruned(t *testing.T) {
	runWithPrunedCertificate(t, (*Node).copyVolumes, func(s scenario, nodes, receivers []*Node) {
		s.restartWithoutFiles(receivers, "HEADS")
		s.adoptAndStart(nodes, rebuild.AdoptionOptions{})
	})
}

func TestRevertedImagesGetAPrunedCertificate(t *testing.T) {
	runWithPrunedCertificate(t, (*Node).snapshotVolumes, func(_ scenario, nodes, receivers []*Node) {
		ApplyToNodes(receivers, (*Node).Kill)
		ApplyToNodes(slices.Concat(receivers, nodes), (*Node).Start)
	})
}

// swapVolumes stops nodes, and exchanges their volumes with those in spare.
func swapVolumes(nodes []*Node, spare map[*Node]volumes) {
	ApplyToNodes(nodes, func(node *Node) { spare[node] = node.replaceVolumes(spare[node]) })
}

func (s scenario) expectNeverReady(nodes []*Node, duration time.Duration) {
	const interval = 10 * time.Millisecond
	for range duration / interval {
		s.RunFor(interval)
		ApplyToNodes(nodes, func(node *Node) { s.expect(!node.Status().Ready, "replica %s is ready on an old directory", node) })
	}
}

// replaceDisks gives each node an empty disk, after the previous one has recovered.
func (s scenario) replaceDisks(nodes []*Node) {
	for _, node := range nodes {
		node.Kill()
		node.Wipe()
		node.Start()
		s.RunFor(20 * time.Second)
		s.expect(node.Status().Ready, "replica %s is not ready on its new disk", node)
		s.expect(node.Status().Consensus.SnapshotsInstalled > 0, "replica %s installed no snapshot", node)
	}
}

func TestRevertedImagesGetACertificateFromCopiedHistory(t *testing.T) {
	runScenario(t, DefaultOptions(1).WithFrequentCompactions(), func(s scenario) {
		nodes, images := s.Replicas(source), map[*Node]volumes{}
		state := s.issueReceipt(source)
		s.RunFor(5 * time.Second)
		ApplyToNodes(nodes, func(node *Node) { images[node] = node.snapshotVolumes() })
		s.moveReceipt(state, destination)
		s.RunFor(5 * time.Second)
		swapVolumes(nodes, images)
		s.compactHistory(destination)
		s.replaceDisks(s.Replicas(destination))
		ApplyToNodes(nodes, (*Node).Start)
		s.expectNeverReady(nodes, 10*time.Second)
		swapVolumes(nodes, images)
		ApplyToNodes(nodes, (*Node).Start)
	})
}

func TestRevertedImagesGetAPrunedCertificateFromReplacedDisks(t *testing.T) {
	runWithPrunedCertificate(t, (*Node).snapshotVolumes, func(s scenario, nodes, receivers []*Node) {
		s.replaceDisks(receivers)
		ApplyToNodes(receivers, (*Node).CutPower)
		ApplyToNodes(slices.Concat(receivers, nodes), (*Node).Start)
	})
}

func TestRevertedImagesGetAPrunedCertificateFromRestoredBackups(t *testing.T) {
	runWithPrunedCertificate(t, (*Node).snapshotVolumes, func(s scenario, nodes, receivers []*Node) {
		ApplyToNodes(receivers, func(node *Node) {
			backup, restored, identity := memfs.New(1), memfs.New(2), node.store.Identity()
			node.Kill()
			_, backupErr := storage.Backup(node.Disk, backup, func(int) {})
			_, restoreErr := storage.Restore(backup, restored, identity, func(int) {})
			s.expect(backupErr == nil && restoreErr == nil, "backup error is %v, restore error is %v", backupErr, restoreErr)
			node.ReplaceDisk(restored)
		})
		s.adoptAndStart(receivers, rebuild.AdoptionOptions{SkippedLedgers: label.NewSet(source)})
		ApplyToNodes(nodes, (*Node).Start)
	})
}

// runWithAcknowledgement calls start once the destination is stopped on old volumes.
// Its only delivery after them acknowledges the issuer's Confirm. Under RequireConfirmed it would also carry the Settle.
func runWithAcknowledgement(t *testing.T, copyVolumes func(*Node) volumes, start func(s scenario, nodes []*Node)) {
	for name, options := range map[string]Options{"from the log": DefaultOptions(1), "from the file": DefaultOptions(1).WithFrequentSnapshots()} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, options.withPolicies(fastPolicies), func(s scenario) {
				state, nodes, images := s.issueToSource(), s.Replicas(destination), map[*Node]volumes{}
				restoreChannel := s.DropPackets(func(p *Packet) bool {
					return len(p.Frame) > 0 && p.Frame[0] == replica.FrameDelivery && p.From.ID.Ledger == issuer && p.To.ID.Ledger == destination
				})
				s.SubmitTransfer(state, destination, time.Minute)
				s.RunFor(3 * time.Second)
				ApplyToNodes(nodes, func(node *Node) { images[node] = copyVolumes(node) })
				s.issueReceipt(destination)
				restoreChannel()
				s.RunFor(10 * time.Second)
				swapVolumes(nodes, images)
				for range 100 {
					s.Issue(issuer, 5)
					s.RunFor(100 * time.Millisecond)
				}
				ApplyToNodes(s.Replicas(issuer), (*Node).CutPower)
				ApplyToNodes(s.Replicas(issuer), (*Node).Start)
				start(s, nodes)
				s.expectNeverReady(nodes, 10*time.Second)
				swapVolumes(nodes, images)
				ApplyToNodes(nodes, (*Node).Start)
			})
		})
	}
}

func TestRevertedImagesGetACertificateThatOnlyAcknowledged(t *testing.T) {
	runWithAcknowledgement(t, (*Node).snapshotVolumes, func(_ scenario, nodes []*Node) { ApplyToNodes(nodes, (*Node).Start) })
}

func TestAdoptionIsStoppedByACertificateThatOnlyAcknowledged(t *testing.T) {
	runWithAcknowledgement(t, (*Node).copyVolumes, func(s scenario, nodes []*Node) { s.adoptAndStart(nodes, rebuild.AdoptionOptions{}) })
}
