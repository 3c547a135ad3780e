package importer

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/message"
)

func TestInterruptedImportCanBeRepeated(t *testing.T) {
	warrants := make([]message.Warrant, 20_000)
	for index := range warrants {
		attribute := message.Attribute{Name: "note", Value: strings.Repeat("x", index/20)}
		warrants[index] = message.Warrant{Number: strconv.Itoa(index), Kind: "tin/A", Quantity: 1 << 63, Attributes: []message.Attribute{attribute}}
	}
	var issued sync.Map
	// The reply to the first batch that issues warrant 5000 is lost.
	submit := func(_ context.Context, batch []message.Warrant) (client.Outcome, error) {
		request := message.Request{Kind: message.RequestIssue, Warrants: batch}
		if size := len(request.AppendTo(nil)); size > message.MaxRequestSize || len(batch) > message.MaxWarrants {
			t.Errorf("a batch has %d warrants and %d bytes", len(batch), size)
		}
		outcome, isLost := client.Outcome{Status: client.Refused, Reason: message.ReasonWarrantIssued}, false
		for _, warrant := range batch {
			if _, found := issued.LoadOrStore(warrant.Number, true); !found {
				outcome = client.Outcome{Status: client.Saved, Receipts: append(outcome.Receipts, message.ReceiptView{})}
				isLost = isLost || warrant.Number == "5000"
			}
		}
		if isLost {
			return client.Outcome{Status: client.Pending}, nil
		}
		return outcome, nil
	}
	first, err := IssueWarrants(t.Context(), warrants, submit, func(int) {})
	if !errors.Is(err, ErrPending) {
		t.Fatalf("error is %v, expected %v", err, ErrPending)
	}
	reportedCount := 0
	second, err := IssueWarrants(t.Context(), warrants, submit, func(count int) { reportedCount += count })
	if err != nil || second.AlreadyIssued <= first.Issued || second.Issued+second.AlreadyIssued != len(warrants) || reportedCount != len(warrants) {
		t.Fatalf("results are %+v and %+v, with progress %d and error %v", first, second, reportedCount, err)
	}
}
