package proof

import (
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// Links extend a header back to its ancestors. Without links, a header gives
// its own hash and its parent's; each link gives one more.
type Links struct {
	// Base is the hash of the header before the first of Bodies, if there are any.
	Base Hash
	// Bodies are the body digests of the headers right below the linked one, oldest first.
	Bodies []Hash
}

// BaseHeight returns the lowest height whose hash follows from header and l.
func (l *Links) BaseHeight(header *Header) uint64 {
	return header.Height - min(header.Height, 1+uint64(len(l.Bodies)))
}

// AppendHashes appends the hashes from BaseHeight to the parent of header.
// They are authentic only if Verify succeeds.
func (l *Links) AppendHashes(hashes []Hash, header *Header) []Hash {
	if len(l.Bodies) == 0 {
		return append(hashes, header.Parent)
	}
	hashes = append(hashes, l.Base)
	height := l.BaseHeight(header)
	for _, body := range l.Bodies {
		height++
		hashes = append(hashes, HashLink(header.Network, header.Ledger, height, hashes[len(hashes)-1], body))
	}
	return hashes
}

// Verify checks that l ends at the parent of header.
func (l *Links) Verify(header *Header) error {
	var storage [16]Hash
	if hashes := l.AppendHashes(storage[:0], header); uint64(len(l.Bodies)) >= header.Height || hashes[len(hashes)-1] != header.Parent {
		return fmt.Errorf("%w: ledger %d, height %d: %d hash links do not end at the parent header",
			ErrInvalidProof, header.Ledger, header.Height, len(l.Bodies))
	}
	return nil
}

// AppendTo appends the canonical encoding of l.
func (l *Links) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendHashes(buffer, l.Bodies)
	if len(l.Bodies) > 0 {
		buffer = append(buffer, l.Base[:]...)
	}
	return buffer
}

// DecodeAt reads at most MaxDeliveryLinks links from encoded[offset:] into l, and
// returns the offset at which they end.
func (l *Links) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	l.decode(&reader, MaxDeliveryLinks)
	return reader.Offset(), reader.Err()
}

func (l *Links) decode(reader *codec.Reader, limit int) {
	*l = (Links{Bodies: reader.ReadHashes(l.Bodies, "hash link", limit)})
	if len(l.Bodies) > 0 {
		reader.ReadInto(l.Base[:])
	}
}
