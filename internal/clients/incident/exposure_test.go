package incident

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	issuerLedger label.LedgerID = iota
	otherLedger
)

// fakeLedgers has one record in each range of a ledger's table. A ledger is at
// height 1 until it is scanned, and then commits its events at height 2.
type fakeLedgers struct {
	records   [2][]message.ReceiptView
	events    [2][]message.Event
	editPage  func(replica proof.ReplicaID, page *auditquery.Page)
	isScanned [2]atomic.Bool
}

func (f *fakeLedgers) GetFeedEnd(_ context.Context, ledgers label.Set) (client.FeedCursor, error) {
	heights := client.FeedCursor{}
	for ledger := range ledgers.All() {
		heights[ledger] = 1
		if f.isScanned[ledger].Load() {
			heights[ledger] = 2
		}
	}
	return heights, nil
}

func (f *fakeLedgers) ReadClaims(_ context.Context, ledger label.LedgerID, ids ...receipt.ID) ([]message.ReceiptView, error) {
	views := make([]message.ReceiptView, len(ids))
	for _, record := range f.records[ledger] {
		if index := slices.Index(ids, record.State.ID); index >= 0 {
			views[index] = record
		}
	}
	return views, nil
}

func (f *fakeLedgers) QueryReplica(_ context.Context, replica proof.ReplicaID, _ string, body []byte) ([]byte, error) {
	var scan auditquery.ReceiptScan
	err := json.Unmarshal(body, &scan)
	f.isScanned[replica.Ledger].Store(true)
	records, index := f.records[replica.Ledger], int(scan.Cursor/auditquery.ScanRangeSize)
	page := auditquery.Page{Height: 1, Cursor: uint64(index+1) * auditquery.ScanRangeSize, IsLast: index+1 >= len(records)}
	if index < len(records) && records[index].Status.IsLive() {
		page.Items = [][]byte{records[index].AppendTo(nil)}
	}
	if f.editPage != nil {
		f.editPage(replica, &page)
	}
	return page.Encode(), err
}

// NewReplicaContext treats every replica as one that keeps sending.
func (*fakeLedgers) NewReplicaContext(ctx context.Context, _ proof.ReplicaID, _ time.Duration) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}

func (f *fakeLedgers) QueryMatching(_ context.Context, ledger label.LedgerID, _ string, _ []byte) ([]byte, error) {
	var block []byte
	for _, event := range f.events[ledger] {
		block = codec.AppendBytes(block, event.AppendTo(nil))
	}
	return (&auditquery.Page{Items: [][]byte{block}}).Encode(), nil
}

// listExposed returns the first byte of each ID in the exposure to issuerLedger.
func (f *fakeLedgers) listExposed(t *testing.T) (ids []byte, err error) {
	listed, errs := listing.ListReceipts(t.Context(), &exposureSource{window: new(listing.Window), ledgerClient: f, ledger: issuerLedger}, label.NewSet(issuerLedger, otherLedger))
	for _, exposed := range listed {
		ids = append(ids, exposed.ID[0])
	}
	return ids, errors.Join(errs...)
}

func (f *fakeLedgers) requireExposed(t *testing.T, expected ...byte) {
	t.Helper()
	if ids, err := f.listExposed(t); err != nil || !slices.Equal(ids, expected) {
		t.Fatalf("exposed IDs are %v with error %v, expected %v", ids, err, expected)
	}
}

func newView(id byte, controller label.LedgerID, status message.Status) message.ReceiptView {
	view := message.ReceiptView{Status: status, MovedTo: otherLedger, Label: label.New(issuerLedger), State: receipt.State{
		ID: receipt.ID{id}, Kind: "copper/A", Backing: receipt.Backing{{Issuer: issuerLedger, Quantity: 1}}, Controller: controller,
	}}
	view.Label.AddEdge(issuerLedger, controller)
	return view
}

// newSettlement returns the event in which otherLedger replaces receipt 1 of issuerLedger with receipt 2.
func newSettlement() message.Event {
	return message.Event{
		Kind: message.EventSettled, Receipts: []message.ReceiptView{newView(2, otherLedger, message.StatusActive)},
		Inputs: []message.SettledInput{{ReceiptVersion: message.ReceiptVersion{ID: receipt.ID{1}}, Source: issuerLedger, SourceHeight: 1, OutputCount: 1}},
	}
}

