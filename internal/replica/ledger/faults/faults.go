// Package faults has what a ledger records against others: accusations, invalid statements, challenges and disputes.
package faults

import (
	"crypto/sha256"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// Records holds the tables. The comment of each gives its key and value.
type Records struct {
	shared            *state.State
	faults            *table.Table // faulty ledger -> Fault
	forwardedFaults   *table.Table // accused ledger, sender -> Fault
	invalidStatements *table.Table // author -> height of its first invalid statement
	challenges        *table.Table // exporter, auditor's key -> OpenChallenge
	answeredGaps      *table.Table // hash of a gap -> latest deadline of its Answer requests
	unconfirmedLabels *table.Table // transit digest of an input that was exported unconfirmed -> its destination, the ledgers of its label
	missedDisputes    *table.Table // issuer -> missedDispute
}

// DeclareRecords declares the tables in the store of shared, whose disputed ledgers follow from them.
// Their names are part of the storage format.
func DeclareRecords(shared *state.State) *Records {
	store, parkedBytes := shared.Store, shared.Limits.ParkedBytes
	records := &Records{
		shared:            shared,
		faults:            store.NewBlobTable("faults", 1),
		forwardedFaults:   store.NewBlobTable("forwarded_faults", 2),
		invalidStatements: store.NewTable("invalid_statements", 1, 8),
		challenges:        store.NewBlobTable("challenges", 1+len(receipt.PublicKey{})),
		answeredGaps:      store.NewTable("answered_gaps", sha256.Size, 8).SpillAbove(parkedBytes),
		unconfirmedLabels: store.NewBlobTable("unconfirmed_labels", state.DigestSize).SpillAbove(parkedBytes),
		missedDisputes:    store.NewBlobTable("missed_disputes", 1),
	}
	shared.ComputeDisputed = records.computeDisputedLedgers
	return records
}

// Rules executes the part of a block that concerns faults.
type Rules struct {
	*block.Context
	*Records
	verifier signing.Verifier
	record   state.Record
}

// NewRules returns the rules that execute in context.
func NewRules(context *block.Context, records *Records, verifier signing.Verifier) *Rules {
	return &Rules{Context: context, Records: records, verifier: verifier}
}
