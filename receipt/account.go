package receipt

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
)

const (
	// MaxAccountMembers limits the keys of an account.
	MaxAccountMembers = 16
	// accountSuffix ends the key of every account, so that clients can recognize one. It is not a prefix, because indexes use a key's first bytes.
	accountSuffix = "ACCT"
	// Domain tags of an account's key, and of the digest that its members sign.
	accountTag, memberDigestTag = "Tacc", "Tmem"
)

// ErrInvalidAccount matches every error of NewAccount and Account.Validate.
var ErrInvalidAccount = errors.New("invalid account")

// Account is an owner or a lock's holder for which any Threshold of Members sign.
type Account struct {
	Threshold int `json:"threshold"`
	// Members is in strictly ascending order, so that a set of keys has one definition.
	Members []PublicKey `json:"members"`
}

// NewAccount returns the validated account of members, which may be in any order.
func NewAccount(threshold int, members ...PublicKey) (*Account, error) {
	account := &Account{threshold, slices.Clone(members)}
	account.SortMembers()
	if err := account.Validate(); err != nil {
		return nil, err
	}
	return account, nil
}

// SortMembers gives Members its required order.
func (a *Account) SortMembers() { slices.SortFunc(a.Members, comparePublicKeys) }

func comparePublicKeys(a, b PublicKey) int { return bytes.Compare(a[:], b[:]) }

// Validate also rejects a member for which nobody, or everybody, can sign. As for a single key, ledgers do not check that.
func (a *Account) Validate() error {
	if err := a.CheckStructure(); err != nil {
		return err
	}
	for _, member := range a.Members {
		if member.IsAccount() {
			return fmt.Errorf("%w: member %v is an account, expected a single key", ErrInvalidAccount, member.Address())
		}
		if err := member.Validate(); err != nil {
			return fmt.Errorf("%w: member: %w", ErrInvalidAccount, err)
		}
	}
	return nil
}

// CheckStructure is what ledgers require of a: the limits of Threshold and Members, and the order of Members.
func (a *Account) CheckStructure() error {
	count := len(a.Members)
	if count == 0 || count > MaxAccountMembers {
		return fmt.Errorf("%w: member count is %d, expected 1 to %d", ErrInvalidAccount, count, MaxAccountMembers)
	}
	for index := 1; index < count; index++ {
		if order := comparePublicKeys(a.Members[index-1], a.Members[index]); order == 0 {
			return fmt.Errorf("%w: member %v is listed twice", ErrInvalidAccount, a.Members[index].Address())
		} else if order > 0 {
			return fmt.Errorf("%w: the members are not in ascending order", ErrInvalidAccount)
		}
	}
	if a.Threshold < 1 || a.Threshold > count {
		return fmt.Errorf("%w: threshold is %d, expected 1 to the member count %d", ErrInvalidAccount, a.Threshold, count)
	}
	return nil
}

// ComputeKey returns the value that stands for a wherever an owner's public key does: 28 bytes of the hash of a, and a fixed suffix.
func (a *Account) ComputeKey() PublicKey {
	var storage [len(accountTag) + 2 + MaxAccountMembers*len(PublicKey{})]byte
	key := PublicKey(hashing.Sum256(a.AppendTo(append(storage[:0], accountTag...))))
	copy(key[len(key)-len(accountSuffix):], accountSuffix)
	return key
}

// IsAccount reports whether k has the form of a result of Account.ComputeKey. One in 2^32 single keys has it too, so no ledger rule depends on it.
func (k PublicKey) IsAccount() bool { return string(k[len(k)-len(accountSuffix):]) == accountSuffix }

// HasMember reports whether key is one of Members.
func (a *Account) HasMember(key PublicKey) bool { return slices.Contains(a.Members, key) }

// ComputeMemberDigest returns what a member signs to approve digest for the account with accountKey.
// So the signature counts for no other account, and not for the member's own receipts.
func ComputeMemberDigest(accountKey PublicKey, digest [32]byte) [32]byte {
	var storage [len(memberDigestTag) + len(accountKey) + len(digest)]byte
	return hashing.Sum256(append(append(append(storage[:0], memberDigestTag...), accountKey[:]...), digest[:]...))
}

// AppendTo appends the canonical encoding of a.
func (a *Account) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(codec.AppendCount(buffer, a.Threshold), len(a.Members))
	for index := range a.Members {
		buffer = append(buffer, a.Members[index][:]...)
	}
	return buffer
}

// DecodeAt reads the output of AppendTo from encoded[offset:] into a, and returns the offset
// at which it ends. It checks the threshold and the order of the members, but not their keys.
func (a *Account) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	a.Threshold = reader.ReadCount("required signature", MaxAccountMembers)
	a.Members = make([]PublicKey, reader.ReadCount("member", MaxAccountMembers))
	for index := range a.Members {
		reader.ReadInto(a.Members[index][:])
	}
	if err := a.CheckStructure(); err != nil {
		reader.Failf("%v", err)
	}
	return reader.Offset(), reader.Err()
}
