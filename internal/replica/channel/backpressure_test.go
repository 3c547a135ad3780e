package channel

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

func TestBackpressureLimitsOnlyTheChannelsThatFillAnOutbox(t *testing.T) {
	const issuer, flooder, megabyte = 0, 1, 1 << 20
	for name, test := range map[string]struct {
		receiver                label.LedgerID
		outboxBytes, addedBytes uint64
		silence                 time.Duration
		otherSenders            []label.LedgerID
		otherBytes              int
		expectedCount           int
	}{
		"flood":              {issuer, 3 * megabyte, 2 * megabyte, 0, []label.LedgerID{2, 2}, 100, 3},
		"small_outbox":       {issuer, 2 * megabyte, 2 * megabyte, 0, []label.LedgerID{2, 2}, 100, 10},
		"unrelated_outbox":   {issuer, 9 * megabyte, megabyte / 2, 0, []label.LedgerID{2, 2}, 100, 10},
		"peer_is_down":       {issuer, 3 * megabyte, 2 * megabyte, time.Second, []label.LedgerID{2, 2}, 100, 10},
		"replies_to_sender":  {flooder, 3 * megabyte, 2 * megabyte, 0, []label.LedgerID{2, 2}, 100, 10},
		"no_dominant_sender": {issuer, 3 * megabyte, 2 * megabyte, 0, []label.LedgerID{2, 3, 4, 5}, megabyte / 5, 12},
		"two_flooders":       {issuer, 3 * megabyte, 2 * megabyte, 0, []label.LedgerID{2, 2, 2, 2, 3}, megabyte / 5, 2},
	} {
		selected := slices.Repeat([]*proof.Delivery{{Encoded: make([]byte, megabyte/4)}}, 8)
		selected[0].Certified.Header.Ledger = flooder
		for _, sender := range test.otherSenders {
			delivery := &proof.Delivery{Encoded: make([]byte, test.otherBytes)}
			delivery.Certified.Header.Ledger = sender
			selected = append(selected, delivery)
		}
		endpoint := &Endpoint{options: DefaultOptions(), peers: make([]peerState, 3)}
		peer := &endpoint.peers[test.receiver]
		peer.sentBytes, peer.waitingSince = test.outboxBytes-test.addedBytes, endpoint.certified.Header.Time.Add(-test.silence)

		var backpressure Backpressure
		backpressure.LimitDeliveries(endpoint, selected)
		peer.sentBytes = test.outboxBytes
		if count := len(backpressure.LimitDeliveries(endpoint, selected)); count != test.expectedCount {
			t.Errorf("%s: the second block has %d deliveries, expected %d", name, count, test.expectedCount)
		}
	}
}
