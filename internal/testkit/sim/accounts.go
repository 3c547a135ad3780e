package sim

import (
	"bytes"
	"slices"

	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// FirstAccountSeed starts those of the seeds from FirstTermsSeed on whose owners and holders include accounts.
const FirstAccountSeed = FirstTermsSeed + 100_000_000

// The first two accounts have the same members, one of which also owns receipts itself.
var accounts = []*receipt.Account{newAccount(2, 3), newAccount(3, 3), newAccount(1, 2), newAccount(9, receipt.MaxAccountMembers)}

func newAccount(threshold, memberCount int) *receipt.Account {
	account := &receipt.Account{Threshold: threshold, Members: []receipt.PublicKey{Owner(0)}}
	for number := 1; number < memberCount; number++ {
		account.Members = append(account.Members, Owner(200+number))
	}
	slices.SortFunc(account.Members, func(a, b receipt.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	return account
}

// AccountKey returns the key of a simulated account. The numbers repeat.
func AccountKey(number int) receipt.PublicKey { return accounts[number%len(accounts)].ComputeKey() }

func findAccount(key receipt.PublicKey) *receipt.Account {
	for _, account := range accounts {
		if key.IsAccount() && account.ComputeKey() == key {
			return account
		}
	}
	return nil
}

// SignAs returns the valid signature of a key or an account on id, which selects the members.
func SignAs(key receipt.PublicKey, id receipt.OrderID) message.OwnerSignature {
	account := findAccount(key)
	if account == nil {
		return message.OwnerSignature{Owner: key, Signature: symbolic.Signer(key).Sign(id)}
	}
	return signAsMembers(key, account, id, receipt.ComputeMemberDigest(key, id))
}

func signAsMembers(key receipt.PublicKey, account *receipt.Account, id receipt.OrderID, digest [32]byte) message.OwnerSignature {
	var signatures []message.MemberSignature
	for index := range account.Threshold {
		member := account.Members[(int(id[len(id)/2])+index)%len(account.Members)]
		signatures = append(signatures, message.MemberSignature{Member: member, Signature: symbolic.Signer(member).Sign(digest)})
	}
	return message.OwnerSignature{Owner: key, Account: (&message.AccountSignature{Account: *account}).Merge(signatures...)}
}

// ForgeSignature returns what a stranger, with fewer members than an account's threshold, can offer in place of SignAs. id selects the defect.
func ForgeSignature(key receipt.PublicKey, id receipt.OrderID) message.OwnerSignature {
	account, stranger := findAccount(key), symbolic.NewSigner("stranger")
	if account == nil {
		return message.OwnerSignature{Owner: key, Signature: stranger.Sign(id)}
	}
	forged, digest := SignAs(key, id), receipt.ComputeMemberDigest(key, id)
	signatures := forged.Account.Signatures
	index := int(id[len(id)/2+1]) % len(signatures)
	switch defect := id[len(id)/2+2] % 7; {
	case defect == 0: // The members have signed the order for their own receipts,
		return signAsMembers(key, account, id, id)
	case defect == 1: // or for another account.
		return signAsMembers(key, account, id, receipt.ComputeMemberDigest(Owner(0), id))
	case defect == 2:
		return signAsMembers(key, &receipt.Account{Threshold: 1, Members: []receipt.PublicKey{stranger.PublicKey()}}, id, digest)
	case defect == 3 && account.Threshold > 1:
		lowered := &receipt.Account{Threshold: account.Threshold - 1, Members: account.Members}
		return signAsMembers(key, lowered, id, receipt.ComputeMemberDigest(lowered.ComputeKey(), id))
	case defect == 4 && account.Threshold > 1:
		signatures[index].Signature = signatures[(index+1)%len(signatures)].Signature
	case defect == 5:
		return message.OwnerSignature{Owner: key, Signature: signatures[index].Signature}
	default:
		signatures[index].Signature = stranger.Sign(digest)
	}
	return forged
}

// SetSignature stores signed in a redemption or a cancellation: in field or, for an account, in its list.
func SetSignature(request *message.Request, field *receipt.Signature, signed message.OwnerSignature) {
	*field = signed.Signature
	if signed.Account != nil && message.FindSignature(request.Signatures, &signed.Owner) < 0 {
		request.Signatures = append(request.Signatures, signed)
	}
}
