package proof

import (
	"encoding/binary"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/receipt"
)

// Limits of a Delivery.
const (
	// MaxDeliveryBytes leaves room for the largest message.
	MaxDeliveryBytes   = 7 << 20
	MaxDeliveryBatches = 1024
	MaxBatchMessages   = 4096
	// MaxDeliveryLinks is how far back a delivery links to the sender's earlier headers.
	MaxDeliveryLinks = 512
)

// Batch holds messages that one block sent on one channel.
type Batch struct {
	// Time is the time of the sender's block.
	Time     receipt.Timestamp
	Messages [][]byte
}

// Delivery carries consecutive batches of one channel, or none, and the
// acknowledgement of the opposite channel, under one certificate.
type Delivery struct {
	ChannelProof
	// Links reach back to the block of the batch before FirstSequence, within MaxDeliveryLinks.
	Links Links
	// FirstSequence is the number of batches sent before Batches.
	FirstSequence uint64
	// Previous is the running hash that Batches extend. Steps start at the result.
	Previous Hash
	Batches  []Batch
	// Encoded is the input of ParseDelivery or Decode. The messages alias it.
	Encoded []byte
}

// EndSequence returns the number of batches sent up to the end of d.
func (d *Delivery) EndSequence() uint64 { return d.FirstSequence + uint64(len(d.Batches)) }

// AppendPrefix appends the encoding of d up to its batches, for a caller that
// then appends batchCount batches that are already encoded.
func (d *Delivery) AppendPrefix(buffer []byte, batchCount int) []byte {
	buffer = binary.AppendUvarint(d.Links.AppendTo(d.appendTo(buffer)), d.FirstSequence)
	return codec.AppendCount(append(buffer, d.Previous[:]...), batchCount)
}

// AppendTo appends the canonical encoding of d.
func (d *Delivery) AppendTo(buffer []byte) []byte {
	buffer = d.AppendPrefix(buffer, len(d.Batches))
	for _, batch := range d.Batches {
		buffer = wire.AppendBatchPrefix(buffer, batch.Time, len(batch.Messages))
		for _, message := range batch.Messages {
			buffer = codec.AppendBytes(buffer, message)
		}
	}
	return buffer
}

// decode reads d from reader, reusing d's slices.
func (d *Delivery) decode(reader *codec.Reader) {
	start := reader.Offset()
	d.ChannelProof.decode(reader)
	d.Links.decode(reader, MaxDeliveryLinks)
	d.FirstSequence = reader.ReadBounded("first sequence number", maxCounter)
	reader.ReadInto(d.Previous[:])
	d.Batches = codec.Resize(d.Batches, reader.ReadCount("batch", MaxDeliveryBatches))
	for index := range d.Batches {
		batch := &d.Batches[index]
		batch.Time = receipt.Timestamp(reader.ReadUint64())
		batch.Messages = codec.Resize(batch.Messages, reader.ReadCount("message", MaxBatchMessages))
		for messageIndex := range batch.Messages {
			batch.Messages[messageIndex] = reader.ReadBytes()
		}
	}
	d.Encoded = reader.SliceFrom(start)
	if len(d.Encoded) > MaxDeliveryBytes {
		reader.Failf("delivery has %d bytes, limit is %d", len(d.Encoded), MaxDeliveryBytes)
	}
}

// Decode reads exactly one Delivery into d, reusing d's slices.
func (d *Delivery) Decode(encoded []byte) error {
	reader := codec.NewReader(encoded)
	d.decode(&reader)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("parse delivery: %w", err)
	}
	return nil
}

// ParseDelivery decodes exactly one Delivery.
func ParseDelivery(encoded []byte) (*Delivery, error) {
	// One allocation holds the lists of a typical delivery.
	storage := new(struct {
		delivery Delivery
		batches  [2]Batch
		steps    [1]HashStep
		path     [8]Hash
	})
	delivery := &storage.delivery
	delivery.Batches, delivery.Steps, delivery.LeafPath.Hashes = storage.batches[:], storage.steps[:], storage.path[:]
	if err := delivery.Decode(encoded); err != nil {
		return nil, err
	}
	return delivery, nil
}
