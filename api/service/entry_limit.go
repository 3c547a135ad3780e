package service

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tevora-clearing/tessera/api"
)

// The fields of api.ResponseBatch whose values are lists themselves.
const (
	acceptedTagsField protowire.Number = 4
	readsField        protowire.Number = 6
)

// checkEntryCount counts the entries in data, an encoding of batch, without
// decoding them. An empty entry is two bytes on the wire, but about a hundred in memory.
func checkEntryCount(data []byte, batch any) error {
	limit := api.MaxRequestBatchEntries
	_, isResponse := batch.(*api.ResponseBatch)
	if isResponse {
		limit = api.MaxResponseBatchEntries
	}
	entryCount, err := countEntries(data, limit, isResponse)
	if err == nil && entryCount > limit {
		return fmt.Errorf("the batch has over %d entries", limit)
	}
	return err
}

// countEntries counts the fields of a message, and stops once they exceed limit.
func countEntries(data []byte, limit int, isResponse bool) (entryCount int, err error) {
	for len(data) > 0 && entryCount <= limit && err == nil {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			return 0, fmt.Errorf("entry %d: %w", entryCount+1, protowire.ParseError(size))
		}
		nestedCount := 0
		if isResponse && wireType == protowire.BytesType && (number == readsField || number == acceptedTagsField) {
			_, _, tagSize := protowire.ConsumeTag(data)
			if value, _ := protowire.ConsumeBytes(data[tagSize:]); number == readsField {
				nestedCount, err = countEntries(value, limit, false)
			} else {
				nestedCount = countVarints(value)
			}
		}
		entryCount, data = entryCount+1+nestedCount, data[size:]
	}
	return entryCount, err
}

func countVarints(packed []byte) (varintCount int) {
	const continuationBit = 0x80
	for _, value := range packed {
		if value&continuationBit == 0 {
			varintCount++
		}
	}
	return varintCount
}
