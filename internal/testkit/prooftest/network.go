// Package prooftest builds certified headers, deliveries and statements for
// tests, without running ledgers. Its signatures are symbolic.
package prooftest

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// The network ID, the authority and the owner of every receipt.
var (
	Network   = receipt.NetworkID{7}
	Authority = symbolic.NewSigner("authority")
	Owner     = symbolic.NewSigner("owner")
)

// NewReplicaSigner returns the key of a replica in one epoch.
func NewReplicaSigner(ledger label.LedgerID, epoch uint32, index int) symbolic.Signer {
	return symbolic.NewSigner(fmt.Sprintf("replica %d/%d, epoch %d", ledger, index, epoch))
}

// NewManifest returns a signed manifest whose version is ledgerCount, so a
// larger one is an update of a smaller one.
func NewManifest(ledgerCount int) *proof.Manifest {
	manifest := &proof.Manifest{Network: Network, Version: uint64(ledgerCount), Ledgers: make([]proof.LedgerInfo, ledgerCount)}
	for id := range manifest.Ledgers {
		ledger := &manifest.Ledgers[id]
		ledger.Operator = fmt.Sprintf("Operator %d", id)
		for index := range ledger.Replicas {
			ledger.Replicas[index].Key = NewReplicaSigner(label.LedgerID(id), 0, index).PublicKey()
		}
	}
	manifest.Sign(Authority)
	return manifest
}

// NewKeyring returns a Keyring for NewManifest(ledgerCount).
func NewKeyring(ledgerCount int) *proof.Keyring {
	return proof.NewKeyring(NewManifest(ledgerCount), symbolic.Verifier{})
}

// CertifyHeader returns header with the votes of replicas 0 to 2 of its epoch.
func CertifyHeader(header proof.Header, view uint64) proof.CertifiedHeader {
	certified := proof.CertifiedHeader{Header: header, Certificate: proof.Certificate{View: view}}
	digest := proof.VoteDigest(view, header.Hash())
	for index := range proof.QuorumSize {
		certified.Certificate.AddSignature(uint8(index), NewReplicaSigner(header.Ledger, header.Epoch, index).Sign(digest))
	}
	return certified
}

// Chain is a ledger that certifies anything. Copying the value forks it.
type Chain struct {
	Ledger  label.LedgerID
	Headers []proof.Header
	epoch   uint32
}

func (c *Chain) appendHeader(eventsRoot, channelsRoot proof.Hash) proof.Header {
	header := proof.Header{
		Network: Network, Ledger: c.Ledger, Epoch: c.epoch, Height: uint64(len(c.Headers) + 1),
		EventsRoot: eventsRoot, ChannelsRoot: channelsRoot,
	}
	if len(c.Headers) > 0 {
		header.Parent = c.Headers[len(c.Headers)-1].Hash()
	}
	c.Headers = append(c.Headers, header)
	return header
}

func (c *Chain) addBlock(eventsRoot, channelsRoot proof.Hash) proof.CertifiedHeader {
	c.Headers = slices.Clip(c.Headers) // A copy of c may share the array.
	return CertifyHeader(c.appendHeader(eventsRoot, channelsRoot), 0)
}

// AddEmptyBlocks certifies count blocks without messages.
func (c *Chain) AddEmptyBlocks(count int) {
	c.Headers = slices.Clip(c.Headers)
	for range count {
		c.appendHeader(proof.Hash{}, proof.Hash{})
	}
}

// EmitEvent certifies a block with one event.
func (c *Chain) EmitEvent(event *message.Event) *proof.EventProof {
	encoded := event.AppendTo(nil)
	return &proof.EventProof{Certified: c.addBlock(proof.HashEvent(encoded), proof.Hash{}), Event: encoded, Path: proof.MerklePath{LeafCount: 1}}
}

// ChangeKeys certifies a block that replaces all four replica keys.
func (c *Chain) ChangeKeys() *proof.EpochChange {
	event := message.Event{Kind: message.EventKeysChanged, Epoch: c.epoch + 1}
	for index := range event.Keys {
		event.Keys[index] = NewReplicaSigner(c.Ledger, event.Epoch, index).PublicKey()
	}
	change := c.EmitEvent(&event)
	c.epoch++
	return change
}

// SendMessages certifies a block with one batch, and returns its delivery with all links.
func (c *Chain) SendMessages(to label.LedgerID, messages ...[]byte) *proof.Delivery {
	batch := proof.Batch{Messages: messages}
	leaf := proof.ChannelLeaf{Peer: to, SentRoot: proof.HashPair(proof.Hash{}, batch.ComputeDigest(0))}
	delivery := &proof.Delivery{Batches: []proof.Batch{batch}}
	for index, header := range c.Headers[max(0, len(c.Headers)-proof.MaxDeliveryLinks):] {
		if index == 0 {
			delivery.Links.Base = header.Parent
		}
		delivery.Links.Bodies = append(delivery.Links.Bodies, header.BodyDigest())
	}
	delivery.ChannelProof = proof.ChannelProof{Certified: c.addBlock(proof.Hash{}, leaf.Hash()), Receiver: to, LeafPath: proof.MerklePath{LeafCount: 1}}
	delivery.Encoded = delivery.AppendTo(nil)
	return delivery
}

// ProveMessage certifies a block with one message and returns its proof.
func (c *Chain) ProveMessage(to label.LedgerID, encoded []byte) proof.StatementProof {
	return c.SendMessages(to, encoded).ProveMessage(0, 0)
}
