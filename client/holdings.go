package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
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
}

func (c *Client) proveAccess(owner Owner, ledger label.LedgerID) api.OwnerAccess {
	access := api.OwnerAccess{Owner: owner.PublicKey}
	if owner.Signer != nil {
		access.Expiry = receipt.NewTimestamp(time.Now().Add(ownerAccessLifetime))
		access.Signature = owner.Signer.Sign(access.Digest(c.Network(), ledger))
	}
	return access
}

// mergeHoldings returns the views of pages, ordered by ID. It keeps only the highest
// version of each, because a receipt that moves during a listing can be seen twice.
func mergeHoldings(pages ...[]message.ReceiptView) []*message.ReceiptView {
	// The ID's prefix is copied, so that comparisons rarely touch the large views.
	type entry struct {
		prefix uint64
		view   *message.ReceiptView
	}
	var entries []entry
	for _, page := range pages {
		for index := range page {
			entries = append(entries, entry{binary.BigEndian.Uint64(page[index].State.ID[:]), &page[index]})
		}
	}
	slices.SortFunc(entries, func(a, b entry) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return cmp.Or(compareIDs(a.view.State.ID, b.view.State.ID), cmp.Compare(b.view.State.Version, a.view.State.Version))
	})
	entries = slices.CompactFunc(entries, func(a, b entry) bool { return a.prefix == b.prefix && a.view.State.ID == b.view.State.ID })
	views := make([]*message.ReceiptView, len(entries))
	for index := range entries {
		views[index] = entries[index].view
	}
	return views
}

func compareIDs(a, b receipt.ID) int { return bytes.Compare(a[:], b[:]) }

// readHoldingsRange returns the live receipts of owner in one range of ledger, from
// the replicas that have committed minHeight.
func (c *Client) readHoldingsRange(ctx context.Context, owner Owner, ledger label.LedgerID, minHeight uint64, rangeIndex uint32,
) (views []message.ReceiptView, isLastRange bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	query := api.HoldingsQuery{OwnerAccess: c.proveAccess(owner, ledger), RangeIndex: rangeIndex, MinHeight: minHeight}
	ids, isLastRange, err := c.listCandidates(ctx, ledger, query)
	if err != nil {
		return nil, false, err
	}
	if views, err = c.Read(ctx, ledger, ids...); err != nil {
		return nil, false, err
	}
	c.replaceSettledViews(ctx, views)
	return slices.DeleteFunc(views, func(view message.ReceiptView) bool {
		return !view.Status.IsLive() || view.State.Owner != owner.PublicKey
	}), isLastRange, nil
}

// listCandidates returns the sorted union of the IDs that a quorum lists in one
// range. A quorum includes an honest replica that is not behind. A lying one can
// add IDs, which the read removes.
func (c *Client) listCandidates(ctx context.Context, ledger label.LedgerID, query api.HoldingsQuery) (ids []receipt.ID, isLastRange bool, err error) {
	const idSize = len(receipt.ID{})
	claims := map[bool]replicaSet{}
	err = c.collectAnswers(ctx, ledger, api.QueryHoldings, encodeQuery(query), proof.QuorumSize, func(replicaIndex uint8, answer []byte) error {
		var result api.HoldingsResult
		if err := json.Unmarshal(answer, &result); err != nil {
			return err
		}
		if size := len(result.ReceiptIDs); size%idSize != 0 || size > api.HoldingsRangeSize*idSize {
			return fmt.Errorf("receipt_ids has %d bytes, expected at most %d IDs of %d bytes", size, api.HoldingsRangeSize, idSize)
		}
		for id := range slices.Chunk(result.ReceiptIDs, idSize) {
			ids = append(ids, receipt.ID(id))
		}
		isLastRange = result.IsLastRange
		claims[isLastRange] |= 1 << replicaIndex
		if !claims[isLastRange].hasHonestReplica() {
			isLastRange = !isLastRange
		}
		if (claims[false] | claims[true]).count() < proof.QuorumSize {
			return errTooFewAnswers
		}
		return nil
	})
	slices.SortFunc(ids, compareIDs)
	return slices.Compact(ids), isLastRange, err
}

// replaceSettledViews replaces each OUTGOING view whose destination has already
// settled the order. A view stays if its destination does not answer promptly.
func (c *Client) replaceSettledViews(ctx context.Context, views []message.ReceiptView) {
	ctx, cancel := context.WithTimeout(ctx, recordGracePeriod)
	defer cancel()
	var reads sync.WaitGroup
	for index := range views {
		if view := &views[index]; view.Status == message.StatusOutgoing {
			reads.Add(1)
			c.ReadAsync(ctx, view.MovedTo, view.State.ID, func(atDestination message.ReceiptView, err error) {
				defer reads.Done()
				if err == nil && isLater(&atDestination, view) {
					*view = atDestination
				}
			})
		}
	}
	reads.Wait()
}
