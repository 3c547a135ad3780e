package incident

import (
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
)

// Failure says why a result lacks one ledger's part.
type Failure struct {
	Ledger label.LedgerID     `json:"ledger"`
	Code   client.FailureCode `json:"code"`
	Error  string             `json:"error"`
	cause  error
}

// NewFailure classifies the error of a call to ledger.
func NewFailure(ledger label.LedgerID, err error) Failure {
	return Failure{Ledger: ledger, Code: client.ClassifyFailure(err), Error: err.Error(), cause: err}
}

func listFailures(errs []error) []Failure {
	failures := []Failure{}
	for ledger, err := range errs {
		if err != nil {
			failures = append(failures, NewFailure(label.LedgerID(ledger), err))
		}
	}
	return failures
}

// CheckAccess returns the refusal if none of the ledgerCount ledgers of a call gave a result,
// and most refused the client. The empty result would otherwise look like an outage.
func CheckAccess(failures []Failure, ledgerCount int) error {
	refusals := slices.DeleteFunc(slices.Clone(failures), func(failure Failure) bool { return failure.Code == client.FailureUnavailable })
	if len(failures) < ledgerCount || 2*len(refusals) <= ledgerCount {
		return nil
	}
	return refusals[0].cause
}
