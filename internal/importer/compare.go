package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxComparedWarrants bounds CompareWarrants, because each lookup makes the
	// ledger read a block of its archive.
	maxComparedWarrants = 2000
	maxLookupsInFlight  = 4
)

// ErrConflict reports rows that differ from the issued warrants of their numbers.
var ErrConflict = errors.New("warrant numbers were already issued with other details")

// FindFunc returns the certified event that issued one warrant number.
type FindFunc func(ctx context.Context, number string) (message.Event, error)

// CompareWarrants checks skipped warrants against their issuance. It returns how
// many it could not compare, because of the limit, ctx or a pruned archive.
func CompareWarrants(ctx context.Context, skipped []*message.Warrant, find FindFunc) (uncomparedCount int, err error) {
	conflicts := make([]error, min(len(skipped), maxComparedWarrants))
	var comparedCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(maxLookupsInFlight)
	for index := range conflicts {
		group.Go(func() error {
			if event, err := find(ctx, skipped[index].Number); err == nil && len(event.Receipts) == 1 && len(event.Warrants) == 1 {
				comparedCount.Add(1)
				conflicts[index] = compareWarrant(skipped[index], &event.Receipts[0].State, event.Warrants[0].Attributes)
			}
			return nil
		})
	}
	err = group.Wait()
	if conflicts = slices.DeleteFunc(conflicts, func(conflict error) bool { return conflict == nil }); len(conflicts) > 0 {
		err = fmt.Errorf("%d %w:\n%w", len(conflicts), ErrConflict, errors.Join(conflicts[:min(len(conflicts), maxReportedErrors)]...))
	}
	return len(skipped) - int(comparedCount.Load()), err
}

func compareWarrant(warrant *message.Warrant, issued *receipt.State, issuedAttributes []message.Attribute) error {
	fields := [][3]string{
		{"kind", warrant.Kind, issued.Kind},
		{"quantity", receipt.FormatQuantity(warrant.Quantity), receipt.FormatQuantity(issued.Backing.Total())},
		{"owner", warrant.Owner.String(), issued.Owner.String()},
	}
	for _, attribute := range warrant.Attributes {
		if index := slices.IndexFunc(issuedAttributes, func(other message.Attribute) bool { return other.Name == attribute.Name }); index >= 0 {
			fields = append(fields, [3]string{attribute.Name, attribute.Value, issuedAttributes[index].Value})
		}
	}
	for _, field := range fields {
		if name, fileValue, issuedValue := field[0], field[1], field[2]; fileValue != issuedValue {
			return fmt.Errorf("  warrant %q: %q is %q, but was issued as %q", warrant.Number, name, fileValue, issuedValue)
		}
	}
	return nil
}
