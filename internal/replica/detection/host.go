package detection

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/gossip"
	"github.com/tevora-clearing/tessera/internal/replica/resolver"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// host implements gossip.Host, resolver.Host and resolver.ChallengeHost.
type host struct{ *Detector }

// publish calls effect once the state that caused it has committed. After a revert, the caller's retry replaces it.
func (h host) publish(effect func()) {
	h.readPoint.AfterCommit(func(isCommitted bool) {
		if isCommitted {
			effect()
		}
	})
}

func (h host) sendFrame(to proof.ReplicaID, component byte, encoded []byte) {
	frame := slices.Concat([]byte{h.config.FrameKind, component}, encoded)
	h.publish(func() { h.loop.Send(to, frame) })
}

func (h host) SendGossip(to proof.ReplicaID, encoded []byte) {
	h.sendFrame(to, componentGossip, encoded)
}

func (h host) SendToResolver(to proof.ReplicaID, encoded []byte) {
	h.sendFrame(to, componentResolver, encoded)
}

func (h host) SendToChallenges(to proof.ReplicaID, encoded []byte) {
	h.sendFrame(to, componentChallenges, encoded)
}

func (h host) IsAccused(ledger label.LedgerID) bool { return h.isAccused(ledger) }

func (h host) IsBacklogged() bool {
	since, found := h.config.Channels.OldestPending()
	return found && h.loop.Now().Sub(since) > h.config.Options.Resolver.ParkedDelay
}

func (h host) SubmitAccusation(accusation proof.Accusation) { h.submitAccusation(accusation) }

func (h host) SubmitPayload(kind message.RequestKind, payload []byte) {
	h.publish(func() { h.config.SubmitPayload(kind, payload) })
}

func (h host) HandleOwnCertificate(certified proof.CertifiedHeader) {
	h.config.HandleOwnCertificate(certified)
}

// RunInBackground delays work until the archive has the blocks that the tables reflect.
func (h host) RunInBackground(work, done func()) {
	h.readPoint.AfterCommit(func(bool) {
		h.loop.RunWithoutTables(work, func() {
			if h.loop.Err() == nil {
				done()
			}
		})
	})
}

func (h host) GetReceivedHeight(ledger label.LedgerID) uint64 {
	return h.config.Channels.GetLinkedHeight(ledger)
}

func (h host) GetHead(ledger label.LedgerID) proof.CertifiedHeader {
	return h.config.Heads.GetHead(ledger)
}

func (h host) FindSegment(ledger label.LedgerID, height uint64, done func(*gossip.Segment)) {
	var segment *gossip.Segment
	h.RunInBackground(func() { segment = findSegment(h.config.Store, ledger, height) }, func() { done(segment) })
}

// findSegment skips unreadable blocks, since the ledger's other replicas also compare heads.
// A liar chooses receipt IDs, and with them which other blocks have the same index key. So any limit on
// the blocks would let it hide a fork; gossip bounds the number of concurrent searches instead.
func findSegment(store archive.Store, ledger label.LedgerID, height uint64) *gossip.Segment {
	heights, _ := store.FindHeights(gossip.IndexKey(ledger, height))
	for _, ownHeight := range heights {
		deliveries, _ := archive.ReadCertifiedDeliveries(store, ownHeight)
		for _, delivery := range deliveries {
			if segment := (gossip.Segment{Certified: delivery.Certified, Links: delivery.Links}); delivery.Sender() == ledger && segment.Covers(height) {
				return &segment
			}
		}
	}
	return nil
}

func newResolverArchive(keyring *proof.Keyring, store archive.Store) resolver.Archive {
	return resolver.Archive{
		Keyring: keyring, FindHeights: store.FindHeights, FindHeightsSince: store.FindHeightsSince, RestoreProof: compaction.RestoreProof,
		ReadBlock: func(height uint64) ([]*proof.Delivery, []proof.StatementProof, error) {
			return archive.ReadStatements(store, height)
		},
		CoversSince: func(since receipt.Timestamp) bool {
			isCovered, _ := archive.CoversSince(store, since)
			return isCovered
		},
	}
}
