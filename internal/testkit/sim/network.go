package sim

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/proof"
)

// Packet is one message in the network. A nil node is the client, whose packets have no Frame.
type Packet struct {
	From, To *Node
	Frame    []byte
	// Delay is added to the link's latency. Only delayed packets are reordered.
	Delay time.Duration
	// CopyCount is how often the packet arrives: 0 drops it.
	CopyCount int
}

// LinkRule sees every packet when it is sent, and may change its Delay and CopyCount.
type LinkRule func(*Packet)

// AddRule applies rule until remove is called.
func (s *Simulation) AddRule(rule LinkRule) (remove func()) {
	s.rules = append(s.rules, &rule)
	return func() {
		s.rules = slices.DeleteFunc(slices.Clone(s.rules), func(other *LinkRule) bool { return other == &rule })
	}
}

// DropPackets drops the packets that match until remove is called.
func (s *Simulation) DropPackets(matches func(*Packet) bool) (remove func()) {
	return s.AddRule(func(packet *Packet) {
		if matches(packet) {
			packet.CopyCount = 0
		}
	})
}

// Partition separates nodes from all other replicas, but not from the client.
func (s *Simulation) Partition(nodes ...*Node) (remove func()) {
	return s.DropPackets(func(p *Packet) bool {
		return p.Frame != nil && slices.Contains(nodes, p.From) != slices.Contains(nodes, p.To)
	})
}

// transmit applies the rules, and calls deliver for each copy that arrives.
func (s *Simulation) transmit(packet *Packet, deliver func()) {
	packet.CopyCount = 1
	for _, rule := range s.rules {
		(*rule)(packet)
	}
	delay := packet.Delay
	for _, node := range [...]*Node{packet.From, packet.To} {
		if node != nil {
			delay += node.linkLatency
		}
	}
	if packet.From != nil {
		delay += max(packet.From.busyUntil-s.elapsed, 0)
	}
	for copyIndex := range packet.CopyCount {
		if copyIndex > 0 {
			delay += s.DrawDuration(0, 3*time.Second)
		}
		s.Schedule(delay, deliver)
	}
}

// SendFrame sends frame in the name of from to every process that has the identity to.
func (s *Simulation) SendFrame(from *Node, to proof.ReplicaID, frame []byte) {
	if !s.Ledgers().Contains(to.Ledger) || to.Index >= proof.ReplicaCount {
		s.Failf("replica %s sends to %v, which is not in the manifest", from, to)
		return
	}
	for receiver := s.Replicas(to.Ledger)[to.Index]; receiver != nil; receiver = receiver.duplicate {
		s.transmit(&Packet{From: from, To: receiver, Frame: frame}, func() {
			if !s.hasRotated || authenticate(receiver.keyring, from) && authenticate(from.keyring, receiver) {
				receiver.enqueue(func(now clock.Reading) { receiver.machine.HandlePeerMessage(now, from.ID, frame) })
			}
		})
	}
}

// authenticate models a handshake: peer presents its epoch chain, and must hold its current key.
func authenticate(keyring *proof.Keyring, peer *Node) bool {
	hasCurrentKey := func() bool {
		key, _ := keyring.CurrentKey(peer.ID)
		return key == peer.Signer.PublicKey()
	}
	return hasCurrentKey() || keyring.AddEpochChain(peer.keyring.EncodeEpochChain(peer.ID.Ledger)) == nil && hasCurrentKey()
}
