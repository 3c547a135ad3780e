package replica

import (
	"github.com/tevora-clearing/tessera/internal/replica/gossip"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// detectionHost implements gossip.Host, resolver.Host and resolver.ChallengeHost.
type detectionHost struct{ *Replica }

func (h detectionHost) SendGossip(to proof.ReplicaID, encoded []byte) {
	h.host.Send(to, append([]byte{FrameDetection, componentGossip}, encoded...))
}

func (h detectionHost) SendToResolver(to proof.ReplicaID, encoded []byte) {
	h.host.Send(to, append([]byte{FrameDetection, componentResolver}, encoded...))
}

func (h detectionHost) SendToChallenges(to proof.ReplicaID, encoded []byte) {
	h.host.Send(to, append([]byte{FrameDetection, componentChallenges}, encoded...))
}

// coversSince implements resolver.Archive.CoversSince.
func (h detectionHost) coversSince(since receipt.Timestamp) bool {
	height, time := h.store.FirstHeight()
	return height == 1 || (time > 0 && time < int64(since))
}

func (h detectionHost) IsAccused(ledger label.LedgerID) bool {
	return h.detection.faulty.Contains(ledger) || h.detection.accusations[ledger] != nil
}

func (h detectionHost) IsBacklogged() bool {
	since, found := h.endpoint.OldestPending()
	return found && h.now.Sub(since) > h.config.Options.Detection.Resolver.ParkedDelay
}

func (h detectionHost) SubmitAccusation(accusation proof.Accusation) {
	if accused := accusation.Accused(); !h.IsAccused(accused) {
		h.logger.Warn("submitting evidence", "accused", accused, "kind", accusation.KindName())
		h.detection.accusations[accused] = accusation
		h.SubmitPayload(accusation.RequestKind(), proof.EncodeAccusation(accusation))
	}
}

func (h detectionHost) SubmitPayload(kind message.RequestKind, payload []byte) {
	step := receipt.Timestamp(deadlineStep.Microseconds())
	request := message.Request{Kind: kind, Ledger: h.config.ID.Ledger, Deadline: (h.getLedgerTime()/step + 2) * step, Payload: payload}
	h.submitLocalRequest(request.AppendTo(nil))
}

func (h detectionHost) HandleOwnCertificate(certified proof.CertifiedHeader) {
	h.core.HandleCertificate(h.now, certified)
}

func (h detectionHost) RunInBackground(work, done func()) {
	h.host.RunInBackground(work, func(now receipt.Timestamp) {
		if h.now = now; h.err == nil {
			done()
		}
	})
}

func (h detectionHost) FindSegment(ledger label.LedgerID, height uint64, done func(*gossip.Segment)) {
	var segment *gossip.Segment
	h.RunInBackground(func() { segment = findSegment(h.store, ledger, height) }, func() { done(segment) })
}

// findSegment skips unreadable blocks, since the ledger's other replicas also compare heads.
// A liar chooses receipt IDs, and with them which other blocks share the index key. So any limit on
// the blocks would let it hide a fork; gossip bounds the number of concurrent searches instead.
func findSegment(store Store, ledger label.LedgerID, height uint64) *gossip.Segment {
	heights, _ := store.FindHeights(gossip.IndexKey(ledger, height))
	for _, ownHeight := range heights {
		deliveries, _ := readDeliveries(store, ownHeight)
		for _, delivery := range deliveries {
			if segment := (gossip.Segment{Certified: delivery.Certified, Links: delivery.Links}); delivery.Sender() == ledger && segment.Covers(height) {
				return &segment
			}
		}
	}
	return nil
}

// readStatements returns the deliveries and relayed statements of a block. It is safe on any thread.
func (h detectionHost) readStatements(height uint64) (deliveries []*proof.Delivery, relayed []proof.StatementProof, err error) {
	payload, err := readPayload(h.store, height)
	if err != nil {
		return nil, nil, err
	}
	for _, encoded := range payload.Requests {
		if len(encoded) == 0 || message.RequestKind(encoded[0]) != message.RequestRelay {
			continue
		}
		request, err := message.ParseRequest(encoded)
		if err != nil {
			return nil, nil, err
		}
		relay, err := proof.ParseRelay(request.Payload)
		if err != nil {
			return nil, nil, err
		}
		relayed = append(relayed, relay.Statements...)
	}
	deliveries, err = payload.parseDeliveries()
	return deliveries, relayed, err
}
