package wallet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/message"
)

// LedgerName is a ledger number or an operator name.
type LedgerName string

// UnmarshalJSON accepts a number or a string.
func (n *LedgerName) UnmarshalJSON(data []byte) error {
	if len(data) > 0 && len(bytes.Trim(data, "0123456789")) == 0 {
		*n = LedgerName(data)
		return nil
	}
	if json.Unmarshal(data, (*json.Number)(n)) == nil {
		return nil
	}
	return json.Unmarshal(data, (*string)(n))
}

// OwnerName is an address or the name of a key or contact. The zero value keeps the owner.
type OwnerName string

// Set rejects an empty name, so that a caller's unset variable cannot turn a sale into a move.
func (n *OwnerName) Set(name string) error {
	*n = OwnerName(name)
	if name == "" {
		return errors.New("the new owner is empty, expected an address or the name of a key or contact")
	}
	return nil
}

// UnmarshalText calls Set.
func (n *OwnerName) UnmarshalText(text []byte) error { return n.Set(string(text)) }

// Terms apply to every operation.
type Terms struct {
	Reference string `json:"reference"`
	// Deadline is a duration from now, such as "30s". Empty selects the default.
	Deadline string `json:"deadline"`
}

// OrderTerms apply to transfers, merges, splits and swaps.
type OrderTerms struct {
	Terms
	Preconditions
	// FromLedger, unless empty, controls all inputs, which saves the search for them.
	FromLedger   LedgerName   `json:"from_ledger"`
	Confirmed    bool         `json:"confirmed"`
	Trust        []LedgerName `json:"trust"`
	AllowTainted bool         `json:"allow_tainted"`
	// Fast is client.Options.Fast. omitzero keeps the idempotency fingerprints of operations without it.
	Fast bool `json:"fast,omitzero"`
}

func (t *Terms) parseOptions() (client.Options, error) {
	options := client.Options{Reference: t.Reference}
	if t.Deadline == "" {
		return options, nil
	}
	var err error
	options.Lifetime, err = time.ParseDuration(t.Deadline)
	if err != nil || options.Lifetime <= 0 || options.Lifetime > message.MaxLifetime {
		return options, newValueError(fmt.Errorf("deadline is %q, expected a positive duration such as 30s, at most %v", t.Deadline, message.MaxLifetime))
	}
	return options, nil
}

func (t *OrderTerms) checkValues() error {
	if t.Fast && t.Confirmed {
		return NewInputError("fast and confirmed are both set, expected at most one")
	}
	if t.Trust != nil && len(t.Trust) == 0 {
		return NewInputError("trust is empty: name at least one ledger, or omit it to trust all")
	}
	return nil
}

func (w *Wallet) parseOrderOptions(terms *OrderTerms) (client.Options, error) {
	options, err := terms.parseOptions()
	if err != nil {
		return options, err
	}
	if err := terms.checkValues(); err != nil {
		return options, err
	}
	for _, name := range terms.Trust {
		ledger, err := w.ParseLedger(name)
		if err != nil {
			return options, err
		}
		options.Trusted.Add(ledger)
	}
	options.Fast, options.Confirmed, options.AllowTainted = terms.Fast, terms.Confirmed, terms.AllowTainted
	err = w.parsePreconditions(&terms.Preconditions, &options)
	return options, err
}
