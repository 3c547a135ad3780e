package state

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/receipt"
)

// SuspendOwner makes IsSuspended true for owner up to end, or up to the later end of another suspension.
func (s *State) SuspendOwner(owner *receipt.PublicKey, end receipt.Timestamp) {
	if !s.IsSuspended(owner, end) {
		s.suspensions.Put(owner[:], binary.BigEndian.AppendUint64(nil, uint64(end)))
		s.Retention.AddTimer(end+1, TimerSuspension, owner[:])
	}
}

// IsSuspended reports whether the orders that owner signs for its own receipts are rejected at time now.
func (s *State) IsSuspended(owner *receipt.PublicKey, now receipt.Timestamp) bool {
	if s.suspensions.Len() == 0 {
		return false
	}
	end, found := s.suspensions.Get(owner[:])
	return found && now <= receipt.Timestamp(binary.BigEndian.Uint64(end))
}

// MaybeDeleteSuspension handles a TimerSuspension.
func (s *State) MaybeDeleteSuspension(owner *receipt.PublicKey, now receipt.Timestamp) {
	if !s.IsSuspended(owner, now) {
		s.suspensions.Delete(owner[:])
	}
}
