// Package service is the gRPC stub of a replica's client service.
package service

import "fmt"

// Codec is the gRPC codec of both ends: standard protobuf on the wire, through
// the generated reflection-free methods. Install it with grpc.ForceCodec or
// grpc.ForceServerCodec. Decoded bytes fields alias the received buffer, which
// gRPC allocates per message for a codec of this interface.
type Codec struct{}

// Name returns the content subtype of protobuf.
func (Codec) Name() string { return "proto" }

// Marshal encodes value, a message of package api.
func (Codec) Marshal(value any) ([]byte, error) {
	generated, ok := value.(interface{ MarshalVT() ([]byte, error) })
	if !ok {
		return nil, fmt.Errorf("cannot marshal %T: expected a message of package api", value)
	}
	return generated.MarshalVT()
}

// Unmarshal decodes data into value, a batch of package api, unless it exceeds the entry limit.
func (Codec) Unmarshal(data []byte, value any) error {
	generated, ok := value.(interface{ UnmarshalVTUnsafe([]byte) error })
	if !ok {
		return fmt.Errorf("cannot unmarshal %T: expected a message of package api", value)
	}
	if err := checkEntryCount(data, value); err != nil {
		return err
	}
	return generated.UnmarshalVTUnsafe(data)
}
