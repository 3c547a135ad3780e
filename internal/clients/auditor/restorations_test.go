package auditor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

func TestRestorationsAreReadAfterAnOutage(t *testing.T) {
	event := message.Event{Kind: message.EventRestored, Ledger: 2, Reason: message.ReasonExpired, Receipts: []message.ReceiptView{
		{Status: message.StatusActive, State: prooftest.NewState(1, 0), Label: label.New(1)},
	}}
	event.Receipts[0].State.Version = 5
	page := auditquery.Page{Items: [][]byte{codec.AppendBytes(nil, event.AppendTo(nil))}}
	synctest.Test(t, func(t *testing.T) {
		outageEnd := time.Now().Add(time.Minute)
		restorations := readRestorations(t.Context(), new(uint8), func() (pages [2]auditquery.Page, errs [2]error) {
			if time.Now().Before(outageEnd) {
				return pages, [2]error{client.ErrUnavailable, client.ErrPruned}
			}
			return [2]auditquery.Page{page, page}, errs
		})
		if len(restorations) != 1 || restorations[0].exported.Version != 4 || restorations[0].destination != 2 {
			t.Errorf("restorations are %+v, expected version 4 from ledger 2", restorations)
		}
	})
}
