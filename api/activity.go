package api

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/tevora-clearing/tessera/receipt"
)

// QueryActivity takes an ActivityQuery and returns an ActivityResult. It tells a
// client which of many owners have new feed events, so that it reads only their feeds.
const QueryActivity = "activity"

const (
	// MaxActivityOwners bounds the owners that one ActivityQuery adds, and those that it removes.
	MaxActivityOwners = 1024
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
	Sequence uint64 `json:"sequence"`
	// Added holds concatenated results of FollowedOwner.AppendTo.
	Added   []byte              `json:"added,omitempty"`
	Removed []receipt.PublicKey `json:"removed,omitempty"`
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
}

// FollowedOwnerBytes is the size of an encoded FollowedOwner.
const FollowedOwnerBytes = 32 + 8 + 8 + 32 + 64

// Digest returns what the owner signs.
func (f *FollowedOwner) Digest(network receipt.NetworkID) [32]byte {
	buffer := append(append([]byte("tessera/owner-activity\x00"), network[:]...), f.CertificateKey[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint64(buffer, uint64(f.Expiry)))
}

// AppendTo appends the fields in order, with big-endian integers.
func (f *FollowedOwner) AppendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, f.Owner[:]...), f.AfterHeight)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(f.Expiry))
	return append(append(buffer, f.CertificateKey[:]...), f.Signature[:]...)
}

// ParseFollowedOwner reverses AppendTo.
func ParseFollowedOwner(encoded [FollowedOwnerBytes]byte) FollowedOwner {
	return FollowedOwner{
		Owner: receipt.PublicKey(encoded[:32]), AfterHeight: binary.BigEndian.Uint64(encoded[32:]),
		Expiry:         receipt.Timestamp(binary.BigEndian.Uint64(encoded[40:])),
		CertificateKey: receipt.PublicKey(encoded[48:]), Signature: receipt.Signature(encoded[80:]),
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
