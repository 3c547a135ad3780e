package loadgen

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestCheckViewCatchesWrongAnswers(t *testing.T) {
	expected := expectation{
		state:   receipt.State{Kind: "copper/A", Backing: receipt.Backing{{Issuer: 0, Quantity: 5}}, Controller: 2, Version: 2},
		visited: label.NewSet(0, 1, 2),
	}
	for name, edit := range map[string]func(*message.ReceiptView){
		"correct":            func(*message.ReceiptView) {},
		"outgoing":           func(view *message.ReceiptView) { view.Status = message.StatusOutgoing },
		"stale version":      func(view *message.ReceiptView) { view.State.Version-- },
		"wrong owner":        func(view *message.ReceiptView) { view.State.Owner[0]++ },
		"wrong quantity":     func(view *message.ReceiptView) { view.State.Backing[0].Quantity++ },
		"omitted controller": func(view *message.ReceiptView) { view.Label.Removed = label.Set{} },
		"removed issuer":     func(view *message.ReceiptView) { view.Label.Endorse(label.Set{}, 2) },
		"unvisited ledger":   func(view *message.ReceiptView) { view.Label.AddLedger(3) },
		"unvisited 64":       func(view *message.ReceiptView) { view.Label.AddLedger(64) },
		"193 instead of 1":   func(view *message.ReceiptView) { view.Label.Removed = label.NewSet(193) },
		"tainted":            func(view *message.ReceiptView) { view.TaintedBy.Add(0) },
	} {
		view := message.ReceiptView{Status: message.StatusActive, State: expected.state.Clone(), Label: label.New(1)}
		view.Label.Endorse(label.NewSet(0), 2)
		edit(&view)
		if err := expected.checkView(&view); (err == nil) != (name == "correct") {
			t.Errorf("%s: error is %v", name, err)
		}
	}
}

func TestModelStoresSparseNumbersInBoundedPages(t *testing.T) {
	stored, random := newModel(), rand.New(rand.NewPCG(1, 1))
	numbers := make([]int64, 5000)
	stored.kinds.appendElement("copper/A")
	for index := range numbers {
		numbers[index] = random.Int64()
		state := receipt.State{Backing: receipt.Backing{{Quantity: uint64(numbers[index])}}}
		stored.storeExpectation(stored.findOrCreateRecord(numbers[index]), &expectation{state: state, owner: stored.getOwner(1)})
	}
	slices.Sort(numbers)
	if !slices.Equal(stored.listNumbers(), numbers) || len(stored.pages) > 5 {
		t.Fatalf("model lists %d of %d numbers in %d pages", len(stored.listNumbers()), len(numbers), len(stored.pages))
	}
	for _, number := range numbers {
		if loaded := stored.loadExpectation(stored.findRecord(number), nil); loaded.status != recordLive || loaded.state.Backing.Total() != uint64(number) {
			t.Fatalf("receipt %d has status %d and state %+v", number, loaded.status, loaded.state)
		}
	}
}

func TestQuantilesAreTightUpperBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var halves [2]Histogram
	durations := make([]time.Duration, 10_000)
	for index := range durations {
		durations[index] = time.Duration(random.ExpFloat64() * float64(50*time.Millisecond))
		halves[index%2].addDuration(durations[index])
	}
	halves[0].addHistogram(&halves[1])
	slices.Sort(durations)
	for _, percentile := range []int{1, 50, 99, 100} {
		exact, estimate := durations[percentile*100-1], halves[0].computeQuantile(float64(percentile)/100)
		if estimate < exact || estimate > exact+exact/60 {
			t.Errorf("p%d is %v, expected %v plus at most 1.6%%", percentile, estimate, exact)
		}
	}
}

func FuzzCombine(f *testing.F) {
	measurements := `{"start":"2027-01-01T00:00:00Z","end":"2027-01-01T00:00:02Z","by_type":{"transfer":null},"failed_count":1}`
	f.Add("1,2,3\n"+measurements, "0,2,3\n"+measurements)
	f.Add("1,2,3\n"+measurements, "1,2,3\n")
	f.Fuzz(func(t *testing.T, first, second string) {
		report, err := Combine([]io.Reader{strings.NewReader(first), strings.NewReader(second)}, io.Discard)
		if errors.Is(err, ErrInvalidPartialResult) {
			return
		}
		reversed, reversedErr := Combine([]io.Reader{strings.NewReader(second), strings.NewReader(first)}, io.Discard)
		err = errors.Join(err, reversedErr)
		if err != nil || report.FinalDigest != reversed.FinalDigest {
			t.Fatalf("the final digest depends on the order of the partial results; error is %v", err)
		}
	})
}

func TestCheckTombstoneCatchesWrongAnswers(t *testing.T) {
	const controller, otherLedger = 1, 2
	for name, test := range map[string]struct {
		status    recordStatus
		consumer  label.LedgerID
		view      message.ReceiptView
		isCorrect bool
	}{
		"consumed":            {recordConsumed, otherLedger, message.ReceiptView{Status: message.StatusConsumed, MovedTo: otherLedger}, true},
		"Settle is in flight": {recordConsumed, otherLedger, message.ReceiptView{Status: message.StatusOutgoing, MovedTo: otherLedger}, true},
		"redeemed":            {recordRedeemed, controller, message.ReceiptView{Status: message.StatusRedeemed}, true},
		"outgoing locally":    {recordConsumed, controller, message.ReceiptView{Status: message.StatusOutgoing, MovedTo: controller}, false},
		"still active":        {recordRedeemed, controller, message.ReceiptView{Status: message.StatusActive}, false},
		"wrong consumer":      {recordConsumed, otherLedger, message.ReceiptView{Status: message.StatusConsumed}, false},
		"wrong version":       {recordRedeemed, controller, message.ReceiptView{Status: message.StatusRedeemed, State: receipt.State{Version: 1}}, false},
	} {
		expected := expectation{state: receipt.State{Controller: controller}, status: test.status, consumer: test.consumer}
		if err := expected.checkTombstone(&test.view); (err == nil) != test.isCorrect {
			t.Errorf("%s: error is %v", name, err)
		}
	}
}
