package statesync

import (
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

const (
	// leaseDuration is how long a snapshot stays open after a peer last asked for it.
	leaseDuration = 60 * time.Second
	// maxReadsPerPeer bounds one peer's requests in progress. The excess is dropped.
	maxReadsPerPeer = maxChunksInFlight + 2
)

// lease keeps a snapshot readable after a later one has replaced it.
type lease struct {
	offer  Offer
	reader storagetypes.SnapshotReader
}

// session is what this replica holds for one requesting peer.
type session struct {
	leases     []lease // at most maxOffers, ascending
	expiryTime clock.Instant
	readCount  int
}

func (s *session) findReader(height uint64) storagetypes.SnapshotReader {
	for _, held := range s.leases {
		if held.offer.Height == height {
			return held.reader
		}
	}
	return nil
}

// retainLeases releases the leases at all other heights.
func (s *session) retainLeases(heights ...uint64) {
	s.leases = slices.DeleteFunc(s.leases, func(held lease) bool {
		if slices.Contains(heights, held.offer.Height) {
			return false
		}
		_ = held.reader.Close() // The file is read-only.
		return true
	})
}

func (s *Syncer) expireLeases(now clock.Instant) clock.Instant {
	next, leasedHeight := s.advanceFragments(now), uint64(math.MaxUint64)
	for index := range s.sessions {
		if peer := &s.sessions[index]; now >= peer.expiryTime {
			peer.retainLeases()
		} else if len(peer.leases) > 0 {
			next, leasedHeight = min(next, peer.expiryTime), min(leasedHeight, peer.leases[0].offer.Height)
		}
	}
	s.store.SetLeasedHeight(leasedHeight)
	return next
}

// handleRequest leaves unanswered what it cannot read: the peer asks the others.
func (s *Syncer) handleRequest(now clock.Instant, from uint8, request *Message) {
	peer := &s.sessions[from]
	if request.Kind == KindOfferRequest {
		peer.expiryTime = now.Add(leaseDuration)
		s.host.Send(from, &Message{Kind: KindOffers, Offers: s.renewLeases(peer, request.Height)})
		return
	}
	if peer.readCount == maxReadsPerPeer {
		return
	}
	peer.readCount++
	reader := peer.findReader(request.Height)
	var response *Message
	var large *largeResponse
	s.host.RunInBackground(func() {
		response = s.readResponse(request, reader)
		large = encodeLargeResponse(response)
	}, func(now clock.Instant) {
		peer.readCount--
		if large != nil {
			s.findExchange(from, response.Kind).outgoing = *large
			s.sendFragment(now, from, response.Kind, 0)
		} else if response != nil {
			s.host.Send(from, response)
		}
	})
}

func (s *Syncer) renewLeases(peer *session, fetchedHeight uint64) (offers []Offer) {
	latestHeight := s.store.SnapshotHeight()
	peer.retainLeases(fetchedHeight, latestHeight)
	if latestHeight > 0 && peer.findReader(latestHeight) == nil {
		if reader, err := s.store.OpenSnapshot(latestHeight); err == nil {
			peer.leases = append(peer.leases, lease{Offer{latestHeight, reader.Snapshot().Digest()}, reader})
		}
	}
	for _, held := range peer.leases {
		offers = append(offers, held.offer)
	}
	return offers
}

// readResponse runs in the background. reader is nil without a lease on the height.
func (s *Syncer) readResponse(request *Message, reader storagetypes.SnapshotReader) *Message {
	response := &Message{Kind: request.Kind + 1, Height: request.Height, Index: request.Index}
	var err error
	switch {
	case request.Kind == KindEntriesRequest || request.Kind == KindCompactEntriesRequest:
		response.Entries, err = s.readEntries(request)
		if request.Kind == KindCompactEntriesRequest && request.Index == withAttestations && s.attester != nil {
			s.attester.attachAttestations(response)
		}
	case request.Kind == KindAttestationRequest && s.attester != nil:
		response.Data = s.attester.signWindow(request.Height)
	case request.Kind == KindDigestsRequest || request.Kind == KindCompactDigestsRequest:
		var entries []storagetypes.Entry
		entries, err = s.readEntries(request)
		response.Digests = computeDigests(entries)
	case request.Kind == KindChunkRequest && len(request.Digests) > 0:
		response.Data, err = s.store.ReadFileChunk(request.Digests[0], int(request.Count))
	case reader == nil:
		return nil
	case request.Kind == KindDescriptionRequest:
		response.Snapshot = reader.Snapshot()
	default:
		response.Data, err = reader.ReadChunk(int(request.Index))
	}
	if err != nil {
		return nil
	}
	return response
}
