package blockdata

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/message"
)

// IsBarrier reports whether an encoded Payload is malformed, sets the rules version, or asks to change the replica
// keys or the manifest. Replicas need the result of such a block to sign or check the next one.
func IsBarrier(encoded []byte) bool {
	reader := codec.NewReader(encoded)
	for range reader.ReadCount("request", MaxRequests) {
		request := reader.ReadBytes()
		if len(request) == 0 {
			return true
		}
		if kind := message.RequestKind(request[0]); kind == message.RequestChangeReplicaKeys || kind == message.RequestUpdateManifest {
			return true
		}
	}
	for range reader.ReadCount("delivery", channel.MaxBlockDeliveries) {
		reader.ReadBytes()
	}
	skipSerialMarker(&reader, encoded)
	return reader.Finish() != nil
}
