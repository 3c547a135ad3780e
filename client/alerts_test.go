package client

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestEachDisputeIsAlertedOnceWhileSuspectsGrow(t *testing.T) {
	var holdings []*message.ReceiptView
	for index, disputedBy := range []label.Set{label.NewSet(1, 2), {}, label.NewSet(1), label.NewSet(2)} {
		holdings = append(holdings, &message.ReceiptView{State: receipt.State{ID: receipt.ID{byte(index + 1)}}, Label: label.Label{DisputedBy: disputedBy}})
	}
	var progress AlertProgress
	var alerts []Alert
	current := api.Suspects{Disputed: label.NewSet(1)}
	for range 6 {
		alerts = progress.appendAlerts(alerts, holdings, progress.listUnreported(current), len(alerts)+1)
		current.Disputed.Add(2)
	}
	expected := []Alert{
		{Receipt: holdings[0], DisputedBy: label.NewSet(1)}, {Receipt: holdings[2], DisputedBy: label.NewSet(1)},
		{Receipt: holdings[0], DisputedBy: label.NewSet(2)}, {Receipt: holdings[3], DisputedBy: label.NewSet(2)},
	}
	if !slices.Equal(alerts, expected) || progress != (AlertProgress{Reported: current}) {
		t.Fatalf("alerts are %v with progress %+v, expected %v", alerts, progress, expected)
	}
}
