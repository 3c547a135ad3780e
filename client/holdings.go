package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// A replica accepts an owner's signature on a query for ownerAccessLifetime, and for up to ownerAccessStep more.
const ownerAccessLifetime, ownerAccessStep = 10 * time.Minute, 5 * time.Minute

// Owner selects whose receipts to list or follow. An auditor, or an operator on
// its own ledger, needs no Signer; every other client must hold the owner's key, or that of a member of an account.
type Owner struct {
	PublicKey receipt.PublicKey
	Signer    Signer
	// AsHolder selects the receipts that are locked to PublicKey, instead of those that it owns.
	AsHolder bool

	// filter is set by a selection, and applies only to holdings.
	filter api.HoldingsFilter
}

func (o *Owner) selectsState(state *receipt.State) bool {
	if !o.filter.SelectsState(state) {
		return false
	}
	if o.AsHolder {
		return state.Terms.IsLockedTo(o.PublicKey)
	}
	return state.Owner == o.PublicKey
}

// needsOwnerSignature is false if the certificate suffices and the signer can fail, so that such a failure stops no auditor.
func (c *Client) needsOwnerSignature(owner Owner, ledgers label.Set) bool {
	return owner.Signer != nil && (!canFail(owner.Signer) || !c.canFollow(Owner{}, ledgers))
}

func (c *Client) proveAccess(ctx context.Context, owner Owner, ledger label.LedgerID) (access api.OwnerAccess, err error) {
	access.Owner = owner.PublicKey
	if c.needsOwnerSignature(owner, label.NewSet(ledger)) {
		// Queries within one step have the same digest, which a remote signer signs once.
		access.Expiry = receipt.NewTimestamp(time.Now().Truncate(ownerAccessStep).Add(ownerAccessStep + ownerAccessLifetime))
		access.Signature, err = signAccess(ctx, owner.Signer, &access.Membership, func() [32]byte { return access.Digest(c.Network(), ledger) })
	}
	return access, err
}

// ListVisibleLedgers returns the ledgers on which to list or follow owner by default:
// an operator's own ledger if it lacks the owner's key, and otherwise ListLedgers.
func (c *Client) ListVisibleLedgers(ctx context.Context, owner Owner) label.Set {
	ledgers, subject := c.ListLedgers(ctx), c.identity.Load().subject
	if owner.Signer == nil && subject.Role == identity.RoleOperator {
		return label.NewSet(subject.Ledger)
	}
	return ledgers
}

// ListHoldings returns the live receipts of owner on ledgers, ordered by ID, and
// the ledgers that did not answer. A receipt that moves among them during the call
// is listed once. An ID is listed twice only if a dishonest ledger has copied it.
// Like Read, it returns its results also with ErrTaintUnverified.
// It holds the whole list in memory; ListHoldingsPart does not.
func (c *Client) ListHoldings(ctx context.Context, owner Owner, ledgers label.Set) (views []*message.ReceiptView, unavailable label.Set, err error) {
	part, err := c.ListHoldingsPart(ctx, owner, ledgers, api.ListCursor{}, 0)
	return part.Receipts, part.Cursor.Unavailable, err
}

// HoldingsPart has the receipts in one window of IDs.
type HoldingsPart struct {
	// Receipts are ordered by ID, and follow those of the earlier parts. They can be none.
	Receipts []*message.ReceiptView
	// Cursor selects this part again. Its Unavailable has the ledgers that did not answer for this part or an earlier one.
	Cursor api.ListCursor
	// Next selects the following part, and is nil after the last.
	Next *api.ListCursor
}

