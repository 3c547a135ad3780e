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
	// follow, because the signature is invalid or a limit is reached.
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
type FollowedOwner struct {
	Owner       receipt.PublicKey
	AfterHeight uint64
	Expiry      receipt.Timestamp
	Signature   receipt.Signature
}

// FollowedOwnerBytes is the size of an encoded FollowedOwner.
const FollowedOwnerBytes = 32 + 8 + 8 + 64

// Digest returns what the owner signs. It covers the key of the client's certificate, so
// that one signature serves for all ledgers and no replica can use it.
func (f *FollowedOwner) Digest(network receipt.NetworkID, certificateKey receipt.PublicKey) [32]byte {
	buffer := append(append([]byte("tessera/owner-activity\x00"), network[:]...), certificateKey[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint64(buffer, uint64(f.Expiry)))
}

// AppendTo appends the fields in order, with big-endian integers.
func (f *FollowedOwner) AppendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, f.Owner[:]...), f.AfterHeight)
	return append(binary.BigEndian.AppendUint64(buffer, uint64(f.Expiry)), f.Signature[:]...)
}

// ParseFollowedOwner reverses AppendTo.
func ParseFollowedOwner(encoded [FollowedOwnerBytes]byte) FollowedOwner {
	return FollowedOwner{
		Owner: receipt.PublicKey(encoded[:32]), AfterHeight: binary.BigEndian.Uint64(encoded[32:]),
		Expiry: receipt.Timestamp(binary.BigEndian.Uint64(encoded[40:])), Signature: receipt.Signature(encoded[48:]),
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
