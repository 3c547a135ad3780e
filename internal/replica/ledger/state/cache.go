package state

import (
	"bytes"
	"encoding/json"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Cache holds decoded copies of the small tables, for one generation of the store. Whoever
// changes such a table also changes its copy.
type Cache struct {
	Manifest *proof.Manifest
	// Known holds the ledgers of Manifest.
	Known, Faulty, Retired, Disputed label.Set
	// Policies holds this ledger's policy, and the last one that each other ledger has announced.
	Policies [label.MaxLedgers]message.Policy
	Channels [label.MaxLedgers]Channel

	isLoaded         bool
	generation       uint64
	encodedManifest  []byte
	modifiedChannels label.Set
}

// RefreshCache must precede a use of Cache outside a block.
func (s *State) RefreshCache() {
	if s.isLoaded && s.generation == s.Store.Generation() {
		return
	}
	s.isLoaded, s.generation = true, s.Store.Generation()
	if encoded := s.GetSetting(SettingManifest); encoded == nil {
		s.cacheManifest(s.genesis, nil)
	} else if !bytes.Equal(encoded, s.encodedManifest) {
		manifest, err := ParseCertifiedManifest(encoded)
		CheckStoredValue("manifest", err)
		s.cacheManifest(manifest, encoded)
	}
	s.Faulty, s.Retired, s.Disputed = s.GetLedgerSet(SettingFaulty), s.GetLedgerSet(SettingRetired), s.ComputeDisputed()
	s.loadChannels()
	s.loadPolicies()
}

// ParseCertifiedManifest is proof.ParseManifest without its memory limit, which the blocks of earlier releases may exceed.
func ParseCertifiedManifest(encoded []byte) (*proof.Manifest, error) {
	manifest := new(proof.Manifest)
	if err := json.Unmarshal(bytes.TrimPrefix(encoded, []byte("\ufeff")), manifest); err != nil {
		return nil, err
	}
	return manifest, manifest.Validate()
}

// PutManifest adopts manifest, whose encoding is encoded.
func (s *State) PutManifest(manifest *proof.Manifest, encoded []byte) {
	s.PutSetting(SettingManifest, encoded)
	s.cacheManifest(manifest, encoded)
	s.loadPolicies()
}

func (s *State) cacheManifest(manifest *proof.Manifest, encoded []byte) {
	s.Manifest, s.encodedManifest, s.Known = manifest, bytes.Clone(encoded), label.NewRangeSet(len(manifest.Ledgers))
}

// PutAnnouncement records the rules version and the policy of author, which may be this ledger.
func (s *State) PutAnnouncement(author label.LedgerID, rulesVersion uint8, policy message.Policy) {
	s.Policies[author] = policy
	s.announcements.Put([]byte{byte(author)}, policy.AppendTo([]byte{rulesVersion}))
}

// GetAnnouncedRules returns the rules version in the last Announcement of author, or 0.
func (s *State) GetAnnouncedRules(author label.LedgerID) uint8 {
	if value, found := s.announcements.Get([]byte{byte(author)}); found {
		return value[0]
	}
	return 0
}

func (s *State) loadPolicies() {
	clear(s.Policies[:])
	for index := range s.Manifest.Ledgers {
		s.Policies[index] = s.Manifest.Ledgers[index].GenesisPolicy()
	}
	s.announcements.Scan(0, func(key, value []byte) bool {
		_, err := s.Policies[key[0]].DecodeAt(value, 1)
		CheckStoredValue("announcement", err)
		return true
	})
}

// SelectAwaitedIssuers returns the issuers whose ConfirmExport the destination of order needs by its mode and policy.
// Another ledger's policy can be out of date here, so a source uses the result only to reject an order early.
func (s *State) SelectAwaitedIssuers(order *receipt.Order) label.Set {
	header := &order.Header
	if header.Mode == receipt.ModeFast && (order.IsLocalSplit() || !s.Policies[header.Destination].RequiresConfirmation(order.Sources().First())) {
		return header.Issuers.Intersect(label.NewSet(header.Destination))
	}
	return header.Issuers
}
