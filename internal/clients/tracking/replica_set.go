package tracking

import (
	"math/bits"

	"github.com/tevora-clearing/tessera/proof"
)

// ReplicaSet is a set of the replicas of one ledger, with one bit per index.
type ReplicaSet uint8

// AllReplicas has every replica of a ledger.
const AllReplicas ReplicaSet = 1<<proof.ReplicaCount - 1

// Contains reports whether replica is in r.
func (r ReplicaSet) Contains(replica uint8) bool { return r&(1<<replica) != 0 }

// Add inserts replica.
func (r *ReplicaSet) Add(replica uint8) { *r |= 1 << replica }

// Remove deletes replica.
func (r *ReplicaSet) Remove(replica uint8) { *r &^= 1 << replica }

// First returns the lowest index in r, which must not be empty.
func (r ReplicaSet) First() uint8 { return uint8(bits.TrailingZeros8(uint8(r))) }

// Len returns the number of replicas in r.
func (r ReplicaSet) Len() int { return bits.OnesCount8(uint8(r)) }

// HasHonestReplica reports whether r has more replicas than may lie.
func (r ReplicaSet) HasHonestReplica() bool { return r.Len() > proof.MaxFaultyReplicas }
