// Package blockdata defines the contents of a block: its payload, its events and their limits.
package blockdata

import (
	"encoding/binary"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/proof"
)

// Limits of one block. The leader leaves the rest for the next block.
const (
	MaxRequests = 8192
	// MaxRequestWeight bounds the sum of WeighRequest, except for a single request.
	MaxRequestWeight = 4 << 20
	// MaxDeliveryBytes bounds the deliveries, except for a single one. Followers enforce only MaxPayloadBytes.
	MaxDeliveryBytes = 2 << 20
	// MaxPayloadBytes bounds an encoded Payload.
	MaxPayloadBytes = 14 << 20
)

// Payload is the encoded input of one block.
type Payload struct {
	// Requests are encoded message.Request values.
	Requests [][]byte
	// Deliveries are encoded proof.Delivery values, in the order to apply them.
	Deliveries [][]byte
	// RulesVersion is that of ledger.BlockContext. 0 is not encoded.
	RulesVersion uint8
	// IsSerial is that of ledger.BlockContext. It is not encoded in a block that sets RulesVersion.
	IsSerial bool
}

// serialMarker takes the position of the rules version.
const serialMarker = 0xff

// Encode returns the canonical encoding of p.
func (p *Payload) Encode() []byte {
	return p.AppendTo(make([]byte, 0, MeasureList(p.Requests)+MeasureList(p.Deliveries)))
}

// AppendTo appends the canonical encoding of p.
func (p *Payload) AppendTo(buffer []byte) []byte {
	buffer = AppendList(AppendList(buffer, p.Requests), p.Deliveries)
	if p.RulesVersion > 0 {
		buffer = append(buffer, p.RulesVersion)
	} else if p.IsSerial {
		buffer = append(buffer, serialMarker)
	}
	return buffer
}

// ParsePayload decodes exactly one Payload, which aliases encoded.
func ParsePayload(encoded []byte) (Payload, error) {
	reader := codec.NewReader(encoded)
	if len(encoded) > MaxPayloadBytes {
		reader.Failf("payload has %d bytes, limit is %d", len(encoded), MaxPayloadBytes)
	}
	payload := Payload{
		Requests:   ReadList(&reader, "request", MaxRequests),
		Deliveries: ReadList(&reader, "delivery", channel.MaxBlockDeliveries),
	}
	payload.IsSerial = skipSerialMarker(&reader, encoded)
	if reader.Len() > 0 {
		payload.RulesVersion = reader.ReadUint8()
		if err := ledger.CheckRulesVersion(payload.RulesVersion); err != nil {
			return Payload{}, err
		}
		if payload.RulesVersion == 0 {
			reader.Failf("rules version is %d, expected 1 to %d", payload.RulesVersion, ledger.LatestRulesVersion)
		}
	}
	if err := reader.Finish(); err != nil {
		return Payload{}, err
	}
	return payload, nil
}

// skipSerialMarker reports whether serialMarker is all that reader has left of encoded, and then reads it.
func skipSerialMarker(reader *codec.Reader, encoded []byte) bool {
	return reader.Len() == 1 && encoded[len(encoded)-1] == serialMarker && reader.ReadUint8() == serialMarker
}

// ParseDeliveries decodes the deliveries of p.
func (p *Payload) ParseDeliveries() ([]*proof.Delivery, error) {
	deliveries := make([]*proof.Delivery, len(p.Deliveries))
	for index, encoded := range p.Deliveries {
		delivery, err := proof.ParseDelivery(encoded)
		if err != nil {
			return nil, fmt.Errorf("delivery %d: %w", index, err)
		}
		deliveries[index] = delivery
	}
	return deliveries, nil
}

// MeasureList returns an upper bound of the bytes that AppendList appends.
func MeasureList(values [][]byte) int {
	size := binary.MaxVarintLen32 * (len(values) + 1)
	for _, value := range values {
		size += len(value)
	}
	return size
}

// AppendList appends the count of values, and then each one with a length prefix.
func AppendList(buffer []byte, values [][]byte) []byte {
	buffer = codec.AppendCount(buffer, len(values))
	for _, value := range values {
		buffer = codec.AppendBytes(buffer, value)
	}
	return buffer
}

// ReadList reads up to limit values that AppendList wrote. They alias the input, and name describes one in errors.
func ReadList(reader *codec.Reader, name string, limit int) [][]byte {
	values := make([][]byte, reader.ReadCount(name, limit))
	for index := range values {
		values[index] = reader.ReadBytes()
	}
	return values
}

// receiptViewWeight estimates the event bytes that one receipt ID or warrant of a request causes.
const receiptViewWeight = 256

// WeighRequest bounds the size of a block's events along with that of its payload.
func WeighRequest(request *ledger.PreparedRequest) int {
	body := request.Request()
	return len(request.Encoded) + receiptViewWeight*(len(body.ReceiptIDs)+len(body.Warrants))
}