// ListHoldingsPart is ListHoldings for the part at cursor, which has at most about maxCount receipts; 0 is no limit.
// Holdings of up to maxCount receipts are one part. Each part shows its own point in time, so a receipt that is
// held throughout is in exactly one part, but a merge or a split meanwhile can show both its inputs and its outputs, or neither.
// From the first part for which that is possible, Cursor.IsInexact is set.
func (c *Client) ListHoldingsPart(ctx context.Context, owner Owner, ledgers label.Set, cursor api.ListCursor, maxCount int) (HoldingsPart, error) {
	if window := cursor.Window; maxCount < 0 || window.End != 0 && window.End <= window.Start {
		return HoldingsPart{}, fmt.Errorf("%w: maxCount is %d and the cursor's window is %v, expected no negative count or empty window", ErrInvalidRequest, maxCount, window)
	}
	c.startFaultMonitor()
	newSource := func(window *listing.Window) listing.PartSource[*message.ReceiptView] {
		return holdingsSource{c, owner, window}
	}
	part := listing.ListPart(ctx, newSource, ledgers, cursor, maxCount)
	failures := ledgerErrors{}
	for ledger := range part.Cursor.Unavailable.Intersect(ledgers).All() {
		if err := part.Errors[ledger]; !errors.Is(err, listing.ErrLimitExceeded) && !errors.Is(err, listing.ErrSkipped) {
			failures[ledger] = err
		}
	}
	if err := c.selectFatalError(owner, failures, part.Cursor.Unavailable == ledgers); err != nil {
		return HoldingsPart{}, err
	}
	_, err := c.verifyViews(ctx, part.Values)
	return HoldingsPart{part.Values, part.Cursor, part.Next}, err
}

// holdingsSource implements listing.PartSource with the queries that an owner may make.
type holdingsSource struct {
	*Client
	owner  Owner
	window *listing.Window
}

func (s holdingsSource) GetHeight(ctx context.Context, ledger label.LedgerID) (uint64, error) {
	return s.getHeight(ctx, ledger)
}

func (s holdingsSource) SelectReceipt(ledger label.LedgerID, view *message.ReceiptView) (*message.ReceiptView, bool) {
	return view, s.window.Contains(view.State.ID) && s.owner.selectsState(&view.State) && checkView(ledger, view) == nil
}

// AcquiresReceipt covers a receipt that was sold, split by its buyer and bought back, because the feed lacks that split.
func (s holdingsSource) AcquiresReceipt(event *message.Event) bool {
	return slices.ContainsFunc(event.Inputs, func(input message.SettledInput) bool {
		prefix := input.OwnerPrefix
		if s.owner.AsHolder {
			prefix = input.HolderPrefix
		}
		return !bytes.HasPrefix(s.owner.PublicKey[:], prefix[:])
	}) && slices.ContainsFunc(event.Receipts, func(view message.ReceiptView) bool { return s.owner.selectsState(&view.State) })
}

func (s holdingsSource) ReadEvents(ctx context.Context, ledger label.LedgerID, afterHeight, maxHeight uint64, visit func(uint64, *message.Event)) (uint64, error) {
	ctx, cancel := s.newPageContext(ctx, ledger)
	defer cancel()
	page, err := s.readFeedRange(ctx, s.owner, ledger, afterHeight, maxHeight)
	for index := range page.Events {
		visit(page.Events[index].Height, &page.Events[index].Details)
	}
	return page.Next[ledger], err
}

func (s holdingsSource) ScanRange(ctx context.Context, ledger label.LedgerID, minHeight uint64, rangeIndex uint32, visit func(*message.ReceiptView)) (bool, error) {
	access, err := s.proveAccess(ctx, s.owner, ledger)
	if err != nil {
		return false, err
	}
	query := api.HoldingsQuery{OwnerAccess: access, RangeIndex: rangeIndex, MinHeight: minHeight, AsHolder: s.owner.AsHolder, Window: s.window.IDWindow, HoldingsFilter: s.owner.filter}
	ids, honestCount, isLastRange, err := s.listCandidates(ctx, ledger, query)
	if err == nil {
		err = s.window.AddReceipts(ctx, ledger, honestCount)
	}
	if err == nil && !isLastRange {
		err = s.window.CheckSample(ledger, func(sample api.IDWindow, limit int) (int, error) {
			return s.countCandidates(ctx, ledger, query, sample, limit)
		})
	}
	if err != nil {
		return false, err
	}
	ctx, cancel := s.newPageContext(ctx, ledger)
	defer cancel()
	views, err := listing.ReadKeys(ctx, s, ledger, ids)
	for index := range views {
		visit(&views[index])
	}
	return isLastRange, err
}

