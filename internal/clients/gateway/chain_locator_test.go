package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const outputVersion, searchedVersion = 1, 2

type searchStub struct{}

func (searchStub) LocateReceipts(_ context.Context, ids ...receipt.ID) ([]client.Receipt, error) {
	found := make([]client.Receipt, len(ids))
	for index := range found {
		found[index].State.Version = searchedVersion
	}
	return found, nil
}

func TestChainLocatorReusesOnlyCurrentOutputs(t *testing.T) {
	id := receipt.ID{1}
	for _, test := range []struct {
		name string
		// update runs after the predecessor's outcome is recorded.
		update          func(*chainLocator, *client.Outcome)
		otherInputs     []receipt.ID
		expectedVersion uint64
	}{
		{"recent", func(*chainLocator, *client.Outcome) {}, nil, outputVersion},
		{"with an unknown input", func(*chainLocator, *client.Outcome) {}, []receipt.ID{{2}}, searchedVersion},
		{"old", func(*chainLocator, *client.Outcome) { time.Sleep(maxOutputAge + 1) }, nil, searchedVersion},
		{"spent", func(l *chainLocator, _ *client.Outcome) { l.takeOutputs([]receipt.ID{id}) }, nil, searchedVersion},
		{"replayed", func(l *chainLocator, outcome *client.Outcome) { l.recordOutcome(outcome, false) }, nil, searchedVersion},
		{"unverified", func(l *chainLocator, outcome *client.Outcome) {
			outcome.IsSearchUnverified = true
			l.recordOutcome(outcome, true)
		}, nil, searchedVersion},
		{"tainted", func(l *chainLocator, outcome *client.Outcome) {
			outcome.Receipts[0].TaintedBy = label.NewSet(1)
			l.recordOutcome(outcome, true)
		}, nil, searchedVersion},
	} {
		synctest.Test(t, func(t *testing.T) {
			locator := &chainLocator{fallback: searchStub{}}
			output := message.ReceiptView{Status: message.StatusActive, State: receipt.State{ID: id, Version: outputVersion}}
			outcome := &client.Outcome{Status: client.Saved, Receipts: []message.ReceiptView{output}}
			locator.recordOutcome(outcome, true)
			test.update(locator, outcome)
			found, err := locator.LocateReceipts(t.Context(), append([]receipt.ID{id}, test.otherInputs...)...)
			if err != nil || found[0].State.Version != test.expectedVersion {
				t.Errorf("%s: found %+v with error %v, expected version %d", test.name, found, err, test.expectedVersion)
			}
		})
	}
}
