package display

import (
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Account is the JSON form of an account of a profile.
type Account struct {
	Key
	Threshold int               `json:"threshold"`
	Members   []receipt.Address `json:"members"`
}

// NewAccounts returns the JSON forms of accounts. The result is never nil.
func NewAccounts(accounts ...identity.NamedAccount) []Account {
	results := make([]Account, len(accounts))
	for index, account := range accounts {
		results[index] = Account{Key: NewKey(account.Name, account.ComputeKey()), Threshold: account.Threshold}
		for _, member := range account.Members {
			results[index].Members = append(results[index].Members, member.Address())
		}
	}
	return results
}

// Approval is the JSON form of the members' signatures for one account.
type Approval struct {
	Address   receipt.Address `json:"address"`
	Threshold int             `json:"threshold"`
	// MissingCount is how many more members must sign.
	MissingCount int              `json:"missing_count"`
	Members      []ApprovalMember `json:"members"`
}

// ApprovalMember says whether one member has signed.
type ApprovalMember struct {
	Address   receipt.Address `json:"address"`
	HasSigned bool            `json:"signed"`
}

// listApprovals returns the approvals of request and of its cancellation, for the accounts whose definitions it has.
func listApprovals(request *client.Request) (ofRequest, ofCancellation []Approval) {
	for _, signed := range request.Signatures {
		ofRequest = appendApproval(ofRequest, signed.Owner, signed.Account)
	}
	for _, key := range request.Order.AppendSigners(nil) {
		ofCancellation = appendApproval(ofCancellation, key, request.GetCancelSignature(key))
	}
	return ofRequest, ofCancellation
}

func appendApproval(approvals []Approval, key receipt.PublicKey, signed *message.AccountSignature) []Approval {
	if signed == nil {
		return approvals
	}
	approval := Approval{Address: key.Address(), Threshold: signed.Threshold, MissingCount: signed.CountMissing()}
	for _, member := range signed.Members {
		approval.Members = append(approval.Members, ApprovalMember{member.Address(), signed.HasSigned(member)})
	}
	return append(approvals, approval)
}
