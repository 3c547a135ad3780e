package ledger_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

type archivedBlock struct {
	time             receipt.Timestamp
	requests, events [][]byte
	deliveries       []*proof.Delivery
}

func newArchivedBlock(time receipt.Timestamp, requests []ledger.PreparedRequest, batches []ledger.PreparedBatch, output *blockOutput) archivedBlock {
	block := archivedBlock{time: time, events: output.events}
	for index := range requests {
		block.requests = append(block.requests, requests[index].Encoded)
	}
	for index := range batches {
		delivery := &proof.Delivery{Batches: []proof.Batch{{Time: batches[index].SendTime, Messages: batches[index].Encoded}}}
		delivery.Certified.Header.Ledger = batches[index].Sender
		block.deliveries = append(block.deliveries, delivery)
	}
	return block
}

// authorityNetwork gives the real retirement command access to a network.
type authorityNetwork struct {
	*network
	// beforeCall can run other steps, and can interrupt the command.
	beforeCall func(kind message.RequestKind) error
	// prunedHeights hides the first blocks of archives, and forgers cannot prove their records.
	prunedHeights map[label.LedgerID]uint64
	forgers       label.Set
	// beforeVerification can fail a call of VerifyRecord.
	beforeVerification  func(label.LedgerID, *reclaim.Record) error
	heldStates          []retirement.HeldState
	suppliedOrders      []retirement.SuppliedOrder
	deferred            label.Set
	undecided           retirement.UndecidedPolicy
	checkpointDirectory string
}

func (n *network) newAuthority() *authorityNetwork {
	return &authorityNetwork{network: n, beforeCall: func(message.RequestKind) error { return nil }}
}

// retireLedgers counts retired as dishonest from now on, as the soundness statement does.
func (a *authorityNetwork) retireLedgers(retired label.Set, trades ...retirement.ProvenTrade) (retirement.Report, error) {
	config := a.newConfig(trades)
	var signed *proof.Retirement
	for id := range retired.All() {
		delete(a.honest, id)
		signed = proof.NewRetirement(authority, networkID, id, "test")
		a.requireNoError(config.Keyring.AddRetirement(signed.AppendTo(nil)))
	}
	return retirement.RetireLedger(a.t.Context(), config, signed)
}

func (a *authorityNetwork) newConfig(trades []retirement.ProvenTrade) retirement.Config {
	keyring := proof.NewKeyring(a.nodes[len(a.nodes)-1].Manifest(), symbolic.Verifier{})
	return retirement.Config{
		Network: a, Keyring: keyring, ProvenTrades: trades, HeldStates: a.heldStates, Deferred: a.deferred, Undecided: a.undecided,
		SuppliedOrders: a.suppliedOrders, CheckpointDirectory: a.checkpointDirectory, MaxConcurrency: 1, ReportProgress: func(string, ...any) {},
	}
}

func (a *authorityNetwork) QueryMatching(_ context.Context, id label.LedgerID, kind string, body []byte) ([]byte, error) {
	err := a.beforeCall(0)
	if err != nil {
		return nil, err
	}
	var heights reclaim.Heights
	if json.Unmarshal(body, &heights) == nil && heights.Through > 0 && heights.After < a.prunedHeights[id] {
		return nil, client.ErrPruned
	}
	switch kind {
	case reclaim.QueryExports:
		return answerQuery(body, func(query reclaim.ExportsQuery) [][]byte { return a.nodes[id].ListSealedExports(query, 1) })
	case reclaim.QueryRegistrations:
		return answerQuery(body, func(query reclaim.RegistrationsQuery) []reclaim.Registration {
			return a.nodes[id].ListRegistrations(query, 1)
		})
	case auditquery.QuerySettlements:
		return answerQuery(body, func(orderIDs []receipt.OrderID) []uint64 { return a.findSettlementHeights(id, orderIDs) })
	case reclaim.QueryProgress:
		return answerQuery(body, a.nodes[id].GetRetirementProgress)
	case reclaim.QueryDigests:
		return answerQuery(body, func(query reclaim.DigestsQuery) []int {
			indexes, err := query.SelectDigests(a.nodes[id].IsUnconsumed)
			a.requireNoError(err)
			return indexes
		})
	case reclaim.QueryRecords:
		return answerQuery(body, func(query reclaim.RecordsQuery) reclaim.RecordsPage {
			const pageBlockCount = 16
			page := reclaim.RecordsPage{After: query.Through}
			for ; page.After > query.After && query.Through-page.After < pageBlockCount; page.After-- {
				block := &a.archives[id][page.After-1]
				page.Records, page.Time = reclaim.AppendRecords(page.Records, query.Retired, page.After, block.requests, block.deliveries), block.time
			}
			return page
		})
	default:
		return answerQuery(body, func(query reclaim.StatesQuery) reclaim.StatesPage {
			page := reclaim.StatesPage{After: query.After}
			for _, block := range a.archives[id][query.After:query.Through] {
				page.States = reclaim.AppendStates(page.States, block.events, query.Filter)
			}
			return page
		})
	}
}

