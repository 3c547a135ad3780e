package client

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// taintTimeout is how long AddTaint waits for a ledger other than the controller.
const taintTimeout = 5 * time.Second

// ErrTaintUnverified reports that only the controller of a receipt answered,
// which can deny its own taint. It also matches ErrUnavailable.
var ErrTaintUnverified = fmt.Errorf("%w: the taint is unverified", ErrUnavailable)

// AddTaint adds to TaintedBy of records each ledger of their labels against
// which any ledger that answers has valid evidence. It returns ErrTaintUnverified
// if the network has ledgers other than a record's controller and none answers.
func (c *Client) AddTaint(ctx context.Context, records []Receipt) error {
	return c.addTaint(ctx, records, label.NewRangeSet(c.keyring.LedgerCount()))
}

// addTaint asks all ledgers, but waits for one outside reachable only if it has no other answer.
func (c *Client) addTaint(ctx context.Context, records []Receipt, reachable label.Set) error {
	var suspects, unverified label.Set
	for index := range records {
		if record := &records[index]; record.Status.IsLive() {
			suspects = suspects.Union(record.Label.Ledgers().Subtract(record.TaintedBy))
			unverified.Add(record.Ledger)
		}
	}
	if suspects.IsEmpty() || c.keyring.LedgerCount() == 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, taintTimeout)
	defer cancel()
	responses := callAllLedgers(c, func(ledger label.LedgerID) (label.Set, error) { return c.listProvenFaults(ctx, ledger, suspects) })
	var gracePeriod <-chan time.Time
	for range cap(responses) {
		select {
		case <-gracePeriod:
			return nil
		case response := <-responses:
			for index := range records {
				record := &records[index]
				record.TaintedBy = record.TaintedBy.Union(record.Label.Ledgers().Intersect(response.value))
			}
			reachable = reachable.Subtract(label.NewSet(response.ledger))
			if response.err == nil {
				unverified = unverified.Intersect(label.NewSet(response.ledger))
			}
		}
		if unverified.IsEmpty() && reachable.IsEmpty() {
			return nil
		} else if unverified.IsEmpty() && gracePeriod == nil {
			gracePeriod = time.After(recordGracePeriod)
		}
	}
	return newTaintError(unverified)
}

// ListFaultyLedgers returns the ledgers against which any ledger that answers has valid evidence.
func (c *Client) ListFaultyLedgers(ctx context.Context) label.Set {
	ctx, cancel := context.WithTimeout(ctx, taintTimeout)
	defer cancel()
	suspects := label.NewRangeSet(c.keyring.LedgerCount())
	responses := callAllLedgers(c, func(ledger label.LedgerID) (label.Set, error) { return c.listProvenFaults(ctx, ledger, suspects) })
	for range cap(responses) {
		<-responses
	}
	return c.faults.getProvenFaults()
}

// listProvenFaults returns the suspects against which ledger or the client has valid evidence.
// One replica's claim suffices, because the evidence is verified.
func (c *Client) listProvenFaults(ctx context.Context, ledger label.LedgerID, suspects label.Set) (proven label.Set, err error) {
	var claimed label.Set
	var answered replicaSet
	err = c.collectAnswers(ctx, ledger, auditquery.QueryFaults, nil, proof.QuorumSize, func(replicaIndex uint8, answer []byte) error {
		var faulty label.Set
		if err := json.Unmarshal(answer, &faulty); err != nil {
			return err
		}
		claimed, answered = claimed.Union(faulty), answered|1<<replicaIndex
		if answered.count() < proof.QuorumSize {
			return errTooFewAnswers
		}
		return nil
	})
	if !c.verifyClaims(ctx, ledger, claimed.Intersect(suspects)) && ctx.Err() != nil {
		err = newTimeoutError(ctx, ledger, nil)
	}
	return c.faults.getProvenFaults().Intersect(suspects), err
}

// verifyClaims fetches from ledger the evidence that the client lacks against
// claimed, and reports whether all of claimed is proven.
func (c *Client) verifyClaims(ctx context.Context, ledger label.LedgerID, claimed label.Set) bool {
	for accused := range claimed.Subtract(c.faults.getProvenFaults()).All() {
		if _, _, err := c.FetchAccusation(ctx, ledger, accused); err == nil {
			c.faults.addProvenFault(accused)
		}
	}
	return claimed.IsSubsetOf(c.faults.getProvenFaults())
}

// FetchAccusation returns the verified evidence or declaration that ledger holds
// against accused, and one replica's claim of when ledger committed it.
func (c *Client) FetchAccusation(ctx context.Context, ledger, accused label.LedgerID) (accusation proof.Accusation, committedAt receipt.Timestamp, err error) {
	err = c.Query(ctx, ledger, auditquery.QueryFault, encodeQuery(accused), func(answer []byte) error {
		var fault auditquery.Fault
		if err := json.Unmarshal(answer, &fault); err != nil {
			return err
		}
		parsed, err := proof.ParseAccusation(fault.Kind, fault.Payload)
		if err != nil {
			return err
		}
		if parsed.Accused() != accused {
			return fmt.Errorf("%w: it accuses ledger %d, expected %d", proof.ErrInvalidEvidence, parsed.Accused(), accused)
		}
		_, err = parsed.VerifyAndDescribe(c.keyring)
		if err == nil {
			accusation, committedAt = parsed, fault.Time
		}
		return err
	})
	return accusation, committedAt, err
}
