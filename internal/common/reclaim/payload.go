package reclaim

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// EncodeIDs returns the payload of a Reclaim request for up to message.MaxReceiptIDs stranded receipts.
func EncodeIDs(ids []receipt.ID) []byte {
	buffer := codec.AppendCount(nil, len(ids))
	for index := range ids {
		buffer = append(buffer, ids[index][:]...)
	}
	return buffer
}

// ParseIDs decodes a result of EncodeIDs.
func ParseIDs(payload []byte) ([]receipt.ID, error) {
	reader := codec.NewReader(payload)
	ids := make([]receipt.ID, reader.ReadCount("receipt ID", message.MaxReceiptIDs))
	for index := range ids {
		reader.ReadInto(ids[index][:])
	}
	return ids, reader.Finish()
}
