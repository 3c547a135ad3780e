package incident

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Incident is a faulty ledger with the verified reason.
type Incident struct {
	Accused     label.LedgerID `json:"accused"`
	Kind        string         `json:"kind"`
	Description string         `json:"description"`
	// CommittedBy holds the ledgers that show the taint, and CommittedAt is one's claim of when it began.
	CommittedBy label.Set        `json:"committed_by,omitzero"`
	CommittedAt time.Time        `json:"committed_at,omitzero"`
	Accusation  proof.Accusation `json:"-"`
}

// VerifyAccusation returns the Incident that accusation proves. It needs no network.
func VerifyAccusation(keyring *proof.Keyring, accusation proof.Accusation) (Incident, error) {
	description, err := accusation.VerifyAndDescribe(keyring)
	return Incident{Accused: accusation.Accused(), Kind: accusation.KindName(), Description: description, Accusation: accusation}, err
}

// Incidents lists the faulty and the disputed ledgers that the reachable ledgers know of.
type Incidents struct {
	Incidents []Incident `json:"incidents"`
	Disputes  []Dispute  `json:"disputes"`
	Failures  []Failure  `json:"failures"`
}

// ListIncidents asks every ledger for its faulty and disputed ledgers, and verifies the evidence against the faulty ones.
func ListIncidents(ctx context.Context, c *client.Client) Incidents {
	disputedByLedger := make([]label.Set, label.MaxLedgers)
	incidentsByLedger, errs := CallLedgers(c.ListLedgers(ctx), func(ledger label.LedgerID) ([]Incident, error) {
		incidents, err := fetchIncidents(ctx, c, ledger)
		if err == nil {
			disputedByLedger[ledger], err = fetchDisputedLedgers(ctx, c, ledger)
		}
		return incidents, err
	})
	result := Incidents{Incidents: []Incident{}, Disputes: listDisputes(c.Manifest(), disputedByLedger), Failures: listFailures(errs)}
	for ledger, incidents := range incidentsByLedger {
		for _, incident := range incidents {
			index, isListed := slices.BinarySearchFunc(result.Incidents, incident, func(a, b Incident) int { return cmp.Compare(a.Accused, b.Accused) })
			if !isListed {
				result.Incidents = slices.Insert(result.Incidents, index, incident)
			}
			result.Incidents[index].CommittedBy.Add(label.LedgerID(ledger))
		}
	}
	return result
}

// fetchIncidents returns the incidents that ledger proves, also with an error for others that it claims.
func fetchIncidents(ctx context.Context, c *client.Client, ledger label.LedgerID) (incidents []Incident, err error) {
	queryContext, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	answer, err := c.QueryMatching(queryContext, ledger, auditquery.QueryFaults, nil)
	if err != nil {
		return nil, err
	}
	var faulty label.Set
	if err := boundedjson.Unmarshal(answer, &faulty); err != nil {
		return nil, err
	}
	for accused := range faulty.Intersect(label.NewRangeSet(c.Keyring().LedgerCount())).All() {
		incident, fetchErr := fetchIncident(ctx, c, ledger, accused)
		if fetchErr == nil {
			incidents = append(incidents, incident)
		}
		err = cmp.Or(err, fetchErr)
	}
	return incidents, err
}

func fetchIncident(ctx context.Context, c *client.Client, ledger, accused label.LedgerID) (incident Incident, err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	accusation, committedAt, err := c.FetchAccusation(ctx, ledger, accused)
	if err != nil {
		return incident, err
	}
	incident, err = VerifyAccusation(c.Keyring(), accusation)
	incident.CommittedAt = committedAt.Time()
	return incident, err
}

// Submission is the result of SubmitAccusation.
type Submission struct {
	Incident
	// AlreadyKnownBy holds the ledgers of CommittedBy at which the accused ledger was faulty before.
	AlreadyKnownBy label.Set `json:"already_known_by"`
	Failures       []Failure `json:"failures"`
}

// SubmitAccusation verifies accusation and submits it to all ledgers but the accused
// one. It succeeds if one has committed it, since that one forwards it to the others.
func SubmitAccusation(ctx context.Context, c *client.Client, accusation proof.Accusation) (result Submission, err error) {
	result.Incident, err = VerifyAccusation(c.Keyring(), accusation)
	if err != nil {
		return result, err
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	payload, deadline := proof.EncodeAccusation(accusation), receipt.NewTimestamp(time.Now().Add(client.DefaultLifetime))
	kinds, errs := CallLedgers(c.Keyring().RemainingLedgers(), func(ledger label.LedgerID) (message.EventKind, error) {
		if ledger == result.Accused && len(c.Manifest().Ledgers) > 1 {
			return 0, nil
		}
		request := message.Request{Kind: accusation.RequestKind(), Ledger: ledger, Deadline: deadline, Payload: payload}
		outcome, err := c.Submit(ctx, client.NewRequest(c.Network(), request))
		if err != nil {
			return 0, err
		}
		if outcome.Status != client.Saved {
			return 0, fmt.Errorf("the request to ledger %d is %v", ledger, outcome.Status)
		}
		return outcome.Event().Kind, nil
	})
	for index, kind := range kinds {
		if kind != 0 {
			result.CommittedBy.Add(label.LedgerID(index))
		}
		if kind == message.EventAlreadyFaulty {
			result.AlreadyKnownBy.Add(label.LedgerID(index))
		}
	}
	result.Failures = listFailures(errs)
	if result.CommittedBy.IsEmpty() {
		return result, fmt.Errorf("no ledger has committed the %s: %w", result.Kind, errors.Join(errs...))
	}
	return result, nil
}
