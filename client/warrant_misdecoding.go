package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/identifier"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxReportedMisdecodings bounds the length of an error.
const maxReportedMisdecodings = 20

// ErrMisdecodedWarrant reports a new warrant that differs from an issued one only in the non-ASCII characters of its number.
// It also matches ErrInvalidRequest.
var ErrMisdecodedWarrant = fmt.Errorf("%w: a wrong encoding may have changed the number of an issued warrant", ErrInvalidRequest)

// WarrantList is the set of the non-ASCII warrant numbers of one list, in normalized form.
type WarrantList map[string]bool

// Add inserts number unless it is ASCII.
func (l WarrantList) Add(number string) {
	if identifier.DependsOnEncoding(number) {
		l[message.ComputeWarrantSkeleton(number)] = true
	}
}

func dependsOnEncoding(warrant message.Warrant) bool {
	return identifier.DependsOnEncoding(warrant.Number)
}

// CheckWarrantNumbers returns ErrMisdecodedWarrant if one of warrants is new at issuer, but may be an issued warrant whose number
// was read with another encoding. Submit calls it. It sends nothing if all numbers are ASCII, and otherwise needs
// the certificate of the operator of issuer or of an auditor. It does not see the pruned issuances of an earlier release.
//
// A list is decoded as a whole, so the warrants of one list are not compared with each other. If warrants
// is only part of a list, list holds all its numbers.
func (c *Client) CheckWarrantNumbers(ctx context.Context, issuer label.LedgerID, warrants []message.Warrant, list WarrantList) error {
	warrantsByKey, isListed := map[uint64][]*message.Warrant{}, WarrantList{}
	for index := range warrants {
		if warrant := &warrants[index]; dependsOnEncoding(*warrant) {
			key := indexkey.ForWarrantDigits(warrant.Number, warrant.Quantity)
			warrantsByKey[key] = append(warrantsByKey[key], warrant)
			isListed.Add(warrant.Number)
		}
	}
	isIssued, similarNumbers := map[string]bool{}, map[*message.Warrant]string{}
	err := c.visitIssuances(ctx, issuer, slices.Sorted(maps.Keys(warrantsByKey)), func(issued api.NonASCIIWarrant) {
		skeleton := message.ComputeWarrantSkeleton(issued.Number)
		isIssued[skeleton] = true
		if isListed[skeleton] || list[skeleton] {
			return
		}
		for _, warrant := range warrantsByKey[indexkey.ForWarrantDigits(issued.Number, issued.Quantity)] {
			if mayBeSameKind(warrant.Kind, issued.Kind) && identifier.MayBeMisdecodingOf(warrant.Number, issued.Number) {
				similarNumbers[warrant] = issued.Number
			}
		}
	})
	if err != nil {
		return fmt.Errorf("compare non-ASCII warrant numbers with the issued ones: %w", err)
	}
	var conflicts []error
	for index := 0; index < len(warrants) && len(conflicts) < maxReportedMisdecodings; index++ {
		warrant := &warrants[index]
		issued, isSimilar := similarNumbers[warrant]
		if !isSimilar || isIssued[message.ComputeWarrantSkeleton(warrant.Number)] {
			continue
		}
		// The ledger may have issued this number in an ASCII spelling, or with another quantity.
		_, err := c.findIssuances(ctx, issuer, api.HistoryQuery{Warrant: warrant.Number})
		if errors.Is(err, ErrNotFound) || errors.Is(err, ErrPruned) {
			conflicts = append(conflicts, fmt.Errorf("  %q has the kind, the quantity and the ASCII characters of the issued %q", warrant.Number, issued))
		} else if err != nil {
			return fmt.Errorf("look up warrant %q: %w", warrant.Number, err)
		}
	}
	if len(conflicts) > 0 {
		return fmt.Errorf("%w:\n%w", ErrMisdecodedWarrant, errors.Join(conflicts...))
	}
	return nil
}

// mayBeSameKind allows for an encoding that has changed the kind too.
func mayBeSameKind(kind, other string) bool {
	return receipt.NormalizeKind(kind) == receipt.NormalizeKind(other) || identifier.DependsOnEncoding(kind) && identifier.DependsOnEncoding(other)
}

// visitIssuances visits the warrants whose indexkey.ForWarrantDigits is among keys. It visits those twice that are both in the state and in the archive.
func (c *Client) visitIssuances(ctx context.Context, issuer label.LedgerID, keys []uint64, visit func(api.NonASCIIWarrant)) error {
	for chunk := range slices.Chunk(keys, api.MaxWarrantDigitKeys) {
		warrants, err := queryMatchingJSON[[]api.NonASCIIWarrant](ctx, c, issuer, api.QueryNonASCIIWarrants, encodeQuery(chunk))
		if err != nil {
			return err
		}
		for _, warrant := range warrants {
			visit(warrant)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	height, err := c.getHeight(ctx, issuer)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(keys, api.MaxHistoryReceipts) {
		for lastHeight := uint64(0); lastHeight < height; {
			page, err := c.queryHistoryPage(ctx, issuer, api.HistoryQuery{WarrantDigitKeys: chunk, FromHeight: lastHeight + 1, MinHeight: height}, pageTimeout)
			if err != nil {
				return err
			}
			events, err := appendEvents(nil, issuer, page.events)
			if err != nil {
				return err
			}
			for index := range events {
				if event := &events[index].Details; len(event.Warrants) == 1 && len(event.Receipts) == 1 {
					state := &event.Receipts[0].State
					visit(api.NonASCIIWarrant{Number: event.Warrants[0].Number, Kind: state.Kind, Quantity: state.Backing.Total()})
				}
			}
			lastHeight = page.lastHeight
		}
	}
	return nil
}

// submitAfterNumberCheck is SubmitAsync for a request with hasUncheckedNumbers.
func (c *Client) submitAfterNumberCheck(ctx context.Context, request *Request, done func(Outcome, error)) {
	copied := *request // The caller may reuse request.
	copied.Warrants, copied.hasUncheckedNumbers = slices.Clone(request.Warrants), false
	go func() {
		if err := c.CheckWarrantNumbers(ctx, copied.Ledger, copied.Warrants, nil); err != nil {
			done(Outcome{OrderID: copied.ID}, err)
			return
		}
		c.SubmitAsync(ctx, &copied, done)
	}()
}
