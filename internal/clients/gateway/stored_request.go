package gateway

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// storedTransferBytes fits the stored form of a transfer of one receipt.
const storedTransferBytes = 448

// unverifiedSearchMarker precedes a request with IsSearchUnverified. No request kind has its value.
const unverifiedSearchMarker = 0

func appendStates(buffer []byte, states []receipt.State) []byte {
	buffer = codec.AppendCount(buffer, len(states))
	for index := range states {
		buffer = states[index].AppendTo(buffer)
	}
	return buffer
}

// encodeStoredRequest returns the input states of request, followed by request itself.
func encodeStoredRequest(request *client.Request) []byte {
	buffer := appendStates(make([]byte, 0, storedTransferBytes), request.InputStates)
	if request.IsSearchUnverified {
		buffer = append(buffer, unverifiedSearchMarker)
	}
	return request.AppendTo(buffer)
}

func parseStoredRequest(network receipt.NetworkID, encoded []byte) (*client.Request, error) {
	reader := codec.NewReader(encoded)
	var states []receipt.State
	for range reader.ReadCount("input state", receipt.MaxInputs) {
		var state receipt.State
		reader.Advance(state.DecodeAt(reader.Position()))
		states = append(states, state)
	}
	encodedContent, isSearchUnverified := bytes.CutPrefix(reader.ReadFixed(reader.Len()), []byte{unverifiedSearchMarker})
	content, err := message.ParseRequest(encodedContent)
	err = cmp.Or(reader.Err(), err)
	if err != nil {
		return nil, fmt.Errorf("stored request: %w", err)
	}
	request := client.NewRequest(network, content)
	request.InputStates, request.IsSearchUnverified = states, isSearchUnverified
	return request, nil
}
