package gateway

import (
	"bytes"
	"encoding/json"
	"io"
	"slices"
	"sync"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/receipt"
)

// writeBatchOutcome encodes the receipts of outcome concurrently. On one thread, that takes 46 ms for 10,000 receipts.
func writeBatchOutcome(output io.Writer, outcome display.BatchOutcome) {
	chunks := slices.Collect(slices.Chunk(outcome.Receipts, receipt.MaxInputs))
	arrays := make([][]byte, len(chunks))
	var group sync.WaitGroup
	for index, chunk := range chunks {
		group.Go(func() { arrays[index], _ = json.Marshal(chunk) }) // None of these types can fail.
	}
	outcome.Receipts = []display.Receipt{}
	envelope, _ := json.Marshal(outcome)
	// A string cannot contain this text, because its quotes would be escaped.
	const start = `"receipts":[`
	head, tail, _ := bytes.Cut(envelope, []byte(start))
	parts := [][]byte{head, []byte(start)}
	group.Wait()
	for index, array := range arrays {
		if index > 0 {
			parts = append(parts, []byte(","))
		}
		parts = append(parts, array[1:len(array)-1])
	}
	for _, part := range append(parts, tail, []byte("\n")) {
		_, _ = output.Write(part) // It fails only if the client has disconnected.
	}
}
