package proof

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// Sizes of a ledger's replica set.
const (
	// MaxFaultyReplicas is f, the number of lying replicas that a ledger tolerates.
	MaxFaultyReplicas = 1
	// ReplicaCount is the number of replicas of every ledger.
	ReplicaCount = 3*MaxFaultyReplicas + 1
	// QuorumSize is the number of votes in a certificate.
	QuorumSize = 2*MaxFaultyReplicas + 1
)

// Manifest format and limits.
const (
	ManifestFormatVersion = 1
	MaxOperatorNameBytes  = 64
	MaxAddressBytes       = 261
	MaxRevokedClients     = 8192
)

// A manifest has the lowest format version that has all of its fields, so the digests of earlier ones do not change.
const (
	keyChangesFormatVersion   = 2
	noticePeriodFormatVersion = 3
	kindsFormatVersion        = 4
)

// ErrInvalidManifest matches every manifest validation error.
var ErrInvalidManifest = errors.New("invalid manifest")

// ErrRevocationUndone matches the error for an update whose only defect is that it lacks a revoked client key.
var ErrRevocationUndone = fmt.Errorf("%w: the update undoes a revocation", ErrInvalidManifest)

// ErrUnknownLedger reports a ledger that the manifest does not list.
var ErrUnknownLedger = errors.New("unknown ledger")

// ReplicaID identifies one replica of one ledger.
type ReplicaID struct {
	Ledger label.LedgerID `json:"ledger"`
	Index  uint8          `json:"replica"`
}

// String returns id as "ledger/index".
func (id ReplicaID) String() string { return fmt.Sprintf("%d/%d", id.Ledger, id.Index) }

// LeaderIndex returns the index of the replica that leads view.
func LeaderIndex(view uint64) uint8 { return uint8(view % ReplicaCount) }

// ReplicaKeys holds a ledger's replica keys of one epoch, by replica index.
type ReplicaKeys = [ReplicaCount]receipt.PublicKey

// ReplicaInfo describes one replica.
type ReplicaInfo struct {
	// Key is the replica's key in epoch 0. It never changes in the manifest:
	// only the ledger itself can certify a later epoch.
	Key     receipt.PublicKey `json:"key"`
	Address string            `json:"address"`
}

// Policies are the settlement rules that a ledger starts with. The zero value saves
// unconfirmed receipts; a new ledger should use DefaultPolicies.
type Policies struct {
	// ManualEndorsement endorses only on an operator-signed request.
	ManualEndorsement bool `json:"manual_endorsement"`
	// RequireConfirmed waits for the issuers of every input from another ledger.
	RequireConfirmed bool `json:"require_confirmed"`
}

// DefaultPolicies returns the policies of a new ledger.
func DefaultPolicies() Policies { return Policies{RequireConfirmed: true} }

// LedgerInfo describes one ledger. Its ID is its index in Manifest.Ledgers.
type LedgerInfo struct {
	Operator    string                    `json:"operator"`
	OperatorKey receipt.PublicKey         `json:"operator_key"`
	Policies    Policies                  `json:"policies"`
	Replicas    [ReplicaCount]ReplicaInfo `json:"replicas"`
}

// GenesisKeys returns the replica keys of epoch 0.
func (l *LedgerInfo) GenesisKeys() (keys ReplicaKeys) {
	for index := range l.Replicas {
		keys[index] = l.Replicas[index].Key
	}
	return keys
}

// GenesisPolicy returns the ledger's policy until its operator first changes it.
func (l *LedgerInfo) GenesisPolicy() message.Policy {
	return message.Policy{ManualEndorsement: l.Policies.ManualEndorsement, RequireConfirmed: l.Policies.RequireConfirmed}
}

// Manifest lists the ledgers of a network. The network authority signs it.
type Manifest struct {
	FormatVersion int               `json:"format_version"`
	Network       receipt.NetworkID `json:"network"`
	// Version increases with every update.
	Version      uint64            `json:"version"`
	AuthorityKey receipt.PublicKey `json:"authority_key"`
	Ledgers      []LedgerInfo      `json:"ledgers"`
	// NoticePeriodSeconds is 0 for DefaultNoticePeriod. See GetNoticePeriod.
	NoticePeriodSeconds uint32 `json:"notice_period_seconds,omitempty"`
	// Kinds lists the kinds that are not metal. An update can only add kinds, and issuers to them.
	Kinds []KindInfo `json:"kinds,omitempty"`
	// RevokedClients lists the public keys of revoked client certificates.
	RevokedClients []receipt.PublicKey `json:"revoked_clients,omitempty"`
	// KeyChanges leads from the first keys to AuthorityKey and each OperatorKey. An update can only append to it,
	// and to RevokedAuthorityKeys.
	KeyChanges           []KeyChange           `json:"key_changes,omitempty"`
	RevokedAuthorityKeys []RevokedAuthorityKey `json:"revoked_authority_keys,omitempty"`
	Signature            receipt.Signature     `json:"signature"`
}

