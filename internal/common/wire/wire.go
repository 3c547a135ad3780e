// Package wire reads and changes encoded receipts, events and messages in place,
// for the paths of a replica on which decoding and encoding them would cost too much.
package wire

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/receipt"
)

// MatchesEncodedState is input.Matches for a caller that has the canonical encoding of state.
func MatchesEncodedState(input *receipt.Input, state *receipt.State, encoded []byte) bool {
	return input.Source == state.Controller && input.ID == state.ID && input.Owner == state.Owner && input.Digest == preimage.HashEncodedState(encoded)
}

// AppendBatchPrefix appends the start of an encoded proof.Batch. Each message follows
// with a length prefix.
func AppendBatchPrefix(buffer []byte, time receipt.Timestamp, messageCount int) []byte {
	return codec.AppendCount(binary.BigEndian.AppendUint64(buffer, uint64(time)), messageCount)
}
