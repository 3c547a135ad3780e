package api

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// EncodedRequests is a RequestBatch in wire form. A sender appends each entry
// while it is in the CPU's cache, and need not allocate it.
type EncodedRequests []byte

// RequestEntry is a Submit, a Watch, a Read or a Query.
type RequestEntry interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	getFieldNumber() protowire.Number
}

func (*Submit) getFieldNumber() protowire.Number { return 1 }
func (*Watch) getFieldNumber() protowire.Number  { return 2 }
func (*Read) getFieldNumber() protowire.Number   { return 3 }
func (*Query) getFieldNumber() protowire.Number  { return 4 }

// AppendEntry adds a copy of entry to the batch.
func (e *EncodedRequests) AppendEntry(entry RequestEntry) {
	size := entry.SizeVT()
	prefix := protowire.AppendVarint(protowire.AppendTag(*e, entry.getFieldNumber(), protowire.BytesType), uint64(size))
	*e = slices.Grow(prefix, size)[:len(prefix)+size]
	_, _ = entry.MarshalToSizedBufferVT(*e) // It fills the end of the buffer and cannot fail.
}

// MarshalVT lets the gRPC codec send e in place of a RequestBatch.
func (e EncodedRequests) MarshalVT() ([]byte, error) { return e, nil }
