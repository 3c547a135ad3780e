package api

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/receipt"
)

// QueryActivity takes an encoded ActivityQuery and returns an ActivityResult in JSON. It tells a
// client which of many owners have new feed events, so that it reads only their feeds.
const QueryActivity = "activity"

const (
	// MaxActivityOwners bounds the owners that one ActivityQuery adds, and those that it removes.
	MaxActivityOwners = 2048
	// MaxFollowedOwners bounds the owners that all streams of one certificate follow at a replica.
	MaxFollowedOwners = 1 << 17
	// ActivityUnknown is the OwnerActivity.Height of an owner that the replica does not
	// follow, because its Expiry or CertificateKey is invalid or a limit is reached.
	ActivityUnknown = math.MaxUint64
)

// ActivityQuery changes the set of owners that a stream follows.
type ActivityQuery struct {
	// Sequence is 0 to start with an empty set, and otherwise one more than that of the
	// last answered query. Any other value gets NOT_FOUND, as does a set that the replica has lost.
	Sequence uint64
	Added    []FollowedOwner
	Removed  []receipt.PublicKey
}

// Encode returns the fields in order, each list after its length. JSON would take most of a subscription's time.
func (q *ActivityQuery) Encode() []byte {
	buffer := binary.BigEndian.AppendUint64(make([]byte, 0, (1+len(q.Added))*followedOwnerBytes), q.Sequence)
	buffer = codec.AppendCount(buffer, len(q.Added))
	for index := range q.Added {
		buffer = q.Added[index].appendTo(buffer)
	}
	buffer = codec.AppendCount(buffer, len(q.Removed))
	for _, owner := range q.Removed {
		buffer = append(buffer, owner[:]...)
	}
	return buffer
}

// ParseActivityQuery reverses Encode.
func ParseActivityQuery(encoded []byte) (ActivityQuery, error) {
	return codec.ParseWith(encoded, func(q *ActivityQuery, reader *codec.Reader) {
		q.Sequence = reader.ReadUint64()
		q.Added = make([]FollowedOwner, reader.ReadCount("added owner", MaxActivityOwners))
		for index := range q.Added {
			q.Added[index].decodeFrom(reader)
		}
		q.Removed = make([]receipt.PublicKey, reader.ReadCount("removed owner", MaxActivityOwners))
		for index := range q.Removed {
			reader.ReadInto(q.Removed[index][:])
		}
	})
}

// FollowedOwner asks for an owner's activity in the blocks above AfterHeight. Unless the client
// is an auditor or the ledger's operator, Signature must be the owner's on Digest.
//
// A replica verifies Signature only once the owner has activity, and cannot report an
// invalid one then without revealing that activity. So the client must verify it first.
type FollowedOwner struct {
	Owner       receipt.PublicKey
	AfterHeight uint64
	Expiry      receipt.Timestamp
	// CertificateKey is that of the client. So one signature serves for all ledgers, and no replica can use it.
	CertificateKey receipt.PublicKey
	Signature      receipt.Signature
	Membership
}

const followedOwnerBytes = 32 + 8 + 8 + 32 + 64 + 1

// Digest returns what the owner signs.
func (f *FollowedOwner) Digest(network receipt.NetworkID) [32]byte {
	buffer := append(append([]byte("tessera/owner-activity\x00"), network[:]...), f.CertificateKey[:]...)
	return f.bindDigest(f.Owner, sha256.Sum256(binary.BigEndian.AppendUint64(buffer, uint64(f.Expiry))))
}

func (f *FollowedOwner) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, f.Owner[:]...), f.AfterHeight)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(f.Expiry))
	buffer = codec.AppendBool(append(append(buffer, f.CertificateKey[:]...), f.Signature[:]...), f.Account != nil)
	if f.Account != nil {
		buffer = f.Account.AppendTo(append(buffer, f.Member[:]...))
	}
	return buffer
}

func (f *FollowedOwner) decodeFrom(reader *codec.Reader) {
	reader.ReadInto(f.Owner[:])
	f.AfterHeight = reader.ReadUint64()
	f.Expiry = receipt.Timestamp(reader.ReadUint64())
	reader.ReadInto(f.CertificateKey[:])
	reader.ReadInto(f.Signature[:])
	if reader.ReadBool() {
		reader.ReadInto(f.Member[:])
		f.Account = new(receipt.Account)
		reader.Advance(f.Account.DecodeAt(reader.Position()))
	}
}

// ActivityResult lists the followed owners that may have events since the previous
// result, or since their AfterHeight. The others have none up to Height.
type ActivityResult struct {
	Height uint64          `json:"height"`
	Owners []OwnerActivity `json:"owners,omitempty"`
}

// OwnerActivity says that Owner has no event above Height.
type OwnerActivity struct {
	Owner  receipt.PublicKey `json:"owner"`
	Height uint64            `json:"height"`
}
