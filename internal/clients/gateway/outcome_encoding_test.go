package gateway

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestBatchOutcomeHasItsUsualEncoding(t *testing.T) {
	for _, count := range []int{0, 1, 2*receipt.MaxInputs + 1} {
		outcome := display.BatchOutcome{Outcome: display.Outcome{Reference: `"receipts":[`, Reason: `\"receipts":[`, Receipts: make([]display.Receipt, count)}}
		for index := range outcome.Receipts {
			outcome.Receipts[index].Version = uint64(index)
		}
		var actual, expected bytes.Buffer
		writeBatchOutcome(&actual, outcome)
		requireNoError(t, json.NewEncoder(&expected).Encode(outcome))
		if !bytes.Equal(actual.Bytes(), expected.Bytes()) {
			t.Errorf("the encoding with %d receipts is %.300s, expected %.300s", count, &actual, &expected)
		}
	}
}
