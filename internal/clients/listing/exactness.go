package listing

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Each part of a list shows its own moment. The events between those moments
// tell whether the parts can repeat or omit metal (journal/list-cursors.md).

// PartSource is a Source for a list that is read in parts.
type PartSource[T any] interface {
	Source[T]
	// AcquiresReceipt reports whether event may select a receipt that was split or merged outside of the events that ReadEvents visits.
	AcquiresReceipt(event *message.Event) bool
}

// updateExactness moves cursor.Heights to the end of the listing, and sets cursor.IsInexact unless the events in between exclude that.
func (l *listing[T]) updateExactness(ctx context.Context, source PartSource[T], cursor *api.ListCursor) {
	ctx, cancel := WithHalfTimeout(ctx)
	defer cancel()
	var complete label.Set
	var heights []uint64
	for ledger, scan := range l.scans {
		if scan.err == nil {
			complete.Add(ledger)
			heights = append(heights, make([]uint64, max(int(ledger)+1-len(heights), 0))...)
			heights[ledger] = scan.eventHeight
		}
	}
	var isInexact atomic.Bool
	checkEvent := func(_ uint64, event *message.Event) {
		isFromUnlistedLedger := slices.ContainsFunc(event.Inputs, func(input message.SettledInput) bool { return !complete.Contains(input.Source) })
		if isFromUnlistedLedger || replacesIDs(event) || source.AcquiresReceipt(event) {
			isInexact.Store(true)
		}
	}
	if cursor.Heights != "" && !cursor.IsInexact {
		previousHeights := decodeHeights(cursor.Heights)
		var group sync.WaitGroup
		for ledger := range complete.All() {
			group.Go(func() {
				for height := previousHeights[ledger]; height < heights[ledger] && !isInexact.Load(); {
					var err error
					height, err = source.ReadEvents(ctx, ledger, height, heights[ledger], checkEvent)
					if err != nil {
						isInexact.Store(true) // The ledger may have pruned them.
					}
				}
			})
		}
		group.Wait()
	}
	cursor.Heights, cursor.IsInexact = encodeHeights(heights), cursor.IsInexact || isInexact.Load()
}

// replacesIDs reports whether event gives existing metal a new ID.
func replacesIDs(event *message.Event) bool {
	if len(event.Inputs) == 0 {
		return event.Kind == message.EventReclaimed
	}
	inputIDs := map[receipt.ID]bool{}
	for _, input := range event.Inputs {
		inputIDs[input.ID] = true
	}
	return slices.ContainsFunc(event.Receipts, func(view message.ReceiptView) bool { return !inputIDs[view.State.ID] })
}

func encodeHeights(heights []uint64) string {
	var encoded []byte
	for _, height := range heights {
		encoded = binary.AppendUvarint(encoded, height)
	}
	return base64.RawURLEncoding.EncodeToString(encoded)
}

// decodeHeights returns 0 for each height that text lacks, so that all events are checked.
func decodeHeights(text string) (heights [label.MaxLedgers]uint64) {
	encoded, _ := base64.RawURLEncoding.DecodeString(text)
	for ledger := range heights {
		height, size := binary.Uvarint(encoded)
		heights[ledger], encoded = height, encoded[max(size, 0):]
	}
	return heights
}
