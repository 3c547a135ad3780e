package sim

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestConsensusFaults(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{10 * time.Second, -10 * time.Second, 24 * time.Hour, -24 * time.Hour} {
		runUnderLoad(t, fmt.Sprint("clock_skew/replica/", offset), func(s scenario) { runReplicaClockSkew(s, offset) })
		runUnderLoad(t, fmt.Sprint("clock_skew/ledger/", offset), func(s scenario) { runLedgerClockSkew(s, offset) })
	}
	runUnderLoad(t, "replica_data_rollback/erased", func(s scenario) { runReplicaRollback(s, memfs.New(0)) })
	runUnderLoad(t, "replica_data_rollback/old_copy", func(s scenario) { runReplicaRollback(s, s.FindLeader(source).Disk.Clone()) })
	runUnderLoad(t, "replica_data_rollback/whole_ledger", runLedgerRollback)
	runUnderLoad(t, "duplicate_replica_process", runDuplicateProcess)
	t.Run("restart_after_signing", testRestartAfterSigning)
	runUnderLoad(t, "view_change_backoff", runViewChangeBackoff)
	runUnderLoad(t, "silent_state_divergence", runStateDivergence)
	runUnderLoad(t, "stale_read_after_pause", runStaleRead)
	runUnderLoad(t, "read_between_vote_and_certificate", runReadBeforeCertificate)
	t.Run("health_without_quorum", func(t *testing.T) { runScenario(t, DefaultOptions(1), runHealthChecks) })
}

func runReplicaClockSkew(s scenario, offset time.Duration) {
	leader := s.FindLeader(source)
	leader.SetClockOffset(offset)
	latency := s.measure(func() { s.issueToSource() })
	s.expect(latency < 5*time.Second, "a transfer took %s", latency)
	leader.SetClockOffset(0)
}

func runLedgerClockSkew(s scenario, offset time.Duration) {
	state := s.issueToSource()
	s.RunFor(2 * time.Second)
	ApplyToNodes(s.Replicas(source), func(node *Node) { node.SetClockOffset(offset) })
	s.SubmitTransfer(s.issueReceipt(issuer), source, time.Minute)
	s.RunFor(20 * time.Second)
	ApplyToNodes(s.Replicas(source), func(node *Node) { node.SetClockOffset(0) })
	s.RunFor(20 * time.Second)
	s.moveReceipt(s.moveReceipt(state, destination), source)
}

func runReplicaRollback(s scenario, disk *memfs.FS) {
	leader := s.FindLeader(source)
	s.issueToSource()
	leader.ReplaceDisk(disk)
	leader.Start()
	s.AwaitReplicas()
	// The replica must vote for this transfer to settle.
	s.Replicas(source)[leader.ID.Index^1].Kill()
	s.issueToSource()
}

func runLedgerRollback(s scenario) {
	state, nodes := s.issueToSource(), s.Replicas(source)
	snapshots := map[*Node]volumes{}
	ApplyToNodes(nodes, func(node *Node) { snapshots[node] = node.snapshotVolumes() })
	swapDisk := func(node *Node) { snapshots[node] = node.replaceVolumes(snapshots[node]) }
	s.moveReceipt(state, destination)
	start := stopNodes(nodes, swapDisk)
	s.RunFor(time.Second)
	start()
	height := s.Height(source)
	second := s.SubmitTransfer(state, issuer, 10*time.Minute)
	s.RunFor(time.Minute)
	s.expect(s.Height(source) == height && !second.IsDone(), "the restored ledger kept running")
	ApplyToNodes(nodes, func(node *Node) { s.expect(!node.Status().Ready, "restored replica %s is ready", node) })
	ApplyToNodes(nodes, swapDisk)
}

func runDuplicateProcess(s scenario) {
	leader := s.FindLeader(source)
	_, err := storage.Open(leader.Disk, s.options.Storage)
	s.expect(errors.Is(err, storage.ErrLocked), "a second process on the directory got error %v", err)
	duplicate := leader.StartDuplicate()
	s.RunFor(5 * time.Second)
	s.moveReceipt(s.issueToSource(), destination)
	duplicate.Kill()
}

// testRestartAfterSigning stops the leader, so that the three others report, propose and vote.
func testRestartAfterSigning(t *testing.T) {
	t.Parallel()
	for _, stop := range []func(*Node){(*Node).CutPower, (*Node).Kill} {
		for victimIndex := 1; victimIndex <= 2; victimIndex++ {
			for step, hasStep := 0, true; hasStep; step++ {
				options := DefaultOptions(uint64(step))
				options.LedgerCount = 1
				runScenario(t, options, func(s scenario) {
					state, victims := s.issueReceipt(issuer), s.Nodes[victimIndex:][:1]
					s.Nodes[0].Kill()
					hasTriggered := s.triggerAtEffect(victims, step, func() { s.Schedule(time.Millisecond, stopNodes(victims, stop)) })
					s.moveReceipt(s.moveReceipt(state, issuer), issuer)
					s.OnEffect, hasStep = nil, hasTriggered()
				})
			}
		}
	}
}

