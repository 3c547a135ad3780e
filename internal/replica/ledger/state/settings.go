package state

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/label"
)

// Setting is a key of the table of small values.
type Setting byte

// The settings. Their numbers are part of the storage format, and the gaps are those of earlier rules.
const (
	SettingFaulty       Setting = 0
	SettingManifest     Setting = 1
	SettingKeyEpoch     Setting = 2
	SettingRulesVersion Setting = 3
	SettingProbes       Setting = 4
	SettingRetired      Setting = 7
	SettingContradicted Setting = 12
	SettingLateAnswers  Setting = 17
	// SettingAnnouncedRules is the rules version whose first block has executed.
	SettingAnnouncedRules Setting = 18
	// SettingUnsentSeals holds the retired ledgers for which a Sealed is due.
	SettingUnsentSeals Setting = 19
	// SettingRegistryScan is present while the registry may have work that a retirement has caused.
	SettingRegistryScan Setting = 20
	// SettingDigestCleanup is the next slot of Receipts while the digests of earlier rules are being deleted.
	SettingDigestCleanup Setting = 21
	// SettingEarlierLedgers holds the ledgers that the network had at this one's upgrade. It is absent without an upgrade.
	SettingEarlierLedgers Setting = 22

	// The remaining settings have one counter for each ledger.

	// SettingFaultyBytes counts the bytes that a ledger has caused since it became faulty.
	SettingFaultyBytes Setting = 8
	// SettingDeferredStatements counts a ledger's statements whose answers the work budget has deferred.
	SettingDeferredStatements Setting = 10
	// SettingVersion3Times holds the send time of a ledger's first Announcement of rules version 3 or later.
	SettingVersion3Times Setting = 11
	// SettingReportedSlots holds each issuer's cursor of state reports. The holder keeps it, so that no issuer can cause a second scan.
	SettingReportedSlots Setting = 14
)

const counterSize = 8

// GetSetting returns nil for an absent setting. The value is valid until the next write of one.
func (s *State) GetSetting(key Setting) []byte {
	value, _ := s.settings.Get([]byte{byte(key)})
	return value
}

// PutSetting stores value. An empty one deletes the setting.
func (s *State) PutSetting(key Setting, value []byte) {
	if len(value) == 0 {
		s.settings.Delete([]byte{byte(key)})
	} else {
		s.settings.Put([]byte{byte(key)}, value)
	}
}

// GetLedgerSet returns a setting that holds a set.
func (s *State) GetLedgerSet(key Setting) label.Set { return DecodeSet(s.GetSetting(key)) }

// PutLedgerSet stores a setting that holds a set.
func (s *State) PutLedgerSet(key Setting, ledgers label.Set) {
	s.PutSetting(key, ledgers.AppendTo(nil))
}

// GetCounter returns the element at index of a setting that is a list of counters.
func (s *State) GetCounter(key Setting, index int) uint64 {
	counters, offset := s.GetSetting(key), index*counterSize
	if offset >= len(counters) {
		return 0
	}
	return binary.BigEndian.Uint64(counters[offset:])
}

// PutCounter sets the element at index of a setting that is a list of counters.
func (s *State) PutCounter(key Setting, index int, value uint64) {
	previous, offset := s.GetSetting(key), index*counterSize
	counters := make([]byte, max(len(previous), offset+counterSize))
	copy(counters, previous)
	binary.BigEndian.PutUint64(counters[offset:], value)
	s.PutSetting(key, counters)
}

// GetLedgerCounter returns the counter of ledger.
func (s *State) GetLedgerCounter(key Setting, ledger label.LedgerID) int {
	return int(s.GetCounter(key, int(ledger)))
}

// AddToLedgerCounter adds delta to the counter of ledger.
func (s *State) AddToLedgerCounter(key Setting, ledger label.LedgerID, delta int) {
	s.PutCounter(key, int(ledger), uint64(s.GetLedgerCounter(key, ledger)+delta))
}

// GetRulesVersion returns the version of the rules in effect. It decodes no other
// record, because later rules may have changed their formats.
func (s *State) GetRulesVersion() uint8 {
	if value := s.GetSetting(SettingRulesVersion); len(value) > 0 {
		return value[0]
	}
	return 0
}

// GetKeyEpoch returns the key epoch that certifies the next block.
func (s *State) GetKeyEpoch() uint32 {
	if value := s.GetSetting(SettingKeyEpoch); value != nil {
		return binary.BigEndian.Uint32(value)
	}
	return 0
}
