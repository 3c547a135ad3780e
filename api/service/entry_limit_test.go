package service

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/api"
)

func TestRequestEntryCountIsBounded(t *testing.T) {
	const limit = api.MaxRequestBatchEntries
	for _, entryCount := range []int{limit, limit + 1} {
		encoded, _ := (&api.RequestBatch{Reads: slices.Repeat([]*api.Read{{}}, entryCount)}).MarshalVT()
		if err := (Codec{}).Unmarshal(encoded, new(api.RequestBatch)); (err == nil) != (entryCount == limit) {
			t.Errorf("%d entries: error is %v, expected one only above %d", entryCount, err, limit)
		}
	}
}

func TestResponseEntryCountIsBounded(t *testing.T) {
	const limit = api.MaxResponseBatchEntries
	for _, entryCount := range []int{limit, limit + 1} {
		for name, batch := range map[string]*api.ResponseBatch{
			"outcomes":      {Outcomes: slices.Repeat([]*api.Outcome{{}}, entryCount)},
			"accepted_tags": {AcceptedTags: make([]uint64, entryCount-1)},
			"views":         {Reads: []*api.ReadResult{{Views: make([][]byte, entryCount-1)}}},
		} {
			encoded, _ := batch.MarshalVT()
			if err := (Codec{}).Unmarshal(encoded, new(api.ResponseBatch)); (err == nil) != (entryCount == limit) {
				t.Errorf("%s, %d entries: error is %v, expected one only above %d", name, entryCount, err, limit)
			}
		}
	}
}

func FuzzCountEntries(f *testing.F) {
	seed, _ := (&api.ResponseBatch{AcceptedTags: []uint64{1, 300}, Reads: []*api.ReadResult{{Views: [][]byte{{1}, {}}}}}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var batch api.ResponseBatch
		if (Codec{}).Unmarshal(encoded, &batch) != nil {
			return
		}
		decodedCount := len(batch.Outcomes) + len(batch.AcceptedTags)
		for _, read := range batch.Reads {
			decodedCount += 1 + len(read.Views)
		}
		if entryCount, _ := countEntries(encoded, api.MaxResponseBatchEntries, true); entryCount < decodedCount {
			t.Fatalf("entry count is %d, expected at least %d", entryCount, decodedCount)
		}
	})
}
