package main

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// The kinds of transaction. A cross-ledger transfer is the first three.
const (
	kindSend        = iota // signed; locks inputs at a source
	kindReceive            // creates outputs at the destination
	kindAcknowledge        // deletes locked inputs at a source
	kindLocal              // signed; replaces inputs by outputs within one ledger
)

type transaction struct {
	kind        uint8
	operation   int // index in the plan
	destination uint8
	inputs      []int64
	outputs     []int64
	newOwner    [32]byte
	// authorization is set by parseTransaction for the signed kinds.
	authorization signing.Item
}

func (t *transaction) isSigned() bool { return t.kind == kindSend || t.kind == kindLocal }

// encodeTransaction uses signer only for the signed kinds.
func encodeTransaction(t *transaction, signer signing.Signer) []byte {
	const typicalSize = 160
	encoded := binary.AppendUvarint(append(make([]byte, 0, typicalSize), t.kind, t.destination), uint64(t.operation))
	for _, numbers := range [][]int64{t.inputs, t.outputs} {
		encoded = codec.AppendCount(encoded, len(numbers))
		for _, number := range numbers {
			encoded = binary.BigEndian.AppendUint64(encoded, uint64(number))
		}
	}
	if t.kind != kindAcknowledge {
		encoded = append(encoded, t.newOwner[:]...)
	}
	if t.isSigned() {
		publicKey, signed := signer.PublicKey(), signer.Sign(sha256.Sum256(encoded))
		encoded = append(append(encoded, publicKey[:]...), signed[:]...)
	}
	return encoded
}

func parseTransaction(encoded []byte) (transaction, error) {
	reader := codec.NewReader(encoded)
	t := transaction{kind: reader.ReadUint8(), destination: reader.ReadUint8(), operation: int(reader.ReadUvarint())}
	for _, numbers := range []*[]int64{&t.inputs, &t.outputs} {
		for range reader.ReadCount("receipt", receipt.MaxInputs) {
			*numbers = append(*numbers, int64(reader.ReadUint64()))
		}
	}
	if t.kind != kindAcknowledge {
		reader.ReadInto(t.newOwner[:])
	}
	if t.isSigned() {
		t.authorization.Digest = sha256.Sum256(reader.SliceFrom(0))
		reader.ReadInto(t.authorization.PublicKey[:])
		reader.ReadInto(t.authorization.Signature[:])
	}
	return t, reader.Finish()
}
