package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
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

// ownerAccessLifetime is how long a replica accepts an owner's signature on a query.
const ownerAccessLifetime = 10 * time.Minute

// Owner selects whose receipts to list or follow. An auditor, or an operator on
// its own ledger, needs no Signer; every other client must hold the owner's key.
type Owner struct {
	PublicKey receipt.PublicKey
	Signer    Signer
	// AsHolder selects the receipts that are locked to PublicKey, instead of those that it owns.
	AsHolder bool
}

func (o *Owner) selectsState(state *receipt.State) bool {
	if o.AsHolder {
		return state.Terms.IsLockedTo(o.PublicKey)
	}
	return state.Owner == o.PublicKey
}

func (c *Client) proveAccess(owner Owner, ledger label.LedgerID) api.OwnerAccess {
	access := api.OwnerAccess{Owner: owner.PublicKey}
	if owner.Signer != nil {
		access.Expiry = receipt.NewTimestamp(time.Now().Add(ownerAccessLifetime))
		access.Signature = owner.Signer.Sign(access.Digest(c.Network(), ledger))
	}
	return access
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
func (c *Client) ListHoldings(ctx context.Context, owner Owner, ledgers label.Set) (views []*message.ReceiptView, unavailable label.Set, err error) {
	c.startFaultMonitor()
	views, errs := listing.ListReceipts(ctx, holdingsSource{c, owner}, ledgers)
	failures := ledgerErrors{}
	for ledger := range ledgers.All() {
		if errs[ledger] != nil {
			unavailable.Add(ledger)
			failures[ledger] = errs[ledger]
		}
	}
	maps.DeleteFunc(failures, func(_ label.LedgerID, err error) bool { return errors.Is(err, listing.ErrLimitExceeded) })
	if err := c.selectFatalError(owner, failures, unavailable == ledgers); err != nil {
		return nil, label.Set{}, err
	}
	var controllers label.Set
	for _, view := range views {
		controllers.Add(view.State.Controller)
	}
	err = c.waitForTaint(ctx, controllers)
	unreported := c.listUnreportedLedgers()
	for _, view := range views {
		c.faults.completeView(view, unreported, err)
	}
	return views, unavailable, err
}

// holdingsSource implements listing.Source with the queries that an owner may make.
type holdingsSource struct {
	*Client
	owner Owner
}

func (s holdingsSource) GetHeight(ctx context.Context, ledger label.LedgerID) (uint64, error) {
	return s.getHeight(ctx, ledger)
}

func (s holdingsSource) SelectReceipt(ledger label.LedgerID, view *message.ReceiptView) (*message.ReceiptView, bool) {
	return view, s.owner.selectsState(&view.State) && checkView(ledger, view) == nil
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
	ctx, cancel := s.newPageContext(ctx, ledger)
	defer cancel()
	query := api.HoldingsQuery{OwnerAccess: s.proveAccess(s.owner, ledger), RangeIndex: rangeIndex, MinHeight: minHeight, AsHolder: s.owner.AsHolder}
	ids, isLastRange, err := s.listCandidates(ctx, ledger, query)
	if err != nil {
		return false, err
	}
	views, err := listing.ReadKeys(ctx, s, ledger, ids)
	for index := range views {
		visit(&views[index])
	}
	return isLastRange, err
}

// listCandidates returns the union of the IDs that a quorum lists in one range.
// A quorum includes an honest replica that is not behind. A lying one can add
// IDs, which the read removes.
func (c *Client) listCandidates(ctx context.Context, ledger label.LedgerID, query api.HoldingsQuery) (ids []receipt.ID, isLastRange bool, err error) {
	claims := map[bool]tracking.ReplicaSet{}
	// The answers are usually equal, so each distinct one is decoded once.
	claimOfAnswer := map[string]bool{}
	err = c.collectAnswers(ctx, ledger, api.QueryHoldings, encodeQuery(query), proof.QuorumSize, nextReplicaDelay, func(replicaIndex uint8, answer []byte) (err error) {
		claim, isDecoded := claimOfAnswer[string(answer)]
		if !isDecoded {
			ids, claim, err = appendListedIDs(ids, answer)
			if err != nil {
				return err
			}
			claimOfAnswer[string(answer)] = claim
		}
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
	if len(claimOfAnswer) > 1 {
		slices.SortFunc(ids, func(a, b receipt.ID) int { return bytes.Compare(a[:], b[:]) })
		ids = slices.Compact(ids)
	}
	return ids, isLastRange, err
}

// appendListedIDs decodes an api.HoldingsResult. After an error, ids is unchanged.
func appendListedIDs(ids []receipt.ID, answer []byte) (_ []receipt.ID, isLastRange bool, err error) {
	const idSize = len(receipt.ID{})
	var result api.HoldingsResult
	if err := boundedjson.Unmarshal(answer, &result); err != nil {
		return ids, false, err
	}
	size := len(result.ReceiptIDs)
	if size%idSize != 0 || size > api.HoldingsRangeSize*idSize {
		return ids, false, fmt.Errorf("receipt_ids has %d bytes, expected at most %d IDs of %d bytes", size, api.HoldingsRangeSize, idSize)
	}
	ids = slices.Grow(ids, size/idSize)
	for id := range slices.Chunk(result.ReceiptIDs, idSize) {
		ids = append(ids, receipt.ID(id))
	}
	return ids, result.IsLastRange, nil
}