func runViewChangeBackoff(s scenario) {
	nodes, maxTimeout := s.Replicas(source), s.options.Replica.Consensus.MaxViewTimeout
	ApplyToNodes(nodes[:2], (*Node).Kill)
	call := s.SubmitTransfer(s.issueReceipt(issuer), source, time.Hour)
	packetCount := 0
	remove := s.AddRule(func(p *Packet) {
		if p.From == nodes[2] && p.To == nodes[3] {
			packetCount++
		}
	})
	outage := 100 * maxTimeout
	s.RunFor(outage)
	remove()
	s.expect(packetCount < 10*int(outage.Seconds()), "one link carried %d packets in %s", packetCount, outage)
	nodes[1].Start()
	recovery := s.measure(func() { s.RunUntil(LivenessTimeout, func() bool { return s.hasEvent(source, call.ID) }) })
	s.expect(recovery < maxTimeout, "the open order took %s after the outage", recovery)
}

// replaceBytes overwrites each occurrence of old in the byte slices that value reaches.
func replaceBytes(value reflect.Value, old, replacement []byte, visited map[uintptr]bool) {
	switch value.Kind() {
	case reflect.Pointer:
		if !visited[value.Pointer()] {
			visited[value.Pointer()] = true
			replaceBytes(value.Elem(), old, replacement, visited)
		}
	case reflect.Struct:
		for _, field := range value.Fields() {
			replaceBytes(field, old, replacement, visited)
		}
	case reflect.Slice:
		if value.Type().Elem().Kind() == reflect.Uint8 {
			copy(value.Bytes(), bytes.ReplaceAll(value.Bytes(), old, replacement))
			return
		}
		for _, element := range value.Seq2() {
			replaceBytes(element, old, replacement, visited)
		}
	default:
	}
}

func runStateDivergence(s scenario) {
	issued, owner, thief := s.issueReceipt(source), Owner(100), Owner(101)
	state := s.expectSaved(s.SubmitOrder(source, time.Minute, []receipt.State{issued}, receipt.NewTransfer(&issued, owner)))[0]
	node := drawElement(s.Random, s.Replicas(source)...)
	node.ExpectedError = consensus.ErrDiverged
	replaceBytes(reflect.ValueOf(node.machine).Elem().FieldByName("engine").Elem().FieldByName("tables"), owner[:], thief[:], map[uintptr]bool{})
	s.expect(s.ReadReceipt(source, state.ID).State.Owner == owner, "the read shows another owner")
	s.moveReceipt(state, destination)
	s.RunFor(3 * time.Second)
	s.expectNotReady(node, "disagrees with a certified header: ledger 1, height")
}

func runStaleRead(s scenario) {
	liar := s.listFollowers(source)[2]
	liar.Kill()
	liar.Behavior = byzantine.StaleReads
	liar.Start()
	state := s.issueToSource()
	s.AwaitReplicas()
	s.ReadReceipt(source, state.ID)
	leader := s.FindLeader(source)
	leader.Pause()
	remove := s.Partition(leader)
	moved := s.moveReceipt(state, source)
	leader.Resume()
	// The stale replicas answer first.
	leader.linkLatency, liar.linkLatency = 0, 0
	version := s.ReadReceipt(source, state.ID).State.Version
	s.expect(version == moved.Version, "the read shows version %d, expected %d", version, moved.Version)
	remove()
}

// runReadBeforeCertificate reads from the three replicas that have not seen the certificate that the client holds.
func runReadBeforeCertificate(s scenario) {
	state, leader := s.issueToSource(), s.FindLeader(source)
	s.RunFor(time.Minute)
	height := s.Height(source)
	remove := s.DropPackets(func(p *Packet) bool {
		return p.From == leader && p.Frame != nil && (carries[*consensus.Commit](p) || s.Height(source) > height)
	})
	moved := s.moveReceipt(state, source)
	version := s.ReadReceipt(source, state.ID).State.Version
	s.expect(version == moved.Version, "the read shows version %d, expected %d", version, moved.Version)
	remove()
}

func runHealthChecks(s scenario) {
	s.issueToSource()
	ApplyToNodes(s.Replicas(source)[:2], (*Node).Kill)
	blocked := s.Replicas(destination)[3]
	blocked.Disk.FailAfter(0)
	s.issueReceipt(destination)
	s.RunFor(10 * time.Second)
	s.expectNotReady(s.Replicas(source)[2], "no quorum")
	s.expectNotReady(blocked, memfs.ErrInjected.Error())
	for range 300 {
		s.RunFor(time.Second)
		ApplyToNodes(s.Replicas(issuer), func(node *Node) { s.expect(node.Status().Ready, "idle replica %s is not ready", node) })
	}
}
