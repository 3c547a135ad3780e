package message

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/receipt"
)

// MaxOrderMembers limits the members of all accounts that sign one order, and so the cost of verifying it.
const MaxOrderMembers = 8192

// AccountSignature is the definition of an account, and its members' signatures on receipt.ComputeMemberDigest of an ID.
// The encoding has exactly Threshold signatures, so no ledger has to choose which ones count.
type AccountSignature struct {
	receipt.Account
	// Signatures are of distinct members, in the order of Members.
	Signatures []MemberSignature `json:"signatures"`
}

// MemberSignature is the signature of one member of an account.
type MemberSignature struct {
	Member    receipt.PublicKey `json:"member"`
	Signature receipt.Signature `json:"signature"`
}

// CountMissing returns how many more members must sign.
func (s *AccountSignature) CountMissing() int { return max(0, s.Threshold-len(s.Signatures)) }

// HasSigned reports whether Signatures has one of member.
func (s *AccountSignature) HasSigned(member receipt.PublicKey) bool {
	return slices.ContainsFunc(s.Signatures, func(signed MemberSignature) bool { return signed.Member == member })
}

// Merge returns a copy of s with those of added that are of members. They replace earlier signatures of the same members.
func (s *AccountSignature) Merge(added ...MemberSignature) *AccountSignature {
	merged, candidates := &AccountSignature{s.Account, []MemberSignature{}}, slices.Concat(added, s.Signatures)
	for _, member := range s.Members {
		if index := slices.IndexFunc(candidates, func(signed MemberSignature) bool { return signed.Member == member }); index >= 0 {
			merged.Signatures = append(merged.Signatures, candidates[index])
		}
	}
	return merged
}

// appendTo takes a complete signature. It appends the definition, a bitmap of the first Threshold signers, and their signatures.
func (s *AccountSignature) appendTo(buffer []byte) []byte {
	var signerBitmap uint64
	for index := range s.Threshold {
		signerBitmap |= 1 << uint(slices.Index(s.Members, s.Signatures[index].Member))
	}
	buffer = binary.AppendUvarint(s.AppendTo(buffer), signerBitmap)
	for index := range s.Threshold {
		buffer = append(buffer, s.Signatures[index].Signature[:]...)
	}
	return buffer
}

func decodeAccountSignature(reader *codec.Reader) OwnerSignature {
	signed := new(AccountSignature)
	reader.Advance(signed.DecodeAt(reader.Position()))
	signerBitmap := reader.ReadBounded("bitmap of an account's signers", 1<<len(signed.Members)-1)
	if signerCount := bits.OnesCount64(signerBitmap); signerCount != signed.Threshold {
		reader.Failf("an account has the signatures of %d members, expected its threshold %d", signerCount, signed.Threshold)
	}
	signed.Signatures = make([]MemberSignature, bits.OnesCount64(signerBitmap))
	for index := range signed.Signatures {
		signed.Signatures[index].Member = signed.Members[bits.TrailingZeros64(signerBitmap)]
		reader.ReadInto(signed.Signatures[index].Signature[:])
		signerBitmap &= signerBitmap - 1
	}
	return OwnerSignature{Owner: signed.ComputeKey(), Account: signed}
}

// GetSignature returns the signature of key on a redemption or a cancellation: its account's, or else the value of field.
func (r *Request) GetSignature(key receipt.PublicKey, field *receipt.Signature) OwnerSignature {
	if index := FindSignature(r.Signatures, &key); index >= 0 {
		return r.Signatures[index]
	}
	return OwnerSignature{Owner: key, Signature: *field}
}

// isOwnerOrHolder reports whether key signs a redemption or a cancellation, other than as the operator.
func (r *Request) isOwnerOrHolder(key receipt.PublicKey) bool {
	return r.Kind == RequestRedeem && key == r.Input.Owner || r.HasHolder() && key == r.Holder || r.Kind == RequestCancel && key == r.Signer
}

// appendAccountSignatures appends the complete signatures of the accounts that sign a redemption or a cancellation.
func (r *Request) appendAccountSignatures(buffer []byte) []byte {
	for index := range r.Signatures {
		if signed := &r.Signatures[index]; signed.Account != nil && signed.IsComplete() && r.isOwnerOrHolder(signed.Owner) {
			buffer = signed.Account.appendTo(buffer)
		}
	}
	return buffer
}

func (r *Request) decodeAccountSignatures(reader *codec.Reader) {
	for reader.Len() > 0 {
		signed := decodeAccountSignature(reader)
		if !r.isOwnerOrHolder(signed.Owner) || FindSignature(r.Signatures, &signed.Owner) >= 0 {
			reader.Failf("account %v is repeated, or is not a signer of the %v request", signed.Owner.Address(), r.Kind)
		}
		r.Signatures = append(r.Signatures, signed)
	}
}
