package state

import (
	"bytes"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// GetRetirement returns the encoded proof.Retirement of one of Retired or of this ledger, or nil.
func (s *State) GetRetirement(retired label.LedgerID) []byte {
	encoded, _ := s.retirements.Get([]byte{byte(retired)})
	return bytes.Clone(encoded)
}

// PutRetirement records a verified retirement. Retired never has this ledger itself.
func (s *State) PutRetirement(retirement *proof.Retirement) {
	retired := retirement.Declaration.Ledger
	s.retirements.Put([]byte{byte(retired)}, retirement.AppendTo(nil))
	if retired != s.ID {
		s.Retired.Add(retired)
		s.PutLedgerSet(SettingRetired, s.Retired)
	}
}

// IsSelfRetired reports whether this ledger has committed its own retirement.
func (s *State) IsSelfRetired() bool {
	return s.Faulty.Contains(s.ID) && HasKey(s.retirements, []byte{byte(s.ID)})
}

// GetSealSenders returns the ledgers, this one included, whose Sealed for ledger has been applied.
func (s *State) GetSealSenders(ledger label.LedgerID) label.Set {
	value, _ := s.sealSenders.Get([]byte{byte(ledger)})
	return DecodeSet(value)
}

// AddSealSender records a Sealed for ledger, and reports whether it is the first from sender.
func (s *State) AddSealSender(ledger, sender label.LedgerID) (isNew bool) {
	senders := s.GetSealSenders(ledger)
	if senders.Contains(sender) {
		return false
	}
	senders.Add(sender)
	s.sealSenders.Put([]byte{byte(ledger)}, senders.AppendTo(nil))
	return true
}

// HasSealed reports whether ledger is retired, and sender's last statement about it has been applied.
func (s *State) HasSealed(sender, ledger label.LedgerID) bool {
	return s.Retired.Contains(ledger) && s.GetSealSenders(ledger).Contains(sender)
}
