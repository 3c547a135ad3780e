package consensus

import (
	"testing"
	"time"
)

func deliverAll(envelope) bool { return false }

func TestNonceFloodCausesFewBlocks(t *testing.T) {
	c := newCluster(t)
	c.runFor(0, deliverAll)
	for number := range uint8(100) {
		c.nodes[3].Send(0, EncodeFrame(0, &NonceRequest{Origin: 3, Nonce: Nonce{number}}))
		c.runFor(0, deliverAll)
		c.advanceTime(10 * time.Millisecond)
	}
	if height, expected := c.nodes[0].core.CommittedHeight(), uint64(time.Second/minNonceInterval); height != expected {
		t.Errorf("100 nonces in a second caused %d blocks, expected %d", height, expected)
	}
}

func TestProposalFloodUsesBoundedMemory(t *testing.T) {
	c := newCluster(t)
	c.nodes[3].isLiar = true
	payload := make([]byte, 1<<20)
	for height := range uint64(2 * maxBufferedHeights) {
		c.nodes[3].Send(1, EncodeFrame(0, &Proposal{View: 3, Block: &Block{Height: height, Payload: payload}}))
		c.runFor(0, deliverAll)
	}
	size := 0
	for _, slot := range c.nodes[1].core.buffer.slots {
		if block := slot.received[3].block; block != nil {
			size += len(block.Payload)
		}
	}
	if size > maxBufferedBytesPerPeer {
		t.Errorf("the buffer holds %d bytes of one peer, limit is %d", size, maxBufferedBytesPerPeer)
	}
	c.nodes[0].application.addInput("a", c.now)
	c.nodes[0].tick()
	c.runFor(0, deliverAll)
	if !c.nodes[1].application.hasCommitted("a") {
		t.Error("the flooded replica did not commit the leader's block")
	}
}

// An executed block makes queries wait, and one follower's timeout changes no view.
func TestAbandonedProposalIsRevertedAtTheTimeout(t *testing.T) {
	c := newCluster(t)
	c.runFor(0, deliverAll)
	c.nodes[0].isLiar = true
	follower := c.nodes[1].core
	c.nodes[0].Send(1, EncodeFrame(0, &Proposal{Block: &Block{Height: 1, Parent: follower.committedHash, Time: c.nodes[0].readClock().Wall}}))
	c.runFor(0, deliverAll)
	if len(follower.executed) == 0 {
		t.Fatalf("the follower did not execute the proposal: %v", follower.rejection)
	}
	c.runFor(3*time.Second, deliverAll)
	if len(follower.executed) > 0 || follower.View() != 0 {
		t.Errorf("the executed block is %v in view %d, expected none in view 0", follower.executed, follower.View())
	}
}
