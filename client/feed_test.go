package client

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func TestWaitForFeedReadsOnlyTheLedgerWithActivity(t *testing.T) {
	t.Parallel()
	const activeSequence = 2
	network := startFakeNetwork(t)
	owner := Owner{PublicKey: network.owner.PublicKey(), Signer: network.owner}
	var otherQueryCount atomic.Int64
	network.setScript(fakeScript{query: func(replica proof.ReplicaID, query *api.Query) []byte {
		switch {
		case query.Kind == api.QueryActivity:
			parameters, _ := api.ParseActivityQuery(query.Body)
			result := api.ActivityResult{Height: min(parameters.Sequence, activeSequence)}
			if replica.Ledger == destinationLedger && parameters.Sequence == activeSequence {
				result.Owners = []api.OwnerActivity{{Owner: owner.PublicKey, Height: activeSequence}}
			}
			return encodeQuery(result)
		case replica.Ledger != destinationLedger:
			otherQueryCount.Add(1)
			return nil
		case query.Kind == api.QueryHeight:
			return encodeQuery(activeSequence)
		}
		event := message.Event{Kind: message.EventExported, Versions: make([]message.ReceiptVersion, 1)}
		return encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{{Height: activeSequence, Event: event.AppendTo(nil)}}})
	}})
	var position FeedPosition
	page, err := network.client.WaitForFeed(t.Context(), owner, label.NewRangeSet(3), &position, 10, hangTimeout)
	requireNoError(t, err)
	if len(page.Events) != 1 || position.Heights[destinationLedger] != activeSequence || otherQueryCount.Load() > 0 {
		t.Errorf("%d events end at %v after %d queries of idle ledgers, expected 1 event and no such query", len(page.Events), position.Heights, otherQueryCount.Load())
	}
}

type faultySigner struct{ Signer }

func (s faultySigner) Sign([32]byte) [64]byte { return s.Signer.Sign([32]byte{}) }

func TestFeedReportsASignerWhoseSignatureIsInvalid(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	_, err := network.client.ReadFeed(t.Context(), Owner{PublicKey: network.owner.PublicKey(), Signer: faultySigner{network.owner}}, label.NewSet(sourceLedger), nil)
	if !errors.Is(err, ErrPermissionDenied) {
		t.Errorf("error is %v, expected ErrPermissionDenied", err)
	}
}
