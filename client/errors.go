package client

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/proof"
)

// Errors of a Client, to be matched with errors.Is. None of them decides an order.
var (
	ErrClosed           = errors.New("client is closed")
	ErrOverloaded       = errors.New("overloaded")
	ErrUnavailable      = errors.New("unavailable")
	ErrUnauthenticated  = errors.New("client certificate refused")
	ErrPermissionDenied = errors.New("permission denied")
	ErrInvalidRequest   = errors.New("invalid request")
	ErrNotFound         = errors.New("not found")
	ErrPruned           = errors.New("history is pruned")
	ErrInvalidFile      = errors.New("invalid file")
	// ErrLedgerRetired ends every new call to a retired ledger. For an earlier order it means that no remaining
	// ledger can decide it. The owners of the receipts that replace its inputs then show whether it took effect.
	ErrLedgerRetired = errors.New("the ledger is retired")
	// ErrDishonestLedger reports a quorum's answer that no honest ledger can give.
	ErrDishonestLedger = errors.New("the ledger's answer violates the protocol")
)

var errorsByCode = map[api.ErrorCode]error{
	api.ErrorCode_INVALID:           ErrInvalidRequest,
	api.ErrorCode_PERMISSION_DENIED: ErrPermissionDenied,
	api.ErrorCode_OVERLOADED:        ErrOverloaded,
	api.ErrorCode_NOT_FOUND:         ErrNotFound,
	api.ErrorCode_PRUNED:            ErrPruned,
}

// replicaError is formatted only on demand, because an overloaded ledger sends thousands per second.
type replicaError struct {
	class   error
	replica proof.ReplicaID
	text    string
}

// Error quotes the text, which a lying replica controls.
func (e *replicaError) Error() string {
	return fmt.Sprintf("%v: replica %v: %.1000q", e.class, e.replica, e.text)
}
func (e *replicaError) Unwrap() error { return e.class }

func convertError(replica proof.ReplicaID, response *api.Error) error {
	class, known := errorsByCode[response.Code]
	if !known {
		class = ErrUnavailable
	}
	// The text aliases its whole response batch, which a stored error would keep in memory.
	return &replicaError{class, replica, strings.Clone(response.Text)}
}

// isPermanent reports whether a retry cannot change an honest replica's err.
func isPermanent(err error) bool {
	return errors.Is(err, ErrInvalidRequest) || errors.Is(err, ErrPermissionDenied) || errors.Is(err, ErrUnauthenticated) || errors.Is(err, ErrLedgerRetired)
}

// FailureCode tells a ledger that refused the client from one that gave no usable answer.
type FailureCode string

// The results of ClassifyFailure.
const (
	FailureUnavailable        FailureCode = "unavailable"
	FailurePermissionDenied   FailureCode = "permission_denied"
	FailureCertificateRefused FailureCode = "certificate_refused"
)

// ClassifyFailure returns the code of the error of a call to one ledger.
func ClassifyFailure(err error) FailureCode {
	switch {
	case errors.Is(err, ErrPermissionDenied):
		return FailurePermissionDenied
	case errors.Is(err, ErrUnauthenticated):
		return FailureCertificateRefused
	}
	return FailureUnavailable
}
