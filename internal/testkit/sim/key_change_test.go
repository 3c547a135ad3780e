package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
)

// TestKeyChangeOnLostDisk erases the leader's disk, the only one with a key change's certificate,
// after the leader or a follower has restarted with its new key. The key proof has no certificate of the change's parent block.
func TestKeyChangeOnLostDisk(t *testing.T) {
	for rotatedIndex, name := range []string{"leader", "follower"} {
		for _, hasPendingParent := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/pending parent %t", name, hasPendingParent), func(t *testing.T) {
				runScenario(t, DefaultOptions(1), func(s scenario) { runKeyChangeOnLostDisk(s, s.Nodes[rotatedIndex], hasPendingParent) })
			})
		}
	}
}

func runKeyChangeOnLostDisk(s scenario, rotated *Node, hasPendingParent bool) {
	leader, late := s.Nodes[0], s.Nodes[3]
	late.Kill()
	s.issueReceipt(issuer)
	remove := s.DropPackets(func(p *Packet) bool {
		return carries[*consensus.Commit](p) ||
			p.Frame != nil && (p.From == leader || p.To == leader) && leader.keyring.CurrentEpoch(issuer) > 0
	})
	if hasPendingParent {
		s.expectSaved(rotateKeysAbovePendingBlock(s, rotated))
	} else {
		s.expectSaved(s.RotateKeys(rotated))
	}
	leader.Wipe()
	for _, node := range s.Replicas(issuer) {
		s.expect(node.Status().Height < s.Height(issuer), "replica %s has committed the key change, expected no replica to", node)
	}
	s.RunFor(time.Second)
	remove()
	leader.Start()
	late.Start()
	s.issueReceipt(issuer)
}

// rotateKeysAbovePendingBlock drops the votes until replica 0 has proposed the change as the child of an uncommitted block.
func rotateKeysAbovePendingBlock(s scenario, rotated *Node) *Call {
	const proposalDelay = 100 * time.Millisecond
	defer s.DropPackets(carries[*consensus.Vote])()
	s.submitIssue(issuer, 1)
	s.RunFor(proposalDelay)
	call := s.RotateKeys(rotated)
	s.RunFor(proposalDelay)
	s.expect(s.Nodes[0].Status().Consensus.BlocksPipelined > 0, "the leader has pipelined no block, expected the key change")
	return call
}

// TestRestartWithRetiredKey checks that a replica that its peers refuse still names the key that it needs.
func TestRestartWithRetiredKey(t *testing.T) {
	runScenario(t, DefaultOptions(1), func(s scenario) {
		node := s.Nodes[0]
		retiredSigner := node.Signer
		s.expectSaved(s.RotateKeys(node))
		currentSigner := node.Signer
		node.Kill()
		node.Signer = retiredSigner
		node.Start()
		s.RunFor(5 * time.Second)
		s.expectNotReady(node, fmt.Sprintf("needs key %x", currentSigner.PublicKey()))
		node.Kill()
		node.Signer = currentSigner
		s.issueReceipt(issuer)
	})
}
