package client

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// In each case destinationLedger settles an order at height 2, just after its scan.
func TestHoldingsIncludeSettlementDuringListing(t *testing.T) {
	inputID, outputID := receipt.ID{1}, receipt.ID{2}
	for name, test := range map[string]struct {
		statusAtSource message.Status
		outputID       receipt.ID
		isSold         bool
		expected       []receipt.ID
	}{
		"missed by both scans":       {message.StatusMoved, inputID, false, []receipt.ID{inputID}},
		"input replaced by a new ID": {message.StatusOutgoing, outputID, false, []receipt.ID{outputID}},
		"transferred to a new owner": {message.StatusOutgoing, inputID, true, nil},
		"invented settlement":        {message.StatusActive, inputID, true, []receipt.ID{inputID}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeNetwork(t)
			network.connectToLedgers(t)
			input, output := network.newView(inputID, 0, sourceLedger), network.newView(test.outputID, 1, destinationLedger)
			input.Status, input.MovedTo = test.statusAtSource, destinationLedger
			if test.isSold {
				output.State.Owner[0] ^= 1
			}
			settled := message.Event{Kind: message.EventSettled, Receipts: []message.ReceiptView{*output}, Inputs: []message.SettledInput{
				{ReceiptVersion: message.ReceiptVersion{ID: inputID}, Source: sourceLedger, SourceHeight: 1, OutputCount: 1},
			}}
			var isScanned, isFeedRead atomic.Bool
			network.setScript(fakeScript{
				query: func(replica proof.ReplicaID, query *api.Query) []byte {
					switch isDestination := replica.Ledger == destinationLedger; {
					case query.Kind == api.QueryHeight && isDestination && isScanned.Load():
						return encodeQuery(2)
					case query.Kind == api.QueryHeight:
						return encodeQuery(1)
					case query.Kind == api.QueryFeed:
						isFeedRead.Store(true)
						return encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{{Height: 2, Event: settled.AppendTo(nil)}}})
					case isDestination:
						isScanned.Store(true)
						return encodeQuery(api.HoldingsResult{IsLastRange: true})
					}
					return encodeQuery(api.HoldingsResult{ReceiptIDs: inputID[:], IsLastRange: true})
				},
				read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
					if replica.Ledger == sourceLedger {
						return input
					} else if id == test.outputID && isFeedRead.Load() {
						return output
					}
					return &message.ReceiptView{State: receipt.State{ID: id}}
				},
			})
			owner, ledgers := Owner{PublicKey: network.owner.PublicKey()}, label.NewSet(sourceLedger, destinationLedger)
			views, unavailable, err := network.client.ListHoldings(newContext(t, hangTimeout), owner, ledgers)
			requireNoError(t, err)
			var ids []receipt.ID
			for _, view := range views {
				ids = append(ids, view.State.ID)
			}
			if !slices.Equal(ids, test.expected) || !unavailable.IsEmpty() {
				t.Fatalf("holdings are %v with unavailable ledgers %v, expected %v and none", ids, unavailable, test.expected)
			}
		})
	}
}

func TestLyingAndLaggingReplicaCannotHideLastRange(t *testing.T) {
	t.Parallel()
	owned := receipt.ID{1}
	for liar := range uint8(proof.ReplicaCount) {
		network := startFakeNetwork(t)
		network.setScript(fakeScript{
			query: func(replica proof.ReplicaID, query *api.Query) []byte {
				height := uint64(2) // Each block fills one range.
				if replica.Index == liar || replica.Index == (liar+1)%proof.ReplicaCount {
					height--
				}
				if query.Kind == api.QueryHeight {
					return encodeQuery(height)
				}
				switch parameters := decodeQuery[api.HoldingsQuery](t, query); {
				case replica.Index != liar && parameters.MinHeight > height:
					return nil
				case parameters.RangeIndex == 0 || height == 1:
					return encodeQuery(api.HoldingsResult{IsLastRange: height == 1})
				}
				return encodeQuery(api.HoldingsResult{ReceiptIDs: owned[:], IsLastRange: true})
			},
			read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
				return network.newView(id, 0, replica.Ledger)
			},
		})
		views, _, err := network.client.ListHoldings(newContext(t, hangTimeout), Owner{PublicKey: network.owner.PublicKey()}, label.NewSet(sourceLedger))
		requireNoError(t, err)
		if len(views) != 1 {
			t.Errorf("with lying replica %d the receipt count is %d, expected 1", liar, len(views))
		}
	}
}