// ParseManifest decodes a manifest file and validates its fields. It does not
// check the signature: see Manifest.Verify.
func ParseManifest(encoded []byte) (*Manifest, error) {
	if len(encoded) > message.MaxPayloadSize {
		return nil, fmt.Errorf("%w: it has %d bytes, limit is %d", ErrInvalidManifest, len(encoded), message.MaxPayloadSize)
	}
	manifest := new(Manifest)
	if err := decodeJSON(encoded, manifest); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidManifest, err)
	}
	if err := manifest.Validate(); err != nil {
		return nil, err
	}
	return manifest, nil
}

// Encode returns the contents of the manifest file, which is JSON.
func (m *Manifest) Encode() []byte { return encodeJSON(m) }

// Clone returns a deep copy of m.
func (m *Manifest) Clone() *Manifest {
	clone := *m
	clone.Ledgers, clone.RevokedClients = slices.Clone(m.Ledgers), slices.Clone(m.RevokedClients)
	clone.KeyChanges, clone.RevokedAuthorityKeys = slices.Clone(m.KeyChanges), slices.Clone(m.RevokedAuthorityKeys)
	clone.Kinds = slices.Clone(m.Kinds)
	return &clone
}

// Digest returns what the authority signs: every field but the signature.
func (m *Manifest) Digest() receipt.Digest {
	buffer := codec.AppendCount([]byte("tessera/manifest\x00"), m.FormatVersion)
	if m.NoticePeriodSeconds != 0 || len(m.Kinds) > 0 {
		buffer = binary.BigEndian.AppendUint32(buffer, m.NoticePeriodSeconds)
	}
	if len(m.Kinds) > 0 {
		buffer = m.appendKinds(buffer)
	}
	buffer = binary.AppendUvarint(append(buffer, m.Network[:]...), m.Version)
	buffer = codec.AppendCount(append(buffer, m.AuthorityKey[:]...), len(m.Ledgers))
	for index := range m.Ledgers {
		ledger := &m.Ledgers[index]
		buffer = append(codec.AppendString(buffer, ledger.Operator), ledger.OperatorKey[:]...)
		buffer = codec.AppendBool(buffer, ledger.Policies.ManualEndorsement)
		buffer = codec.AppendBool(buffer, ledger.Policies.RequireConfirmed)
		for _, replica := range ledger.Replicas {
			buffer = codec.AppendString(append(buffer, replica.Key[:]...), replica.Address)
		}
	}
	buffer = codec.AppendCount(buffer, len(m.RevokedClients))
	for _, key := range m.RevokedClients {
		buffer = append(buffer, key[:]...)
	}
	return sha256.Sum256(m.appendKeyChanges(buffer))
}

func (m *Manifest) selectFormatVersion() int {
	if len(m.Kinds) > 0 {
		return kindsFormatVersion
	}
	if m.NoticePeriodSeconds != 0 {
		return noticePeriodFormatVersion
	}
	if len(m.KeyChanges) > 0 {
		return keyChangesFormatVersion
	}
	return ManifestFormatVersion
}

// Sign sets FormatVersion, AuthorityKey and Signature.
func (m *Manifest) Sign(authority signing.Signer) {
	m.FormatVersion, m.AuthorityKey = m.selectFormatVersion(), authority.PublicKey()
	m.Signature = authority.Sign(m.Digest())
}

// Verify validates m and checks that AuthorityKey signed it, and each replaced key its replacement.
func (m *Manifest) Verify(verifier signing.Verifier) error {
	if err := m.Validate(); err != nil {
		return err
	}
	if !signature.Verify(verifier, signing.Item{PublicKey: m.AuthorityKey, Digest: m.Digest(), Signature: m.Signature}) {
		return fmt.Errorf("%w: signature does not verify under authority_key %s", ErrInvalidManifest, m.AuthorityKey)
	}
	return m.verifyKeyChanges(verifier)
}

// Validate checks every field but the signature.
func (m *Manifest) Validate() error {
	switch {
	case m.FormatVersion != m.selectFormatVersion():
		return fmt.Errorf("%w: format_version is %d, expected %d", ErrInvalidManifest, m.FormatVersion, m.selectFormatVersion())
	case len(m.Ledgers) == 0 || len(m.Ledgers) > label.MaxLedgers:
		return fmt.Errorf("%w: ledger count is %d, expected 1 to %d", ErrInvalidManifest, len(m.Ledgers), label.MaxLedgers)
	case len(m.RevokedClients) > MaxRevokedClients:
		return fmt.Errorf("%w: revoked_clients has %d keys, limit is %d", ErrInvalidManifest, len(m.RevokedClients), MaxRevokedClients)
	}
	for index := range m.Ledgers {
		ledger := &m.Ledgers[index]
		if err := ledger.validate(); err != nil {
			return fmt.Errorf("%w: ledger %d: %w", ErrInvalidManifest, index, err)
		}
		if first, _ := m.FindLedger(ledger.Operator); int(first) != index {
			return fmt.Errorf("%w: ledgers %d and %d have the same operator name %q", ErrInvalidManifest, first, index, ledger.Operator)
		}
	}
	return cmp.Or(m.validateKinds(), m.validateKeyChanges())
}

