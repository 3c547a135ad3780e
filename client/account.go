package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// AccountSigner signs for an account with the keys of some of its members. The methods of this package take it wherever
// they take the Signer of an owner or a holder. One member suffices to list and follow, and to add a signature to a request.
type AccountSigner struct {
	account receipt.Account
	key     receipt.PublicKey
	members []Signer
}

// NewAccountSigner fails if account is malformed, or if one of members is repeated or is not its member.
func NewAccountSigner(account *receipt.Account, members ...Signer) (*AccountSigner, error) {
	if err := account.CheckStructure(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	signer := &AccountSigner{account: receipt.Account{Threshold: account.Threshold, Members: slices.Clone(account.Members)}, key: account.ComputeKey()}
	for _, member := range members {
		key := receipt.PublicKey(member.PublicKey())
		if !account.HasMember(key) || slices.ContainsFunc(signer.members, func(other Signer) bool { return other.PublicKey() == key }) {
			return nil, fmt.Errorf("%w: key %v is repeated, or is not a member of account %v", ErrInvalidRequest, key.Address(), signer.key.Address())
		}
		signer.members = append(signer.members, member)
	}
	return signer, nil
}

// PublicKey returns the key of the account.
func (s *AccountSigner) PublicKey() [32]byte { return s.key }

// Sign returns zeros, because an account has no signature of 64 bytes. Pass s to Request.Sign instead.
func (*AccountSigner) Sign([32]byte) (signed [64]byte) { return signed }

// ListMembers returns the members that s signs with.
func (s *AccountSigner) ListMembers() (keys []receipt.PublicKey) {
	for _, member := range s.members {
		keys = append(keys, member.PublicKey())
	}
	return keys
}

type digestSigner func(context.Context, Signer, [32]byte) (receipt.Signature, error)

// collectMemberSignatures returns up to count signatures of members on digest. It fails only if a failure leaves it with fewer.
// It uses local keys first, and then asks all FallibleSigners at once, so that one that is slow or down delays nothing.
func collectMemberSignatures(ctx context.Context, members []Signer, digest [32]byte, count int, sign digestSigner) (signatures []message.MemberSignature, _ error) {
	var local, fallible []Signer
	for _, member := range members {
		if canFail(member) {
			fallible = append(fallible, member)
		} else if len(local) < count {
			local = append(local, member)
		}
	}
	items := slices.Repeat([]signing.Item{{Digest: digest}}, len(local))
	signature.SignBatch(local, items)
	for _, item := range items {
		signatures = append(signatures, message.MemberSignature{Member: item.PublicKey, Signature: item.Signature})
	}
	if len(signatures) >= count || len(fallible) == 0 {
		return signatures, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		message.MemberSignature
		err error
	}
	results := make(chan result, len(fallible))
	for _, member := range fallible {
		go func() {
			signed, err := sign(ctx, member, digest)
			results <- result{message.MemberSignature{Member: member.PublicKey(), Signature: signed}, err}
		}()
	}
	var failures []error
	for range fallible {
		next := <-results
		if next.err != nil {
			failures = append(failures, next.err)
			continue
		}
		signatures = append(signatures, next.MemberSignature)
		if len(signatures) == count {
			return signatures, nil
		}
	}
	return signatures, errors.Join(failures...)
}

// signAsAccount adds signatures until the account has its threshold. After a failure it keeps those that it has obtained.
func (r *Request) signAsAccount(ctx context.Context, signer *AccountSigner) error {
	signed := r.GetAccountSignature(signer.key)
	if signed == nil {
		signed = &message.AccountSignature{Account: signer.account}
	}
	members := slices.DeleteFunc(slices.Clone(signer.members), func(member Signer) bool { return signed.HasSigned(member.PublicKey()) })
	added, err := collectMemberSignatures(ctx, members, receipt.ComputeMemberDigest(signer.key, r.ID), signed.CountMissing(), SignDigest)
	signed = signed.Merge(added...)
	r.addSignature(message.OwnerSignature{Owner: signer.key, Account: signed})
	if err != nil {
		return fmt.Errorf("%s: %w", describeMissingMembers(signed), err)
	}
	return nil
}

// GetAccountSignature returns the definition of the account with key and the signatures of its members, or nil if r lacks that definition.
func (r *Request) GetAccountSignature(key receipt.PublicKey) *message.AccountSignature {
	if index := message.FindSignature(r.Signatures, &key); index >= 0 {
		return r.Signatures[index].Account
	}
	return nil
}

func describeMissingMembers(signed *message.AccountSignature) string {
	var signers, others []receipt.Address
	for _, member := range signed.Members {
		if signed.HasSigned(member) {
			signers = append(signers, member.Address())
		} else {
			others = append(others, member.Address())
		}
	}
	text := fmt.Sprintf("account %v needs %d of its %d members: ", signed.ComputeKey().Address(), signed.Threshold, len(signed.Members))
	if len(signers) > 0 {
		text += fmt.Sprintf("signed by %v, and ", signers)
	}
	return text + fmt.Sprintf("%d more of %v must sign", signed.CountMissing(), others)
}

// signAccess signs a query for the owner of signer. It sets membership, on which the result of computeDigest depends.
func signAccess(ctx context.Context, signer Signer, membership *api.Membership, computeDigest func() [32]byte) (receipt.Signature, error) {
	account, isAccount := signer.(*AccountSigner)
	if !isAccount {
		*membership = api.Membership{}
		return signAccessDigest(ctx, signer, computeDigest())
	}
	if len(account.members) == 0 {
		return receipt.Signature{}, fmt.Errorf("%w: the Signer of account %v has no member", ErrPermissionDenied, account.key.Address())
	}
	*membership = api.Membership{Account: &account.account, Member: account.members[0].PublicKey()} // All members sign the same digest.
	signatures, err := collectMemberSignatures(ctx, account.members, computeDigest(), 1, signAccessDigest)
	if err != nil {
		return receipt.Signature{}, err
	}
	membership.Member = signatures[0].Member
	return signatures[0].Signature, nil
}
