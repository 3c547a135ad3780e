package client

import (
	"errors"
	"slices"

	"github.com/tevora-clearing/tessera/label"
)

// ledgerErrors holds the errors of the ledgers that a result for several ledgers lacks.
type ledgerErrors map[label.LedgerID]error

// selectFatalError returns one of errs that must fail the whole result for owner, or nil. A dishonest ledger can give
// any answer, so that is only an error that the client can confirm, one that leaves no result (isTotal), or one of
// fatalKinds from a ledger that is not proven faulty.
func (c *Client) selectFatalError(owner Owner, errs ledgerErrors, isTotal bool, fatalKinds ...error) error {
	for ledger, err := range errs {
		switch {
		case errors.Is(err, ErrSignerFailed):
			return err
		case errors.Is(err, ErrUnavailable):
		case errors.Is(err, ErrClosed) || errors.Is(err, ErrLedgerRetired) || !c.canFollow(owner, label.NewSet(ledger)):
			return err
		case c.faults.getProvenFaults().Contains(ledger):
		case isTotal || slices.ContainsFunc(fatalKinds, func(kind error) bool { return errors.Is(err, kind) }):
			return err
		}
	}
	return nil
}
