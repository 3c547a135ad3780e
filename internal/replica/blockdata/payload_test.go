package blockdata

import (
	"bytes"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

func FuzzParsePayload(f *testing.F) {
	f.Add((&Payload{}).Encode())
	f.Add((&Payload{Requests: [][]byte{{1, 2}, {}}, Deliveries: [][]byte{{3}}}).Encode())
	f.Add((&Payload{IsSerial: true}).Encode())
	f.Add([]byte{0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if payload, err := ParsePayload(encoded); err == nil && !bytes.Equal(payload.Encode(), encoded) {
			t.Fatalf("%x re-encodes as %x", encoded, payload.Encode())
		}
	})
}

func TestSerialPayloadIsNoBarrier(t *testing.T) {
	encoded := (&Payload{Deliveries: [][]byte{{serialMarker}}, IsSerial: true}).Encode()
	if payload, err := ParsePayload(encoded); err != nil || !payload.IsSerial || IsBarrier(encoded) {
		t.Errorf("IsSerial is %v with error %v and IsBarrier is %v, expected true, nil and false", payload.IsSerial, err, IsBarrier(encoded))
	}
}

func FuzzSplitEvents(f *testing.F) {
	f.Add([]byte{2, 7, 7, 1, 9})
	f.Add([]byte{5, 1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		events, err := SplitEvents(encoded)
		var joined []byte
		for _, event := range events {
			joined = codec.AppendBytes(joined, event)
		}
		if err == nil && !bytes.Equal(joined, encoded) {
			t.Fatalf("%x re-encodes as %x", encoded, joined)
		}
	})
}