// The source creates and exports a version after it reported its first height,
// and the destination consumes it before it reports its own.
func TestHoldingsOmitVersionConsumedBeforeStartHeight(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	input, output := network.newView(receipt.ID{1}, 1, sourceLedger), network.newView(receipt.ID{2}, 0, destinationLedger)
	restored := message.Event{Kind: message.EventRestored, Reason: message.ReasonExpired, Receipts: []message.ReceiptView{*input}}
	exported := message.Event{Kind: message.EventExported, Ledger: destinationLedger, Versions: []message.ReceiptVersion{listing.GetVersion(input)}}
	input.Status = message.StatusConsumed
	var hasAnswered [proof.ReplicaCount]atomic.Bool
	network.setScript(fakeScript{
		query: func(replica proof.ReplicaID, query *api.Query) []byte {
			switch isSource := replica.Ledger == sourceLedger; {
			case query.Kind == api.QueryHeight && isSource && hasAnswered[replica.Index].Swap(true):
				return encodeQuery(2)
			case query.Kind == api.QueryHeight:
				return encodeQuery(1)
			case query.Kind == api.QueryFeed:
				return encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{
					{Height: 2, Event: restored.AppendTo(nil)}, {Height: 2, Event: exported.AppendTo(nil)},
				}})
			case isSource:
				return encodeQuery(api.HoldingsResult{IsLastRange: true})
			}
			return encodeQuery(api.HoldingsResult{ReceiptIDs: output.State.ID[:], IsLastRange: true})
		},
		read: func(replica proof.ReplicaID, _ receipt.ID) *message.ReceiptView {
			if replica.Ledger == sourceLedger {
				return input
			}
			return output
		},
	})
	owner := Owner{PublicKey: network.owner.PublicKey()}
	views, _, err := network.client.ListHoldings(newContext(t, hangTimeout), owner, label.NewSet(sourceLedger, destinationLedger))
	requireNoError(t, err)
	if len(views) != 1 || views[0].State.ID != output.State.ID {
		t.Fatalf("holdings have %d receipts, expected only %v", len(views), output.State.ID)
	}
}

func TestPlantedCopyDoesNotHideHolding(t *testing.T) {
	t.Parallel()
	network, id := startFakeNetwork(t), receipt.ID{1}
	network.setScript(fakeScript{
		query: func(_ proof.ReplicaID, query *api.Query) []byte {
			if query.Kind == api.QueryHeight {
				return encodeQuery(1)
			}
			return encodeQuery(api.HoldingsResult{ReceiptIDs: id[:], IsLastRange: true})
		},
		read: func(replica proof.ReplicaID, _ receipt.ID) *message.ReceiptView {
			return network.newView(id, uint64(replica.Ledger), replica.Ledger)
		},
	})
	owner := Owner{PublicKey: network.owner.PublicKey()}
	views, _, err := network.client.ListHoldings(newContext(t, hangTimeout), owner, label.NewSet(sourceLedger, thirdLedger))
	requireNoError(t, err)
	if len(views) != 2 || views[1].State.Controller != sourceLedger {
		t.Fatalf("holdings have %d receipts, expected the copy and then the receipt at ledger %d", len(views), sourceLedger)
	}
}

// No replica answers the certified read that getHeight also tries.
func TestHoldingsUseHeightsThatArriveLate(t *testing.T) {
	t.Parallel()
	network, owned := startFakeNetwork(t), receipt.ID{1}
	answerTime := time.Now().Add(2 * quorumHeightTimeout)
	network.setScript(fakeScript{
		query: func(_ proof.ReplicaID, query *api.Query) []byte {
			if query.Kind == api.QueryHeight {
				time.Sleep(time.Until(answerTime))
				return encodeQuery(1)
			}
			return encodeQuery(api.HoldingsResult{ReceiptIDs: owned[:], IsLastRange: true})
		},
		read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
			return network.newView(id, 0, replica.Ledger)
		},
	})
	views, unavailable, err := network.client.ListHoldings(newContext(t, hangTimeout), Owner{PublicKey: network.owner.PublicKey()}, label.NewSet(sourceLedger))
	if err != nil || len(views) != 1 || !unavailable.IsEmpty() {
		t.Fatalf("holdings have %d receipts, unavailable ledgers %v and error %v, expected 1 receipt", len(views), unavailable, err)
	}
}
