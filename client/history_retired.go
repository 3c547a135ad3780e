package client

import (
	"context"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// retiredStepsTimeout is how long a history waits for one round of api.QueryRetiredSteps.
const retiredStepsTimeout = 10 * time.Second

// retiredStepSearch follows the receipts of one history through the steps at
// retired ledgers, of which only the issuers' archives have a record.
type retiredStepSearch struct {
	client    *Client
	history   *History
	id        receipt.ID
	unqueried []receipt.ID
	// isDescendant holds the history's receipt and those made from it.
	isAdded, isDescendant map[receipt.ID]bool
	// stepIndexes maps the first output of each step to its index in History.RetiredSteps.
	stepIndexes map[message.ReceiptVersion]int
}

func newRetiredStepSearch(c *Client, history *History, id receipt.ID) *retiredStepSearch {
	return &retiredStepSearch{
		client: c, history: history, id: id, isAdded: map[receipt.ID]bool{}, isDescendant: map[receipt.ID]bool{id: true}, stepIndexes: map[message.ReceiptVersion]int{},
	}
}

func (s *retiredStepSearch) addReceipt(id receipt.ID) {
	if !s.isAdded[id] && len(s.isAdded) < MaxHistoryEvents {
		s.isAdded[id], s.unqueried = true, append(s.unqueried, id)
	}
}

// collectSteps adds the steps of the added receipts to the history, and passes each new ancestor to visitAncestor.
func (s *retiredStepSearch) collectSteps(ctx context.Context, visitAncestor func(label.LedgerID, receipt.ID)) {
	for len(s.unqueried) > 0 {
		ids := s.unqueried[:min(len(s.unqueried), api.MaxHistoryReceipts)]
		s.unqueried = s.unqueried[len(ids):]
		for _, step := range s.querySteps(ctx, ids) {
			s.maybeAddStep(step, visitAncestor)
		}
	}
}

func (s *retiredStepSearch) maybeAddStep(step api.RetiredStep, visitAncestor func(label.LedgerID, receipt.ID)) {
	if len(step.Outputs) == 0 || !s.client.keyring.RetiredLedgers().Contains(step.Ledger) {
		return
	}
	output := message.ReceiptVersion{ID: step.Outputs[0], Version: step.Version}
	index, isListed := s.stepIndexes[output]
	switch {
	case isListed && (step.IsTransfer() || !s.history.RetiredSteps[index].AddInputs(step.Inputs)):
		return
	case isListed: // Each issuer of a merge may know only its own inputs.
		step = s.history.RetiredSteps[index]
	case step.IsTransfer() && (output.ID != s.id && s.isDescendant[output.ID] || len(s.stepIndexes) >= MaxHistoryEvents):
		return
	default:
		s.stepIndexes[output], s.history.RetiredSteps = len(s.history.RetiredSteps), append(s.history.RetiredSteps, step)
	}
	if step.IsTransfer() {
		return
	}
	if slices.ContainsFunc(step.Inputs, func(id receipt.ID) bool { return s.isDescendant[id] }) {
		for _, id := range step.Outputs {
			s.isDescendant[id] = true
			s.addReceipt(id)
		}
		return
	}
	for _, id := range step.Inputs {
		visitAncestor(step.Ledger, id)
	}
}

// querySteps asks every ledger, because an ID does not name its issuers. It adds those that fail to History.Unavailable.
func (s *retiredStepSearch) querySteps(ctx context.Context, ids []receipt.ID) (steps []api.RetiredStep) {
	ctx, cancelHalf := listing.WithHalfTimeout(ctx)
	defer cancelHalf()
	ctx, cancel := context.WithTimeout(ctx, retiredStepsTimeout)
	defer cancel()
	c := s.client
	responses := callLedgers(c.listTrustedLedgers().Subtract(s.history.Unavailable), func(issuer label.LedgerID) ([]api.RetiredStep, error) {
		height, err := c.getHeight(ctx, issuer)
		if err != nil {
			return nil, err
		}
		query := api.RetiredStepsQuery{ReceiptIDs: ids, Retired: c.keyring.RetiredLedgers(), Height: height}
		return queryMatchingJSON[[]api.RetiredStep](ctx, c, issuer, api.QueryRetiredSteps, encodeQuery(query))
	})
	for range cap(responses) {
		response := <-responses
		steps = append(steps, response.value...)
		if response.err != nil {
			s.history.Unavailable.Add(response.ledger)
		}
	}
	return steps
}
