package statesync

import (
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/proof"
)

// maxForkCheckRequests ends a check whose peers have deleted the height, and so can show no fork.
const maxForkCheckRequests = 4

// forkCheck compares the last header of a damaged log with the peers' header at that height.
// A replay shows a fork only if a logged block follows the snapshot that it starts from.
type forkCheck struct {
	header       proof.Header
	requestCount int
	retryTime    clock.Instant
	// responders get one verification per request, as in entryRepair.
	responders, matchingPeers proof.SignerSet
}

// advanceForkCheck reports whether a snapshot may replace the whole log.
func (s *Syncer) advanceForkCheck(now clock.Instant) (isFinished bool) {
	check := &s.forkCheck
	switch {
	case check.matchingPeers.Len() >= attestationQuorum:
		return true
	case now < check.retryTime:
		return false
	case check.requestCount == maxForkCheckRequests:
		return true
	}
	entry, readErr := s.store.ReadEntry(s.store.CommittedHeight())
	certified, parseErr := proof.ParseCertifiedHeader(entry.CertifiedHeader)
	if readErr != nil || parseErr != nil {
		return true // The damage has left no header to compare.
	}
	check.header, check.retryTime, check.responders = certified.Header, now.Add(minRequestTimeout), 0
	check.requestCount++
	for peer := range s.iteratePeers {
		s.sendRequest(peer, &Message{Kind: KindEntriesRequest, Height: entry.Height, Count: 1})
		s.sendRequest(peer, &Message{Kind: KindCompactEntriesRequest, Height: entry.Height, Count: 1})
	}
	return false
}

func (s *Syncer) handleForkCheckResponse(from uint8, response *Message) {
	check := &s.forkCheck
	if check.requestCount == 0 || check.responders.Contains(from) || len(response.Entries) != 1 || response.Entries[0].Height != check.header.Height {
		return
	}
	check.responders |= 1 << from
	certified, err := proof.ParseCertifiedHeader(response.Entries[0].CertifiedHeader)
	switch {
	case err != nil:
	case certified.Header == check.header:
		check.matchingPeers |= 1 << from
	case certified.Header.Epoch == check.header.Epoch && s.host.VerifyCertificates(response.Entries) == nil:
		s.err = fmt.Errorf("%w: the log has header %x at height %d, and replica %d has %x",
			consensus.ErrForked, check.header.Hash(), check.header.Height, from, certified.Header.Hash())
	}
}
