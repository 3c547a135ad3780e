package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Errors of CompareWarrants.
var (
	ErrConflict   = errors.New("warrant numbers were already issued with other details")
	ErrUncompared = errors.New("an already issued warrant could not be compared with its row")
)

// Archive looks up a warrant number in the history of the issuing ledger.
type Archive interface {
	// FindDigests returns the result of api.QueryIssuance.
	FindDigests(ctx context.Context, number string) ([]byte, error)
	// FindEvent returns the part of the certified event that issued number.
	FindEvent(ctx context.Context, number string) (message.Event, error)
}

// CompareWarrants returns nil only if every skipped warrant equals the issued one.
// One lookup covers all warrants of a block. The error lists the first conflicts.
func CompareWarrants(ctx context.Context, manifest *proof.Manifest, skipped []*message.Warrant, archive Archive) error {
	var conflicts []error
	isIssued := map[receipt.Digest]bool{}
	for _, warrant := range skipped {
		digest := warrant.Digest()
		if isIssued[digest] {
			continue
		}
		digests, err := archive.FindDigests(ctx, warrant.Number)
		for ; len(digests) >= len(digest); digests = digests[len(digest):] {
			isIssued[receipt.Digest(digests)] = true
		}
		if isIssued[digest] {
			continue
		}
		var event message.Event
		if err == nil {
			event, err = archive.FindEvent(ctx, warrant.Number)
		}
		if err != nil || len(event.Receipts) != 1 || len(event.Warrants) != 1 {
			return errors.Join(fmt.Errorf("%w: %q", ErrUncompared, warrant.Number), err, errors.Join(conflicts...))
		}
		if conflict := compareWarrant(manifest, warrant, &event.Receipts[0].State, event.Warrants[0].Attributes); conflict != nil {
			conflicts = append(conflicts, conflict)
			if len(conflicts) == maxReportedErrors {
				break
			}
		}
	}
	if len(conflicts) > 0 {
		return fmt.Errorf("%w:\n%w", ErrConflict, errors.Join(conflicts...))
	}
	return nil
}

func compareWarrant(manifest *proof.Manifest, warrant *message.Warrant, issued *receipt.State, issuedAttributes []message.Attribute) error {
	fields := [][3]string{
		{"kind", warrant.Kind, manifest.NormalizeKind(issued.Kind)},
		{"quantity", manifest.FormatQuantity(warrant.Kind, warrant.Quantity), manifest.FormatQuantity(issued.Kind, issued.Backing.Total())},
		{"owner", warrant.Owner.Address().String(), issued.Owner.Address().String()},
		{"indivisible", strconv.FormatBool(warrant.IsIndivisible), strconv.FormatBool(issued.Terms.IsIndivisible())},
		{"attributes", formatAttributes(warrant.Attributes), formatAttributes(issuedAttributes)},
	}
	for _, field := range fields {
		if name, fileValue, issuedValue := field[0], field[1], field[2]; fileValue != issuedValue {
			return fmt.Errorf("  warrant %q: %q is %q, but was issued as %q", warrant.Number, name, fileValue, issuedValue)
		}
	}
	return nil
}

func formatAttributes(attributes []message.Attribute) string {
	var pairs []string
	for _, attribute := range attributes {
		pairs = append(pairs, attribute.Name+"="+attribute.Value)
	}
	slices.Sort(pairs)
	return strings.Join(pairs, "; ")
}
