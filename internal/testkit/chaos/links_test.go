package chaos

import (
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/proof"
)

func TestLinkFaultAffectsALinkOrIsRefused(t *testing.T) {
	cluster := &Cluster{Network: &devnet.Network{Manifest: &proof.Manifest{Ledgers: make([]proof.LedgerInfo, 2)}}}
	replicas, err := Selector("*").resolveReplicas(t.Context(), cluster.Network)
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		target, peers     Selector
		isOneWay          bool
		expectedLinkCount int
	}{
		{target: "0", expectedLinkCount: 2 * 4 * 4},
		{target: "*", expectedLinkCount: 8 * 7},
		{target: "0,1", isOneWay: true, expectedLinkCount: 8 * 7},
		{target: "0", peers: "0", expectedLinkCount: 4 * 3},
		{target: "*", peers: "1/2", expectedLinkCount: 2 * 7},
		{target: "*", peers: "1/2", isOneWay: true, expectedLinkCount: 7},
		{target: "1/2", peers: "1/2"},
	} {
		fault := Fault{Kind: Delay, Delay: Duration{time.Second}, Target: test.target, Peers: test.peers, OneWay: test.isOneWay}
		resolved, err := cluster.resolveFault(t.Context(), fault)
		if errors.Is(err, ErrInvalidSchedule) != (test.expectedLinkCount == 0) {
			t.Fatalf("%v: error is %v, expected %d links", fault, err, test.expectedLinkCount)
		}
		linkCount := 0
		for _, sender := range replicas {
			var state processState
			resolved.applyTo(sender, &state)
			for receiverKey, link := range state.Links {
				if receiverKey != getLinkKey(sender) && link.Delay == time.Second {
					linkCount++
				}
			}
		}
		if linkCount != test.expectedLinkCount {
			t.Errorf("%v delays %d links, expected %d", fault, linkCount, test.expectedLinkCount)
		}
	}
}
