package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxStatementPages ends the part of a dishonest ledger, at about 1 GiB of pages or 10 million receipts.
const maxStatementPages = 1024

const (
	// nextReplayDelay is long, because a replay can take seconds, and rankByCheckpoint has already put a silent replica last.
	nextReplayDelay = 8 * time.Second
	// rankByCheckpoint waits for all replicas up to rankingTimeout, and for the last one up to lastRankTimeout.
	rankingTimeout  = time.Second
	lastRankTimeout = 50 * time.Millisecond
)

// StatementReader reads a statement of any length in bounded memory. It is not safe for concurrent use.
type StatementReader struct {
	client *Client
	cut    *statementCut
	kind   string
	owner  Owner
	// errs has the missing ledgers, and firstPages the unread pages of the others.
	errs       ledgerErrors
	firstPages map[label.LedgerID]statementPage
	// replicaOrders send all pages to the replicas that have replayed the first.
	replicaOrders [label.MaxLedgers][]*stream
}

// statementPage is a verified api.StatementPage, without the holdings that do not count.
type statementPage struct {
	holdings    []api.Holding
	outstanding map[string]*big.Int
	nextID      *receipt.ID
	// otherErrs has the ledgers that could not say whether one of holdings still counts.
	otherErrs ledgerErrors
}

// OpenHoldingsStatement is GetHoldingsStatement for a caller that cannot hold all receipts. It reads the first page of each ledger.
func (c *Client) OpenHoldingsStatement(ctx context.Context, owner Owner, ledgers label.Set, asOf time.Time) (*StatementReader, error) {
	if err := c.checkNotRetired(ledgers); err != nil {
		return nil, err
	}
	cut, err := c.findStatementCut(ctx, asOf)
	if err != nil {
		return nil, err
	}
	return c.openStatement(ctx, cut, api.QueryPastHoldings, owner, ledgers.Subtract(cut.query.Retired))
}

func (c *Client) openStatement(ctx context.Context, cut *statementCut, kind string, owner Owner, ledgers label.Set) (*StatementReader, error) {
	r := &StatementReader{client: c, cut: cut, kind: kind, owner: owner, errs: ledgerErrors{}, firstPages: map[label.LedgerID]statementPage{}}
	for ledger := range ledgers.All() {
		if err := c.checkLedger(ledger); err != nil {
			return nil, err
		}
		if err := cut.errs[ledger]; err != nil {
			r.errs[ledger] = err
		}
	}
	if !c.canFollow(owner, ledgers) && owner.Signer == nil {
		return nil, fmt.Errorf("%w: a statement of ledgers %v needs an auditor's certificate or, for holdings, the owner's key", ErrPermissionDenied, ledgers)
	}
	responses := callLedgers(ledgers.Intersect(cut.ledgers), func(ledger label.LedgerID) (statementPage, error) {
		r.replicaOrders[ledger] = c.rankByCheckpoint(ctx, ledger, cut.heights[ledger])
		return r.readPage(ctx, ledger, receipt.ID{})
	})
	for range cap(responses) {
		if response := <-responses; response.err != nil {
			r.errs[response.ledger] = response.err
		} else {
			r.firstPages[response.ledger] = response.value
		}
	}
	return r, c.selectFatalError(owner, r.errs, false, ErrUnauthenticated, ErrPermissionDenied)
}

// rankByCheckpoint prefers the replicas with the latest checkpoints up to height, which have the fewest blocks to replay. A lie costs only time.
func (c *Client) rankByCheckpoint(ctx context.Context, ledger label.LedgerID, height uint64) []*stream {
	ctx, cancel := context.WithTimeout(ctx, rankingTimeout)
	defer cancel()
	replicas, responses := c.getSession(ledger).rankReplicas(), make(chan queryResponse, proof.ReplicaCount)
	distances := map[*stream]uint64{}
	for _, replica := range replicas {
		distances[replica] = math.MaxUint64
		c.startQuery(ctx, replica.id, api.QueryCheckpoint, encodeQuery(height), func(body []byte, err error) { responses <- queryResponse{replica, body, err} })
	}
	for responseCount := 0; responseCount < len(replicas) && ctx.Err() == nil; responseCount++ {
		if responseCount == proof.QuorumSize {
			time.AfterFunc(lastRankTimeout, cancel)
		}
		select {
		case <-ctx.Done():
		case response := <-responses:
			var baseHeight uint64
			if response.err == nil && boundedjson.Unmarshal(response.body, &baseHeight) == nil && baseHeight <= height {
				distances[response.replica] = height - baseHeight
			}
		}
	}
	slices.SortStableFunc(replicas, func(a, b *stream) int { return cmp.Compare(distances[a], distances[b]) })
	return replicas
}

// IterateParts yields each receipt once, in parts of up to about 12,000, ordered by the ledger that lists it and then by ID.
// A ledger that sends no page within pageTimeout, unless that is 0, is missing, and its earlier parts are all that it contributes.
func (r *StatementReader) IterateParts(ctx context.Context, pageTimeout time.Duration) iter.Seq[[]api.Holding] {
	return func(yield func([]api.Holding) bool) {
		for _, ledger := range slices.Sorted(maps.Keys(r.firstPages)) {
			page := r.firstPages[ledger]
			delete(r.firstPages, ledger)
			for pageCount := 1; ; pageCount++ {
				for other, err := range page.otherErrs {
					r.errs[other] = cmp.Or(r.errs[other], err)
				}
				if len(page.holdings) > 0 && !yield(page.holdings) {
					return
				}
				if page.nextID == nil {
					break
				}
				page = r.readNextPage(ctx, pageTimeout, ledger, *page.nextID, pageCount)
			}
		}
	}
}

