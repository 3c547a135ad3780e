package statesync

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// provingNode accepts the entries of one peer, as for blocks whose headers prove them.
type provingNode struct{ *node }

func (provingNode) SelectProvenEntries(_ uint64, entries []storagetypes.Entry, _ ReadEntryFunc) []storagetypes.Entry {
	return entries
}

func denyEntries(message *Message) { message.Entries, message.Digests = nil, nil }

func TestHistoryIsCopyingUntilSingleSourceHasSentIt(t *testing.T) {
	for name, changeFirstPeerMessage := range map[string]func(*Message){"pruned_peer": denyEntries, "lying_peer": sendSurplusDigests} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			wiped := c.nodes[0]
			wiped.syncer = New(0, wiped.store, provingNode{wiped})
			c.filter = func(from uint8, message *Message) bool {
				switch from {
				case 1:
					changeFirstPeerMessage(message)
				case 2:
					denyEntries(message)
				}
				return true
			}
			lastHeight := c.commitLargeBlocks(4)
			c.runUntil(2*maxRequestTimeout, func() bool {
				_, isCopying := wiped.syncer.GetMissingHistory()
				return wiped.store.CommittedHeight() == lastHeight && !isCopying
			})
			if _, err := wiped.store.ReadEntry(1); err != nil {
				height, isCopying := wiped.syncer.GetMissingHistory()
				t.Fatalf("missing height is %d and isCopying is %t after %v", height, isCopying, c.now.Sub(0))
			}
		})
	}
}
