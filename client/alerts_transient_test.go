package client

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestDisputeThatEndsBetweenTwoReadsIsAlerted(t *testing.T) {
	t.Parallel()
	exporters := label.NewSet(sourceLedger)
	newDisputed := func(openedHeight uint64) api.SuspectsResult {
		return api.SuspectsResult{Suspects: api.Suspects{Disputed: exporters}, OpenedHeights: map[label.LedgerID]uint64{sourceLedger: openedHeight}}
	}
	newAnswered := func(openedHeight uint64) api.SuspectsResult {
		return api.SuspectsResult{Answered: map[label.LedgerID]api.AnsweredChallenge{sourceLedger: {OpenedHeight: openedHeight, AnswerHeight: openedHeight + 5}}}
	}
	// The owner holds two receipts throughout, and a third from height 18 on.
	for name, test := range map[string]struct {
		reads          []api.SuspectsResult
		expectedCounts []int
	}{
		"missed":                {[]api.SuspectsResult{{}, newAnswered(10), newAnswered(10)}, []int{0, 2, 0}},
		"before the first read": {[]api.SuspectsResult{newAnswered(10), newAnswered(10), newAnswered(20)}, []int{0, 0, 3}},
		"reported":              {[]api.SuspectsResult{newDisputed(20), newAnswered(20)}, []int{3, 0}},
		"reported, then missed": {[]api.SuspectsResult{newDisputed(20), newAnswered(30)}, []int{3, 3}},
		"missed, then present":  {[]api.SuspectsResult{{}, newAnswered(10), newDisputed(20)}, []int{0, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			network, cursor := startFakeNetwork(t), []byte("{}")
			for index, suspects := range test.reads {
				alerts := readAlertPages(t, network, suspects, suspects.Disputed, &cursor)
				if len(alerts) != test.expectedCounts[index] {
					t.Fatalf("alert count is %d at read %d, expected %d", len(alerts), index, test.expectedCounts[index])
				}
				for _, alert := range alerts {
					if alert.DisputedBy != exporters || alert.AnsweredBy != exporters.Subtract(suspects.Disputed) {
						t.Errorf("read %d has an alert with DisputedBy %v and AnsweredBy %v", index, alert.DisputedBy, alert.AnsweredBy)
					}
				}
			}
		})
	}
}

func TestDisputeThatEndsBetweenPollAndListingIsAlerted(t *testing.T) {
	network, cursor := startFakeNetwork(t), []byte("{}")
	polled := api.SuspectsResult{Suspects: api.Suspects{Disputed: label.NewSet(sourceLedger)}, OpenedHeights: map[label.LedgerID]uint64{sourceLedger: 20}}
	answered := api.SuspectsResult{Answered: map[label.LedgerID]api.AnsweredChallenge{sourceLedger: {OpenedHeight: 20, AnswerHeight: 25}}}
	alerts := append(readAlertPages(t, network, polled, label.Set{}, &cursor), readAlertPages(t, network, answered, label.Set{}, &cursor)...)
	if len(alerts) != 3 {
		t.Errorf("alert count is %d, expected 3", len(alerts))
	}
}

func TestEndedDisputeOfAnExporterThatIsEndorsedAwayIsAlerted(t *testing.T) {
	knownbug.ExpectFailure(t, "alert count is 0", func(t *testing.T) {
		network, cursor := startFakeNetwork(t), []byte("{}")
		readAlertPages(t, network, api.SuspectsResult{}, label.Set{}, &cursor)
		answered := api.SuspectsResult{Answered: map[label.LedgerID]api.AnsweredChallenge{thirdLedger: {OpenedHeight: 20, AnswerHeight: 25}}}
		if alerts := readAlertPages(t, network, answered, label.Set{}, &cursor); len(alerts) != 3 {
			t.Errorf("alert count is %d, expected 3", len(alerts))
		}
	})
}

// readAlertPages reads one alert at a time from a ledger that reports suspects, and advances the encoded AlertPosition in cursor.
func readAlertPages(t *testing.T, network *fakeNetwork, suspects api.SuspectsResult, disputedBy label.Set, cursor *[]byte) (alerts []Alert) {
	var ids []byte
	views := map[receipt.ID]*message.ReceiptView{}
	for _, id := range []receipt.ID{{1}, {2}, {3}} {
		ids, views[id] = append(ids, id[:]...), network.newView(id, 1, destinationLedger)
		views[id].Label.DisputedBy, views[id].Label.Removed = disputedBy, label.NewSet(thirdLedger)
	}
	arrival := message.Event{Kind: message.EventSettled, Receipts: []message.ReceiptView{*views[receipt.ID{3}]}}
	answers := map[string]any{
		api.QueryHeight: 100, api.QuerySuspects: suspects, api.QueryHoldings: api.HoldingsResult{ReceiptIDs: ids, IsLastRange: true}, api.QueryFeed: api.EventsResult{},
	}
	network.setScript(fakeScript{
		query: func(_ proof.ReplicaID, query *api.Query) []byte {
			var feed api.FeedQuery
			if query.Kind == api.QueryFeed && json.Unmarshal(query.Body, &feed) == nil && feed.FromHeight <= 18 {
				return encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{{Height: 18, Event: arrival.AppendTo(nil)}}})
			}
			return encodeQuery(answers[query.Kind])
		},
		read: func(_ proof.ReplicaID, id receipt.ID) *message.ReceiptView { return views[id] },
	})
	// A synchronous poll does not depend on suspectsGracePeriod.
	reader, pollEnded := NewAlertReader(network.client), make(chan struct{})
	close(pollEnded)
	reader.polledAt, reader.pollEnded = time.Now().Add(hangTimeout), pollEnded
	reader.pollLedger(destinationLedger)
	for range len(views) + 1 {
		position := AlertPosition{}
		if err := json.Unmarshal(*cursor, &position); err != nil {
			t.Fatal(err)
		}
		owner := Owner{PublicKey: arrival.Receipts[0].State.Owner}
		alerts = append(alerts, reader.ReadAlerts(newContext(t, hangTimeout), owner, label.NewSet(destinationLedger), position, 1)...)
		*cursor = encodeQuery(position)
	}
	return alerts
}