func (l *LedgerInfo) validate() error {
	if !isPrintable(l.Operator, MaxOperatorNameBytes) || strings.Trim(l.Operator, "0123456789") == "" {
		return fmt.Errorf("operator is %q, expected 1 to %d bytes of printable text that is not a number", l.Operator, MaxOperatorNameBytes)
	}
	for index, replica := range l.Replicas {
		if !isPrintable(replica.Address, MaxAddressBytes) {
			return fmt.Errorf("address of replica %d is %q, expected at most %d bytes of printable text", index, replica.Address, MaxAddressBytes)
		}
	}
	return checkDistinctKeys(l.GenesisKeys())
}

func isPrintable(text string, maxBytes int) bool {
	return len(text) <= maxBytes && utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) })
}

// checkDistinctKeys rejects a repeated key, whose holder would have two votes.
func checkDistinctKeys(keys ReplicaKeys) error {
	for index, key := range keys {
		if first := slices.Index(keys[:], key); first != index {
			return fmt.Errorf("replicas %d and %d have the same key %s", first, index, key)
		}
	}
	return nil
}

// CheckUpdate reports whether next may replace m. An update can admit ledgers,
// rename operators, move replicas, revoke clients and add key changes. It cannot otherwise change a
// ledger's keys or policies, so the authority can never act for a ledger.
// It cannot undo a revocation or a registration, or shorten the notice period. CheckUpdate does not check the signature of next.
func (m *Manifest) CheckUpdate(next *Manifest) error {
	switch {
	case next.Network != m.Network:
		return fmt.Errorf("%w: network is %s, expected %s", ErrInvalidManifest, next.Network, m.Network)
	case !m.HasSameHolder(next, AuthorityHolder):
		return fmt.Errorf("%w: authority_key is %s, expected %s", ErrInvalidManifest, next.AuthorityKey, m.AuthorityKey)
	case next.Version <= m.Version:
		return fmt.Errorf("%w: version is %d, expected more than %d", ErrInvalidManifest, next.Version, m.Version)
	case len(next.Ledgers) < len(m.Ledgers):
		return fmt.Errorf("%w: ledger count is %d, expected at least %d", ErrInvalidManifest, len(next.Ledgers), len(m.Ledgers))
	case next.GetNoticePeriod() < m.GetNoticePeriod():
		return fmt.Errorf("%w: the notice period is %v, expected at least the %v of version %d", ErrInvalidManifest, next.GetNoticePeriod(), m.GetNoticePeriod(), m.Version)
	case !m.keepsKinds(next):
		return fmt.Errorf("%w: the update removes a kind of version %d or one of its issuers, or changes its decimals", ErrInvalidManifest, m.Version)
	case !hasPrefix(next.KeyChanges, m.KeyChanges) || !hasPrefix(next.RevokedAuthorityKeys, m.RevokedAuthorityKeys):
		return fmt.Errorf("%w: the update lacks a key change or a revoked authority key of version %d", ErrInvalidManifest, m.Version)
	}
	for index := range m.Ledgers {
		before, after := &m.Ledgers[index], &next.Ledgers[index]
		if !m.HasSameHolder(next, KeyHolder(index)) || before.Policies != after.Policies || before.GenesisKeys() != after.GenesisKeys() {
			return fmt.Errorf("%w: the update changes the keys or policies of ledger %d", ErrInvalidManifest, index)
		}
	}
	isRevoked := make(map[receipt.PublicKey]bool, len(next.RevokedClients))
	for _, key := range next.RevokedClients {
		isRevoked[key] = true
	}
	for _, key := range m.RevokedClients {
		if !isRevoked[key] {
			return fmt.Errorf("%w: revoked_clients lacks %s of version %d", ErrRevocationUndone, key, m.Version)
		}
	}
	return nil
}

// HasLedger reports whether m lists ledger.
func (m *Manifest) HasLedger(ledger label.LedgerID) bool { return int(ledger) < len(m.Ledgers) }

// FindLedger resolves a ledger number or a case-insensitive operator name.
func (m *Manifest) FindLedger(numberOrName string) (label.LedgerID, error) {
	if number, err := strconv.ParseUint(numberOrName, 10, 8); err == nil && m.HasLedger(label.LedgerID(number)) {
		return label.LedgerID(number), nil
	}
	for index := range m.Ledgers {
		if strings.EqualFold(m.Ledgers[index].Operator, numberOrName) {
			return label.LedgerID(index), nil
		}
	}
	return 0, fmt.Errorf("%w %q: expected an operator name or a number from 0 to %d", ErrUnknownLedger, numberOrName, len(m.Ledgers)-1)
}

// DescribeLedger returns a ledger's operator name and number, for people.
func (m *Manifest) DescribeLedger(ledger label.LedgerID) string {
	if !m.HasLedger(ledger) {
		return fmt.Sprintf("ledger %d", ledger)
	}
	return fmt.Sprintf("%s (ledger %d)", m.Ledgers[ledger].Operator, ledger)
}
