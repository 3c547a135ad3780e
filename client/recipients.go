package client

import (
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tevora-clearing/tessera/receipt"
)

// maxValidRecipients take about 3 MB.
const maxValidRecipients = 1 << 14

// validRecipients holds keys that have passed Validate, which costs as much as a signature.
// lru.New fails only for a size below 1.
var validRecipients, _ = lru.New[receipt.PublicKey, struct{}](maxValidRecipients)

// Validate checks everything that needs no ledger, and so reports the errors of
// the Build methods that return none. Submit calls it.
func (r *Request) Validate(ledgerCount int) error {
	if r.buildError != nil {
		return r.buildError
	}
	return r.Request.Validate(ledgerCount)
}

// checkRecipients validates each key to which r gives a receipt. Ledgers accept any key.
func (r *Request) checkRecipients() error {
	var recipients []receipt.PublicKey
	for index := range r.Warrants {
		recipients = append(recipients, r.Warrants[index].Owner)
	}
	for _, item := range r.Order.Items {
		// The authority must be able to freeze, and then reassign, a receipt that was given to an invalid key.
		if item.Type != receipt.Split && item.Inputs[0].GetRule() != receipt.RuleFreeze {
			recipients = append(recipients, item.Owner)
		}
		if item.Terms.HasLock() {
			recipients = append(recipients, item.Terms.Lock.Holder)
		}
		for _, output := range item.Outputs {
			recipients = append(recipients, output.Owner)
		}
	}
	for index, recipient := range recipients {
		if validRecipients.Contains(recipient) {
			continue
		}
		if err := recipient.Validate(); err != nil {
			return fmt.Errorf("owner of output %d: %w", index, err)
		}
		validRecipients.Add(recipient, struct{}{})
	}
	return nil
}