// countCandidates repeats query for all ranges of window, and stops once the count exceeds limit.
func (c *Client) countCandidates(ctx context.Context, ledger label.LedgerID, query api.HoldingsQuery, window api.IDWindow, limit int) (count int, _ error) {
	query.Window = window
	for query.RangeIndex = 0; ; query.RangeIndex++ {
		_, honestCount, isLastRange, err := c.listCandidates(ctx, ledger, query)
		count += honestCount
		if err := cmp.Or(err, listing.CheckRangeIndex(ledger, query.RangeIndex)); err != nil || isLastRange || count > limit {
			return count, err
		}
	}
}

// listCandidates returns the union of the IDs that a quorum lists in one range.
// A quorum includes an honest replica that is not behind. A lying one can add
// IDs, which the read removes. An honest one has listed at least honestCount.
func (c *Client) listCandidates(ctx context.Context, ledger label.LedgerID, query api.HoldingsQuery) (ids []receipt.ID, honestCount int, isLastRange bool, err error) {
	ctx, cancel := c.newPageContext(ctx, ledger)
	defer cancel()
	claims := map[bool]tracking.ReplicaSet{}
	// The answers are usually equal, so each distinct one is decoded once.
	type answerSummary struct {
		isLastRange bool
		idCount     int
	}
	summaries := map[string]answerSummary{}
	var idCounts [proof.ReplicaCount]int
	err = c.collectAnswers(ctx, ledger, api.QueryHoldings, encodeQuery(query), proof.QuorumSize, nextReplicaDelay, func(replicaIndex uint8, answer []byte) (err error) {
		summary, isDecoded := summaries[string(answer)]
		if !isDecoded {
			previousCount := len(ids)
			ids, summary.isLastRange, err = appendListedIDs(ids, answer, int(query.Window.HoldingsRangeSlots()))
			if err != nil {
				return err
			}
			summary.idCount = len(ids) - previousCount
			summaries[string(answer)] = summary
		}
		claim := summary.isLastRange
		idCounts[replicaIndex] = summary.idCount
		claims[claim] |= 1 << replicaIndex
		isLastRange = claim
		if !claims[claim].HasHonestReplica() {
			isLastRange = !claim
		}
		if (claims[false] | claims[true]).Len() < proof.QuorumSize {
			return errTooFewAnswers
		}
		return nil
	})
	if len(summaries) > 1 {
		slices.SortFunc(ids, func(a, b receipt.ID) int { return bytes.Compare(a[:], b[:]) })
		ids = slices.Compact(ids)
	}
	slices.Sort(idCounts[:])
	return ids, idCounts[len(idCounts)-2], isLastRange, err
}

// appendListedIDs decodes an api.HoldingsResult. After an error, ids is unchanged.
func appendListedIDs(ids []receipt.ID, answer []byte, maxCount int) (_ []receipt.ID, isLastRange bool, err error) {
	const idSize = len(receipt.ID{})
	var result api.HoldingsResult
	if err := boundedjson.Unmarshal(answer, &result); err != nil {
		return ids, false, err
	}
	size := len(result.ReceiptIDs)
	if size%idSize != 0 || size > maxCount*idSize {
		return ids, false, fmt.Errorf("receipt_ids has %d bytes, expected at most %d IDs of %d bytes", size, maxCount, idSize)
	}
	ids = slices.Grow(ids, size/idSize)
	for id := range slices.Chunk(result.ReceiptIDs, idSize) {
		ids = append(ids, receipt.ID(id))
	}
	return ids, result.IsLastRange, nil
}
