package statesync

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/proof"
)

// The events of one block can exceed the transport's frame limit. The response is then replaced by
// its first fragment, and the requester pulls the others one at a time. Each repetition
// of the original request brings the first fragment again, which resumes the transfer.

const (
	// maxUnfragmentedBytes bounds the entries of a response, and leaves room in a frame for its other fields.
	maxUnfragmentedBytes = 60 << 20
	fragmentBytes        = 2 << 20
	// maxUnattestedFragments bounds the memory for a response whose size only one peer claims.
	maxUnattestedFragments = 64
	// fragmentRetryDelay precedes the only repetition of a fragment request. More would congest a slow link.
	fragmentRetryDelay = 4 * time.Second
)

// fragmentedKinds are the responses that contain entries.
var fragmentedKinds = [...]Kind{KindDescription, KindEntries, KindCompactEntries}

// largeResponse is an encoded Message, or at the requester a prefix of it.
type largeResponse struct {
	digest        [32]byte
	encoded       []byte
	fragmentCount uint32
	expiryTime    clock.Instant
}

// fragmentExchange has the transfers of one of fragmentedKinds with one peer.
type fragmentExchange struct {
	outgoing, incoming largeResponse
	// isAwaited is set from a request until its fragmented response has been handled.
	isAwaited bool
	// retryTime is 0 unless a fragment request may have to be repeated.
	retryTime clock.Instant
}

func countFragments(encoded []byte) uint32 {
	return uint32((len(encoded) + fragmentBytes - 1) / fragmentBytes)
}

// findExchange returns nil for a kind that is never fragmented.
func (s *Syncer) findExchange(peer uint8, responseKind Kind) *fragmentExchange {
	index := slices.Index(fragmentedKinds[:], responseKind)
	if index < 0 {
		return nil
	}
	return &s.exchanges[peer][index]
}

// sendRequest sends a request whose response may be fragmented.
func (s *Syncer) sendRequest(peer uint8, request *Message) {
	if exchange := s.findExchange(peer, request.Kind+1); exchange != nil {
		exchange.isAwaited = true
	}
	s.host.Send(peer, request)
}

// encodeLargeResponse returns nil if response is nil or fits in one frame.
func encodeLargeResponse(response *Message) *largeResponse {
	if response == nil || response.countEntryBytes() <= maxUnfragmentedBytes {
		return nil
	}
	encoded := response.AppendTo(nil)
	return &largeResponse{digest: sha256.Sum256(encoded), encoded: encoded, fragmentCount: countFragments(encoded)}
}

func (s *Syncer) sendFragment(now clock.Instant, peer uint8, responseKind Kind, index uint32) {
	outgoing := &s.findExchange(peer, responseKind).outgoing
	outgoing.expiryTime = now.Add(leaseDuration)
	data := outgoing.encoded[int(index)*fragmentBytes:]
	s.host.Send(peer, &Message{
		Kind: KindFragment, Height: uint64(responseKind), Digests: [][32]byte{outgoing.digest},
		Index: index, Count: outgoing.fragmentCount, Data: data[:min(len(data), fragmentBytes)],
	})
}

func (s *Syncer) handleFragmentRequest(now clock.Instant, from uint8, request *Message) {
	exchange := s.findExchange(from, Kind(request.Height))
	if exchange != nil && request.Index < exchange.outgoing.fragmentCount && slices.Contains(request.Digests, exchange.outgoing.digest) {
		s.sendFragment(now, from, Kind(request.Height), request.Index)
	}
}

func (s *Syncer) handleFragment(now clock.Instant, from uint8, fragment *Message) {
	responseKind := Kind(fragment.Height)
	exchange := s.findExchange(from, responseKind)
	if exchange == nil || !exchange.isAwaited || len(fragment.Digests) != 1 || len(fragment.Data) > fragmentBytes {
		return
	}
	incoming := &exchange.incoming
	if fragment.Index == 0 && fragment.Digests[0] != incoming.digest {
		*incoming = largeResponse{digest: fragment.Digests[0], fragmentCount: fragment.Count}
	}
	isNext := fragment.Digests[0] == incoming.digest && fragment.Index < incoming.fragmentCount && int(fragment.Index)*fragmentBytes == len(incoming.encoded)
	isSizeAccepted := incoming.fragmentCount <= maxUnattestedFragments || s.isSizeAttested(responseKind, incoming.fragmentCount)
	if isNext && (fragment.Index == 0 || isSizeAccepted) {
		incoming.encoded = append(incoming.encoded, fragment.Data...)
	} else if fragment.Index > 0 {
		return
	}
	incoming.expiryTime = now.Add(leaseDuration)
	switch {
	case countFragments(incoming.encoded) == incoming.fragmentCount:
		// It is kept until it expires, because the request may have timed out during the transfer.
		exchange.isAwaited, exchange.retryTime = false, 0
		s.HandleMessage(now, from, incoming.encoded)
	case isSizeAccepted:
		exchange.retryTime = now.Add(fragmentRetryDelay)
		s.requestNextFragment(from, responseKind)
	}
}

func (s *Syncer) requestNextFragment(peer uint8, responseKind Kind) {
	incoming := &s.findExchange(peer, responseKind).incoming
	s.host.Send(peer, &Message{Kind: KindFragmentRequest, Height: uint64(responseKind), Digests: [][32]byte{incoming.digest}, Index: countFragments(incoming.encoded)})
}

func (s *Syncer) isSizeAttested(responseKind Kind, fragmentCount uint32) bool {
	var attesters proof.SignerSet
	for peer := range s.iteratePeers {
		// Honest responses differ by a few bytes.
		if s.findExchange(peer, responseKind).incoming.fragmentCount >= fragmentCount-1 {
			attesters |= 1 << peer
		}
	}
	return attesters.Len() >= attestationQuorum
}

// advanceFragments repeats requests and frees the idle transfers. It returns when to call it again.
func (s *Syncer) advanceFragments(now clock.Instant) clock.Instant {
	next := clock.Never
	for peer := range s.exchanges {
		for index := range s.exchanges[peer] {
			exchange := &s.exchanges[peer][index]
			if exchange.retryTime > now {
				next = min(next, exchange.retryTime)
			} else if exchange.retryTime > 0 {
				exchange.retryTime = 0
				s.requestNextFragment(uint8(peer), fragmentedKinds[index])
			}
			for _, response := range [...]*largeResponse{&exchange.outgoing, &exchange.incoming} {
				if now >= response.expiryTime {
					*response = largeResponse{}
				} else {
					next = min(next, response.expiryTime)
				}
			}
		}
	}
	return next
}
