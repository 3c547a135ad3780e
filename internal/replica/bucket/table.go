package bucket

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

// formatVersion is the first byte of a table, and a field of a root.
const formatVersion = 1

// chunk is the part of an object that is fetched and verified at once.
type chunk struct {
	// key ascends in a table. It is the heights of a frame, or the last posting of some pages.
	key          [2]uint64
	offset, size int64
	hash         [32]byte
}

func newChunk(key [2]uint64, offset int64, data []byte) chunk {
	return chunk{key, offset, int64(len(data)), sha256.Sum256(data)}
}

// table describes an archive file, or a shard of a run.
type table struct {
	// hasCertifiedContents is set for a file whose headers all cover their blocks, as from rules version 3 on.
	hasCertifiedContents bool
	chunks               []chunk
}

func (a *Archive) writeTable(name string, t *table) error {
	body := []byte{formatVersion, 0}
	if t.hasCertifiedContents {
		body[1] = 1
	}
	for _, c := range t.chunks {
		for _, value := range [...]uint64{c.key[0], c.key[1], uint64(c.offset), uint64(c.size)} {
			body = binary.AppendUvarint(body, value)
		}
		body = append(body, c.hash[:]...)
	}
	return a.writeSigned(name, body)
}

// readTable bypasses the cache.
func (a *Archive) readTable(name string) (*table, error) {
	body, err := a.readSigned(name)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(body)
	if version := reader.ReadUint8(); version != formatVersion {
		return nil, fmt.Errorf("%w: %s has version %d, expected %d", storage.ErrVersion, name, version, formatVersion)
	}
	t := &table{hasCertifiedContents: reader.ReadUint8() == 1}
	for reader.Len() > 0 && reader.Err() == nil {
		c := chunk{key: [2]uint64{reader.ReadUvarint(), reader.ReadUvarint()}, offset: int64(reader.ReadUvarint()), size: int64(reader.ReadUvarint())}
		reader.ReadInto(c.hash[:])
		t.chunks = append(t.chunks, c)
	}
	return t, reader.Finish()
}

// readChunks verifies adjacent chunks of the object that starts at objectOffset. It bypasses the cache.
func (a *Archive) readChunks(name string, objectOffset int64, chunks ...chunk) ([]byte, error) {
	first, last := chunks[0], chunks[len(chunks)-1]
	data, err := a.config.Objects.ReadRange(a.ctx, name, first.offset-objectOffset, last.offset+last.size-first.offset)
	if err != nil {
		return nil, err
	}
	for _, c := range chunks {
		start := c.offset - first.offset
		if start+c.size > int64(len(data)) || sha256.Sum256(data[start:][:c.size]) != c.hash {
			return nil, fmt.Errorf("%w: %s has other contents at offset %d", errDamaged, name, c.offset-objectOffset)
		}
	}
	return data, nil
}
