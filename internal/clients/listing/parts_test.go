package listing

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// idleLedgers has ids at ledger 0. Ledger 1 is dishonest, and reports too many receipts in any window.
type idleLedgers struct {
	PartSource[receipt.ID] // An idle ledger has no events.
	ids                    []receipt.ID
	window                 *Window
}

func (idleLedgers) GetHeight(context.Context, label.LedgerID) (uint64, error) { return 1, nil }

func (idleLedgers) SelectReceipt(_ label.LedgerID, view *message.ReceiptView) (receipt.ID, bool) {
	return view.State.ID, true
}

func (l idleLedgers) ScanRange(ctx context.Context, ledger label.LedgerID, _ uint64, _ uint32, visit func(*message.ReceiptView)) (bool, error) {
	if ledger == 1 {
		return true, l.window.AddReceipts(ctx, ledger, 1<<20)
	}
	count := 0
	for _, id := range l.ids {
		if l.window.Contains(id) {
			visit(&message.ReceiptView{Status: message.StatusActive, State: receipt.State{ID: id}})
			count++
		}
	}
	return true, l.window.AddReceipts(ctx, ledger, count)
}

func TestPartsAreBoundedAndHaveEachReceiptOnce(t *testing.T) {
	const maxCount, maxPartCount = 100, 200
	random, ids := rand.NewChaCha8([32]byte{}), make([]receipt.ID, 3000)
	for index := range ids {
		_, _ = random.Read(ids[index][:])
		if index%2 == 0 { // Whoever chooses the inputs of the hash can crowd a window.
			copy(ids[index][:], "abc")
		}
	}
	ids = append(ids, receipt.ID{}, receipt.ID(bytes.Repeat([]byte{0xff}, len(receipt.ID{}))))
	slices.SortFunc(ids, func(a, b receipt.ID) int { return bytes.Compare(a[:], b[:]) })
	newSource := func(window *Window) PartSource[receipt.ID] { return idleLedgers{ids: ids, window: window} }
	for _, ledgers := range []label.Set{label.NewSet(0), label.NewSet(0, 1)} {
		var listed []receipt.ID
		for index, cursor := 0, new(api.ListCursor); cursor != nil; index++ {
			part := ListPart(t.Context(), newSource, ledgers, *cursor, maxCount)
			if len(part.Values) > maxCount || index == maxPartCount || part.Cursor.Unavailable != ledgers.Subtract(label.NewSet(0)) {
				t.Fatalf("part %d has %d receipts and the errors %v", index, len(part.Values), errors.Join(part.Errors...))
			}
			listed, cursor = append(listed, part.Values...), part.Next
		}
		if !slices.Equal(listed, ids) {
			t.Errorf("ledgers %v: %d receipts are listed, expected each of %d once", ledgers, len(listed), len(ids))
		}
	}
}

// evasiveLedgers are idleLedgers, but ledger 1 reports too many receipts in each window wider
// than maxWidth. In the others it claims claimedCount receipts, and lists inventedCount.
type evasiveLedgers struct {
	idleLedgers
	maxWidth                    uint64
	claimedCount, inventedCount int
}

func (l evasiveLedgers) ScanRange(ctx context.Context, ledger label.LedgerID, _ uint64, _ uint32, visit func(*message.ReceiptView)) (bool, error) {
	if ledger == 0 || l.window.Width() > l.maxWidth {
		return l.idleLedgers.ScanRange(ctx, ledger, 0, 0, visit)
	}
	for index := range l.inventedCount {
		id := receipt.ID{15: byte(index)}
		binary.BigEndian.PutUint64(id[:], l.window.Start)
		visit(&message.ReceiptView{Status: message.StatusActive, State: receipt.State{ID: id}})
	}
	return true, l.window.AddReceipts(ctx, ledger, l.claimedCount)
}

func TestDishonestLedgerCannotProlongAList(t *testing.T) {
	const maxCount, maxListingCount, remainingPartCount = 100, 200, 10
	honestIDs := []receipt.ID{{1}, {100}, {200}}
	for name, test := range map[string]struct {
		ledgers evasiveLedgers
		cursor  api.ListCursor
	}{
		"empty narrow windows": {ledgers: evasiveLedgers{maxWidth: minWindowWidth}},
		"empty wide windows":   {ledgers: evasiveLedgers{maxWidth: 1 << 50}},
		"unlisted claims":      {ledgers: evasiveLedgers{maxWidth: 1 << 50, claimedCount: maxCount / 2}},
		"invented receipts": {
			evasiveLedgers{maxWidth: 1 << 30, claimedCount: maxCount / 2, inventedCount: maxCount / 2},
			api.ListCursor{PartCount: maxListCapacity/maxCount - remainingPartCount},
		},
	} {
		listingCount := 0
		newSource := func(window *Window) PartSource[receipt.ID] {
			listingCount++
			if listingCount > maxListingCount {
				t.Fatalf("%s: the list takes over %d listings", name, maxListingCount)
			}
			test.ledgers.idleLedgers = idleLedgers{ids: honestIDs, window: window}
			return test.ledgers
		}
		var part Part[receipt.ID]
		for cursor := &test.cursor; cursor != nil; cursor = part.Next {
			part = ListPart(t.Context(), newSource, label.NewSet(0, 1), *cursor, maxCount)
		}
		if !slices.Equal(part.Values, honestIDs) || part.Cursor.Unavailable != label.NewSet(1) || !errors.Is(part.Errors[1], ErrLimitExceeded) {
			t.Errorf("%s: the last part has %v and the errors %v, expected the receipts of ledger 0 and an error of ledger 1", name, part.Values, errors.Join(part.Errors...))
		}
	}
}

// prunedLedger is at height 1, and cannot tell what that block has changed.
type prunedLedger struct{ idleLedgers }

func (prunedLedger) ReadEvents(context.Context, label.LedgerID, uint64, uint64, func(uint64, *message.Event)) (uint64, error) {
	return 0, errors.New("pruned")
}

func TestListIsInexactIfItsEventsCannotBeRead(t *testing.T) {
	newSource := func(window *Window) PartSource[receipt.ID] {
		return prunedLedger{idleLedgers{ids: []receipt.ID{{1}}, window: window}}
	}
	for height, expectsInexact := range []bool{true, false} {
		part := ListPart(t.Context(), newSource, label.NewSet(0), api.ListCursor{Heights: encodeHeights([]uint64{uint64(height)})}, 0)
		if len(part.Values) != 1 || part.Cursor.IsInexact != expectsInexact {
			t.Errorf("after height %d the part is %+v, expected one receipt and IsInexact=%t", height, part.Cursor, expectsInexact)
		}
	}
}
