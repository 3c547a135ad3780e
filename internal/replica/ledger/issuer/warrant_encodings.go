package issuer

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/identifier"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/message"
)

// maxNonASCIIWarrantBytes bounds a value of warrantTables.nonASCII, to about 100 warrants. Only the archive has further ones.
const maxNonASCIIWarrantBytes = 4 << 10

// maybeRecordNonASCIIWarrant keeps what a client needs to recognize the number in a wrong encoding after the archive is pruned.
func (w *warrantTables) maybeRecordNonASCIIWarrant(warrant *message.Warrant) {
	if !identifier.DependsOnEncoding(warrant.Number) {
		return
	}
	key := binary.BigEndian.AppendUint64(nil, indexkey.ForWarrantDigits(warrant.Number, warrant.Quantity))
	if recorded, _ := w.nonASCII.Get(key); len(recorded) < maxNonASCIIWarrantBytes {
		value := codec.AppendString(codec.AppendString(slices.Clone(recorded), warrant.Number), warrant.Kind)
		w.nonASCII.Put(key, binary.AppendUvarint(value, warrant.Quantity))
	}
}

// VisitNonASCIIWarrants visits the issued warrants whose indexkey.ForWarrantDigits is digitKey, unless an earlier release has issued them.
func (r *Registry) VisitNonASCIIWarrants(digitKey uint64, visit func(number, kind string, quantity uint64)) {
	value, _ := r.warrants.nonASCII.Get(binary.BigEndian.AppendUint64(nil, digitKey))
	for reader := codec.NewReader(value); reader.Len() > 0; {
		number, kind, quantity := string(reader.ReadBytes()), string(reader.ReadBytes()), reader.ReadUvarint()
		state.CheckStoredValue("non-ASCII warrant", reader.Err())
		visit(number, kind, quantity)
	}
}
