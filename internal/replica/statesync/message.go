package statesync

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// Kind selects the meaning of a Message.
type Kind uint8

// Each request is followed by its response. The comments name the fields in use.
const (
	// KindOfferRequest asks for the latest snapshot, and renews the lease on the
	// one at Height, which the sender is fetching.
	KindOfferRequest Kind = iota + 1
	KindOffers            // Offers

	KindDescriptionRequest // Height
	KindDescription        // Snapshot

	// KindChunkRequest asks for chunk Index of the snapshot at Height or, if Digests has
	// the hash of a data file, for chunk Count of that. The response repeats Index.
	KindChunkRequest
	KindChunk // Height, Index, Data

	// KindEntriesRequest asks for up to Count entries, from Height downwards.
	KindEntriesRequest
	KindEntries // Height, Entries

	// KindDigestsRequest asks for the digests of those entries.
	KindDigestsRequest
	KindDigests // Height, Digests

	// The four kinds above are for whole entries, which only the log has. These are for compact ones.
	// A request for entries with Index withAttestations also gets those of attachAttestations, in Digests and Data.
	KindCompactEntriesRequest
	KindCompactEntries
	KindCompactDigestsRequest
	KindCompactDigests

	// KindFragmentRequest asks for fragment Index of a response that exceeds a frame.
	// Height is the kind of that response, and Digests has the hash of its encoding.
	KindFragmentRequest
	KindFragment // Height, Digests, Index, Count, Data

	// KindAttestationRequest asks for a signature of the window that ends at Height.
	KindAttestationRequest
	KindAttestation // Height, and Data unless the replica lacks a block

	lastKind = KindAttestation
)

const withAttestations = 1

// Limits of a Message.
const (
	maxOffers          = 2
	maxEntriesPerFetch = 4096
	// entryBytesPerFetch ends a response after the entry that exceeds it.
	entryBytesPerFetch = 2 << 20
)

// Offer is a replica's claim that it can serve a snapshot.
type Offer struct {
	Height uint64
	Digest [32]byte
}

// Message is a request or a response between two replicas of one ledger.
type Message struct {
	Kind         Kind
	Height       uint64
	Index, Count uint32
	Data         []byte
	Offers       []Offer
	Snapshot     *storagetypes.Snapshot
	Entries      []storagetypes.Entry
	Digests      [][32]byte
}

func (m *Message) countEntryBytes() (sizeBytes int) {
	if m.Snapshot != nil {
		sizeBytes = m.Snapshot.Entry.SizeBytes()
	}
	for index := range m.Entries {
		sizeBytes += m.Entries[index].SizeBytes()
	}
	return sizeBytes
}

// AppendTo appends the canonical encoding.
func (m *Message) AppendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(m.Kind)), m.Height)
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, m.Index), m.Count)
	buffer = codec.AppendCount(buffer, len(m.Offers))
	for _, offer := range m.Offers {
		buffer = append(binary.AppendUvarint(buffer, offer.Height), offer.Digest[:]...)
	}
	if m.Kind == KindDescription {
		buffer = m.Snapshot.AppendTo(buffer)
	}
	buffer = codec.AppendCount(buffer, len(m.Entries))
	for index := range m.Entries {
		buffer = m.Entries[index].AppendTo(buffer)
	}
	return codec.AppendBytes(codec.AppendHashes(buffer, m.Digests), m.Data)
}

// ParseMessage decodes exactly one Message, which aliases encoded.
func ParseMessage(encoded []byte) (*Message, error) {
	r := codec.NewReader(encoded)
	m := &Message{Kind: Kind(r.ReadUint8()), Height: r.ReadUvarint(), Index: r.ReadUint32(), Count: r.ReadUint32()}
	if m.Kind < KindOfferRequest || m.Kind > lastKind {
		r.Failf("message kind is %d, expected %d to %d", m.Kind, KindOfferRequest, lastKind)
	}
	m.Offers = make([]Offer, r.ReadCount("offer", maxOffers))
	for index := range m.Offers {
		m.Offers[index].Height = r.ReadUvarint()
		r.ReadInto(m.Offers[index].Digest[:])
	}
	if m.Kind == KindDescription {
		m.Snapshot = &storagetypes.Snapshot{}
		m.Snapshot.Decode(&r)
	}
	m.Entries = make([]storagetypes.Entry, r.ReadCount("entry", maxEntriesPerFetch))
	for index := range m.Entries {
		m.Entries[index].Decode(&r)
		if m.Kind == KindCompactEntries {
			m.Entries[index].MarkCompact()
		}
	}
	m.Digests, m.Data = r.ReadHashes(nil, "digest", maxEntriesPerFetch), r.ReadBytes()
	return m, r.Finish()
}
