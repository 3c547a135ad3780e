package client

import (
	"fmt"

	"github.com/tevora-clearing/tessera/receipt"
)

// Validate checks everything that needs no ledger, and so reports the errors of
// the Build methods that return none. Submit calls it.
func (r *Request) Validate(ledgerCount int) error {
	if r.buildError != nil {
		return r.buildError
	}
	return r.Request.Validate(ledgerCount)
}

// checkRecipients validates each distinct key to which r gives a receipt. Ledgers accept any key.
func (r *Request) checkRecipients() error {
	var recipients []receipt.PublicKey
	for index := range r.Warrants {
		recipients = append(recipients, r.Warrants[index].Owner)
	}
	for _, item := range r.Order.Items {
		if item.Type != receipt.Split {
			recipients = append(recipients, item.Owner)
		}
		for _, output := range item.Outputs {
			recipients = append(recipients, output.Owner)
		}
	}
	isChecked := map[receipt.PublicKey]bool{}
	for index, recipient := range recipients {
		if isChecked[recipient] {
			continue
		}
		if err := recipient.Validate(); err != nil {
			return fmt.Errorf("owner of output %d: %w", index, err)
		}
		isChecked[recipient] = true
	}
	return nil
}