// readNextPage reports a failure in the otherErrs of an empty last page.
func (r *StatementReader) readNextPage(ctx context.Context, timeout time.Duration, ledger label.LedgerID, startID receipt.ID, pageIndex int) statementPage {
	if pageIndex == maxStatementPages {
		return statementPage{otherErrs: ledgerErrors{ledger: fmt.Errorf("%w: the statement has more than %d pages", ErrOverloaded, maxStatementPages)}}
	}
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	page, err := r.readPage(ctx, ledger, startID)
	if err != nil {
		return statementPage{otherErrs: ledgerErrors{ledger: err}}
	}
	return page
}

// GetScope is final once IterateParts has ended.
func (r *StatementReader) GetScope() StatementScope { return r.cut.buildScope(r.errs) }

// readPage is safe for concurrent use.
func (r *StatementReader) readPage(ctx context.Context, ledger label.LedgerID, startID receipt.ID) (_ statementPage, err error) {
	query := api.StatementQuery{AsHolder: r.owner.AsHolder, Height: r.cut.heights[ledger], Retired: r.cut.query.Retired, StartID: startID}
	query.OwnerAccess, err = r.client.proveAccess(ctx, r.owner, ledger)
	if err != nil {
		return statementPage{}, err
	}
	var answer api.StatementPage
	encoded, err := r.client.queryMatchingWithDelay(ctx, ledger, r.kind, encodeQuery(query), proof.MaxFaultyReplicas+1, nextReplayDelay, r.replicaOrders[ledger]...)
	if err == nil {
		err = boundedjson.Unmarshal(encoded, &answer)
	}
	if err != nil {
		return statementPage{}, err
	}
	page := statementPage{outstanding: answer.Outstanding, nextID: answer.NextID, otherErrs: ledgerErrors{}}
	isValid := !slices.Contains(slices.Collect(maps.Values(answer.Outstanding)), nil)
	err = api.VisitHoldings(answer.Holdings, func(holding *api.Holding) {
		isValid = isValid && r.isValidHolding(ledger, holding)
		page.holdings = append(page.holdings, *holding)
		page.holdings[len(page.holdings)-1].State = holding.State.Clone()
	})
	if err != nil || !isValid {
		return statementPage{}, fmt.Errorf("%w: the statement's page from ID %v is malformed, or has a receipt of another owner or ledger", ErrDishonestLedger, startID)
	}
	r.removeSettled(ctx, &page)
	for index := range page.holdings {
		r.client.GetManifestFor(ctx, page.holdings[index].State) // The caller needs the units.
	}
	err = r.checkCurrentViews(ctx, ledger, &page)
	return page, err
}

// isValidHolding lets an issuer list its own share of a stranded receipt.
func (r *StatementReader) isValidHolding(ledger label.LedgerID, holding *api.Holding) bool {
	state, ledgerCount := &holding.State, len(r.cut.query.MaxTimes)
	isStranded := r.cut.query.Retired.Contains(state.Controller) || r.isExportedToRetired(holding)
	return state.Validate(ledgerCount) == nil && int(holding.Destination) < ledgerCount && (r.kind == api.QueryStock || r.owner.selectsState(state)) &&
		(state.Controller == ledger || isStranded && state.Backing.Issuers() == label.NewSet(ledger))
}

func (r *StatementReader) isExportedToRetired(holding *api.Holding) bool {
	return holding.IsOutgoing() && r.cut.query.Retired.Contains(holding.Destination)
}

// removeSettled removes the OUTGOING holdings whose destination had settled their order within the cut.
func (r *StatementReader) removeSettled(ctx context.Context, page *statementPage) {
	orders, isSettled := map[label.LedgerID][]receipt.OrderID{}, map[receipt.OrderID]bool{}
	var destinations label.Set
	for _, holding := range page.holdings {
		if _, isListed := isSettled[holding.OrderID]; holding.IsOutgoing() && !isListed && holding.Destination != holding.State.Controller && !r.isExportedToRetired(&holding) {
			orders[holding.Destination], isSettled[holding.OrderID] = append(orders[holding.Destination], holding.OrderID), false
			destinations.Add(holding.Destination)
		}
	}
	responses := callLedgers(destinations, func(destination label.LedgerID) ([]receipt.OrderID, error) {
		return r.selectSettledOrders(ctx, destination, orders[destination])
	})
	for range cap(responses) {
		response := <-responses
		if response.err != nil {
			page.otherErrs[response.ledger] = response.err
		}
		for _, id := range response.value {
			isSettled[id] = true
		}
	}
	page.holdings = slices.DeleteFunc(page.holdings, func(holding api.Holding) bool { return isSettled[holding.OrderID] })
}

func (r *StatementReader) selectSettledOrders(ctx context.Context, destination label.LedgerID, ids []receipt.OrderID) (settled []receipt.OrderID, _ error) {
	if !r.cut.ledgers.Contains(destination) {
		return nil, cmp.Or(r.cut.errs[destination], ErrLedgerRetired)
	}
	for chunk := range slices.Chunk(ids, api.MaxSettledOrders) {
		query := encodeQuery(api.SettledQuery{OrderIDs: chunk, MaxHeight: r.cut.heights[destination]})
		isSettled, err := queryMatchingJSON[[]bool](ctx, r.client, destination, api.QuerySettled, query)
		if err == nil && len(isSettled) != len(chunk) {
			err = fmt.Errorf("%w: the answer has %d values, expected %d", ErrDishonestLedger, len(isSettled), len(chunk))
		}
		if err != nil {
			return settled, err
		}
		for index, id := range chunk {
			if isSettled[index] {
				settled = append(settled, id)
			}
		}
	}
	return settled, nil
}