func (a *authorityNetwork) findSettlementHeights(id label.LedgerID, orderIDs []receipt.OrderID) []uint64 {
	heights := make([]uint64, len(orderIDs))
	for blockIndex, block := range a.archives[id] {
		for _, encoded := range block.events {
			event, _ := message.ParseEvent(encoded)
			if index := slices.Index(orderIDs, event.ID); index >= 0 && event.Kind == message.EventSettled && uint64(blockIndex) >= a.prunedHeights[id] {
				heights[index] = uint64(blockIndex + 1)
			}
		}
	}
	return heights
}

func answerQuery[Query, Answer any](body []byte, handle func(Query) Answer) ([]byte, error) {
	var query Query
	err := json.Unmarshal(body, &query)
	if err != nil {
		return nil, err
	}
	return json.Marshal(handle(query))
}

func (a *authorityNetwork) GetArchivedHeights(_ context.Context, id label.LedgerID) (reclaim.Heights, error) {
	return reclaim.Heights{After: a.prunedHeights[id], Through: a.nodes[id].height}, nil
}

func (a *authorityNetwork) VerifyRecord(_ context.Context, id label.LedgerID, record *reclaim.Record) (bool, error) {
	if a.beforeVerification != nil {
		if err := a.beforeVerification(id, record); err != nil {
			return false, err
		}
	}
	if record.Height <= a.prunedHeights[id] {
		return false, client.ErrPruned
	}
	return !a.forgers.Contains(id), nil
}

func (a *authorityNetwork) SubmitRequest(_ context.Context, id label.LedgerID, kind message.RequestKind, payload []byte) (message.Event, error) {
	err := a.beforeCall(kind)
	if err != nil {
		return message.Event{}, err
	}
	request := &message.Request{Kind: kind, Payload: payload}
	requestID := a.addressRequest(id, request)
	request.OperatorSignature = authority.Sign(requestID)
	err = a.submitRequest(id, request, true)
	for _, encoded := range a.archives[id][len(a.archives[id])-1].events {
		event, _ := message.ParseEvent(encoded)
		if event.ID == requestID {
			return event, nil
		}
	}
	return message.Event{}, fmt.Errorf("the %v request has no outcome: %w", kind, err)
}

func (a *authorityNetwork) WaitForPoll(context.Context) error {
	a.deliverMessages()
	a.advanceTime(time.Second, label.Set{}, func() {})
	if a.now.Sub(startTime) > 2*time.Hour {
		return context.DeadlineExceeded
	}
	return nil
}

// checkNothingWaits checks that no honest ledger keeps a record or a timer for an order.
func (n *network) checkNothingWaits() {
	for id, remaining := range n.honest {
		counts := remaining.CountRecords()
		if counts.OpenExports+counts.WaitingOrders+counts.Decisions+counts.EarlyConfirms > 0 || remaining.NextTimer() != receipt.Never {
			n.t.Errorf("ledger %d still waits, with records %+v and next timer %d", id, counts, remaining.NextTimer())
		}
	}
}
