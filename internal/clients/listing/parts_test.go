package listing

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// idleLedgers has ids at ledger 0. Ledger 1 is dishonest, and reports too many receipts in any window.
type idleLedgers struct {
	Source[receipt.ID] // An idle ledger has no events.
	ids                []receipt.ID
	window             *Window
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
	newSource := func(window *Window) Source[receipt.ID] { return idleLedgers{ids: ids, window: window} }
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

// evasiveLedger reports too many receipts in each window that can shrink, and none in the others.
type evasiveLedger struct{ idleLedgers }

func (l evasiveLedger) ScanRange(ctx context.Context, ledger label.LedgerID, _ uint64, _ uint32, _ func(*message.ReceiptView)) (bool, error) {
	if l.window.Width() > minWindowWidth {
		return true, l.window.AddReceipts(ctx, ledger, 1<<20)
	}
	return true, nil
}

func TestDishonestLedgerCannotProlongAList(t *testing.T) {
	knownbug.ExpectFailure(t, "the list has over 10000 parts", func(t *testing.T) {
		const maxPartCount = 10_000
		newSource := func(window *Window) Source[receipt.ID] { return evasiveLedger{idleLedgers{window: window}} }
		for index, cursor := 0, new(api.ListCursor); cursor != nil; index++ {
			if index == maxPartCount {
				t.Fatalf("the list has over %d parts", maxPartCount)
			}
			cursor = ListPart(t.Context(), newSource, label.NewSet(0), *cursor, 100).Next
		}
	})
}