func TestOneReplicaCannotChangeExposure(t *testing.T) {
	invented := newView(9, issuerLedger, message.StatusActive)
	for name, editPage := range map[string]func(*auditquery.Page){
		"omitted receipts":  func(page *auditquery.Page) { page.Items = nil },
		"invented receipt":  func(page *auditquery.Page) { page.Items = [][]byte{invented.AppendTo(nil)} },
		"malformed receipt": func(page *auditquery.Page) { page.Items = [][]byte{{0xff}} },
		"early last range":  func(page *auditquery.Page) { page.IsLast = true },
		"no last range":     func(page *auditquery.Page) { page.IsLast = false },
		"no progress":       func(page *auditquery.Page) { page.Cursor, page.IsLast = 0, false },
	} {
		t.Run(name, func(t *testing.T) {
			for liar := range uint8(proof.ReplicaCount) {
				ledgers := &fakeLedgers{editPage: func(replica proof.ReplicaID, page *auditquery.Page) {
					switch replica.Index {
					case liar:
						editPage(page)
					case (liar + 1) % proof.ReplicaCount: // It is honest and behind.
						*page = auditquery.Page{IsLast: true}
					}
				}}
				for _, id := range []byte{3, 1, 5, 2, 6, 4} {
					ledgers.records[issuerLedger] = append(ledgers.records[issuerLedger], newView(id, issuerLedger, message.StatusActive))
				}
				ledgers.requireExposed(t, 1, 2, 3, 4, 5, 6)
			}
		})
	}
}

func TestInventedSettlementDoesNotHideExposedReceipt(t *testing.T) {
	ledgers := &fakeLedgers{
		records: [2][]message.ReceiptView{issuerLedger: {newView(1, issuerLedger, message.StatusActive)}},
		events:  [2][]message.Event{otherLedger: {newSettlement()}},
	}
	ledgers.requireExposed(t, 1, 2)
}

func TestExposureOmitsInputThatSettledBeforeTheScan(t *testing.T) {
	ledgers := &fakeLedgers{records: [2][]message.ReceiptView{
		issuerLedger: {newView(1, issuerLedger, message.StatusOutgoing), newView(3, issuerLedger, message.StatusOutgoing)},
		otherLedger:  {newView(1, otherLedger, message.StatusConsumed), newView(2, otherLedger, message.StatusActive)},
	}}
	ledgers.requireExposed(t, 2, 3)
}

func TestEndlessTableFailsOnlyItsLedger(t *testing.T) {
	ledgers := &fakeLedgers{
		records:  [2][]message.ReceiptView{issuerLedger: {newView(1, issuerLedger, message.StatusActive)}},
		editPage: func(replica proof.ReplicaID, page *auditquery.Page) { page.IsLast = replica.Ledger == issuerLedger },
	}
	if ids, err := ledgers.listExposed(t); !errors.Is(err, listing.ErrLimitExceeded) || !slices.Equal(ids, []byte{1}) {
		t.Fatalf("exposed IDs are %v with error %v, expected [1] and %v", ids, err, listing.ErrLimitExceeded)
	}
}

func TestInventedReceiptsOfOneReplicaDoNotShortenAPart(t *testing.T) {
	const maxCount = 10
	for liar := range uint8(proof.ReplicaCount) {
		ledgers := &fakeLedgers{editPage: func(replica proof.ReplicaID, page *auditquery.Page) {
			page.Height = 2
			for id := byte(2); replica.Index == liar && id < 2*maxCount; id++ {
				page.Items = append(page.Items, new(newView(id, issuerLedger, message.StatusActive)).AppendTo(nil))
			}
		}}
		ledgers.records[issuerLedger] = []message.ReceiptView{newView(1, issuerLedger, message.StatusActive)}
		part := listing.ListPart(t.Context(), func(window *listing.Window) listing.PartSource[*ExposedReceipt] {
			return &exposureSource{window: window, ledgerClient: ledgers}
		}, label.NewSet(issuerLedger), api.ListCursor{}, maxCount)
		if err := errors.Join(part.Errors...); err != nil || len(part.Values) != 1 || part.Next != nil {
			t.Errorf("liar %d: the part has %d receipts, next cursor %v and error %v, expected the whole list of 1", liar, len(part.Values), part.Next, err)
		}
	}
}
