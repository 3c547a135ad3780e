package listing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// slowClaimReader delivers about as many views as a link of 1 Mbit/s.
type slowClaimReader struct{}

func (slowClaimReader) ReadClaims(ctx context.Context, _ label.LedgerID, ids ...receipt.ID) ([]message.ReceiptView, error) {
	timing.Sleep(ctx, time.Duration(len(ids))*3*time.Millisecond)
	return make([]message.ReceiptView, len(ids)), ctx.Err()
}

func TestManyVersionsAreReadOverSlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		versions, visitCount := make([]heldRecord, 10_000), 0
		err := readVersions(t.Context(), slowClaimReader{}, 0, versions, func(heldRecord, *message.ReceiptView) { visitCount++ })
		if err != nil || visitCount != len(versions) {
			t.Fatalf("visited %d versions with error %v, expected %d", visitCount, err, len(versions))
		}
	})
}
