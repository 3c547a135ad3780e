package sim

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/statesync"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
)

func forgePayload(change func(*blockdata.Payload)) func(*storagetypes.Entry) {
	return func(entry *storagetypes.Entry) {
		block, _ := consensus.ParseBlock(entry.Block)
		payload, _ := blockdata.ParsePayload(block.Payload)
		change(&payload)
		block.Payload = payload.Encode()
		entry.Block = block.AppendTo(nil)
	}
}

func forgeDeliveries(hasProof bool, change func(*proof.Delivery)) func(*storagetypes.Entry) {
	return forgePayload(func(payload *blockdata.Payload) {
		deliveries, _ := payload.ParseDeliveries()
		for index, delivery := range deliveries {
			if compaction.HasProof(delivery) == hasProof {
				change(delivery)
				payload.Deliveries[index] = delivery.AppendTo(nil)
			}
		}
	})
}

var historyForgeries = map[string]func(*storagetypes.Entry){
	"time":              func(entry *storagetypes.Entry) { entry.Time++ },
	"height":            func(entry *storagetypes.Entry) { entry.Height-- },
	"hidden events":     func(entry *storagetypes.Entry) { entry.Events = nil },
	"hidden outlines":   func(entry *storagetypes.Entry) { entry.ProofOutlines = nil },
	"repeated events":   func(entry *storagetypes.Entry) { entry.Events = bytes.Repeat(entry.Events, 2) },
	"hidden requests":   forgePayload(func(p *blockdata.Payload) { p.Requests = nil }),
	"added request":     forgePayload(func(p *blockdata.Payload) { p.Requests = append(p.Requests, []byte{1}) }),
	"hidden deliveries": forgePayload(func(p *blockdata.Payload) { p.Deliveries = nil }),
	"added acknowledgement": forgePayload(func(p *blockdata.Payload) {
		deliveries, _ := p.ParseDeliveries()
		for _, delivery := range deliveries {
			delivery.Batches = nil
			p.Deliveries = append(p.Deliveries, delivery.AppendTo(nil))
		}
	}),
	"hidden messages":         forgeDeliveries(false, func(d *proof.Delivery) { d.Batches[0].Messages = nil }),
	"data in a removed proof": forgeDeliveries(false, func(d *proof.Delivery) { d.Acknowledged++ }),
	"invalid path":            forgeDeliveries(true, func(d *proof.Delivery) { d.Acknowledged++ }),
	"invalid certificate":     forgeDeliveries(true, func(d *proof.Delivery) { d.Certified.Header.Time++ }),
	"hidden proof": forgeDeliveries(true, func(d *proof.Delivery) {
		sender := d.Sender()
		d.ChannelProof, d.Links = proof.ChannelProof{}, proof.Links{}
		d.Certified.Header.Ledger, d.Certified.Certificate.Signers = sender, 1<<proof.QuorumSize-1
	}),
}

func TestOneReplicaCannotForgeHistory(t *testing.T) {
	runScenario(t, DefaultOptions(1).WithFrequentCompactions(), func(s scenario) {
		s.issueToSource()
		s.compactHistory(source)
		node, height := s.Replicas(source)[0], compaction.GetWindowEnd(1)
		var entries []storagetypes.Entry
		for entry, err := range compaction.IterateEntries(1, height, node.store.ReadEntry) {
			s.expect(err == nil, "read the compact entries: %v", err)
			entries = append(entries, entry)
		}
		for name, forge := range historyForgeries {
			forgedCount := 0
			for index, entry := range entries {
				sent, expectedCount := slices.Clone(entries[index:]), len(entries)-index
				forge(&sent[0])
				if sent[0].Digest() != entry.Digest() {
					forgedCount, expectedCount = forgedCount+1, 0
				}
				provenCount := len(statesync.SelectProvenEntries(node.keyring, entry.Height, sent, node.store.ReadEntry))
				s.expect(provenCount == expectedCount, "%s at height %d: %d entries are proven, expected %d", name, entry.Height, provenCount, expectedCount)
			}
			s.expect(forgedCount > 0, "%s changes no entry", name)
		}
	})
}
