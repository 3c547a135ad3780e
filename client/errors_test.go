package client

import (
	"runtime"
	"testing"
	"weak"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/proof"
)

func TestReplicaErrorDoesNotRetainItsResponseBatch(t *testing.T) {
	encoded, err := (&api.ResponseBatch{
		Errors:  []*api.Error{{Code: api.ErrorCode_OVERLOADED, Text: "the ledger has a backlog"}},
		Queries: []*api.QueryResult{{Body: make([]byte, 1<<20)}},
	}).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	buffer, batch := weak.Make(&encoded[0]), new(api.ResponseBatch)
	err = batch.UnmarshalVTUnsafe(encoded)
	if err != nil {
		t.Fatal(err)
	}
	converted := convertError(proof.ReplicaID{}, batch.Errors[0])
	runtime.GC()
	if buffer.Value() != nil {
		t.Error("the batch's buffer is reachable, expected that the error has a copy of its text")
	}
	runtime.KeepAlive(converted)
}
