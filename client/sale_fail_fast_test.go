package client

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestFailFastEndsTheWaitOfASaleOnlyIfItNeedsAnIssuerThatIsDown(t *testing.T) {
	const height = 1 << 20
	for name, expected := range map[string]Status{"confirming destination": Pending, "fast destination": Saved} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeNetwork(t)
			var isIssuerDown atomic.Bool
			request := network.scriptReplies(t, destinationLedger, func(r reply) {
				r.settled.Inputs = []message.SettledInput{{OwnerPrefix: [12]byte{9}, Source: thirdLedger, OutputCount: 1}}
				r.settled.Receipts = slices.Clone(r.settled.Receipts)
				r.settled.Receipts[0].Confirmed = expected == Pending
				r.certifyEvent(r.Ledger, r.settled)
			})
			script, issuer := *network.script.Load(), network.client.getSession(sourceLedger)
			script.exchange = func(replica proof.ReplicaID, _ *api.RequestBatch, _ *api.ResponseBatch) error {
				if replica.Ledger == sourceLedger && isIssuerDown.Load() {
					<-t.Context().Done()
				}
				return nil
			}
			var downSince atomic.Pointer[time.Time]
			script.getChannels = func(proof.ReplicaID) api.ChannelsResult {
				isIssuerDown.Store(true)
				if issuer.seemsDown() {
					downSince.CompareAndSwap(nil, new(time.Now()))
				}
				return api.ChannelsResult{Height: height}
			}
			script.read = func(_ proof.ReplicaID, id receipt.ID) *message.ReceiptView {
				// The source has the settlement only after the client could have given up on the issuer.
				if since := downSince.Load(); since != nil && time.Since(*since) > 2*failFastDelay {
					return newMovedView(id)
				}
				return &message.ReceiptView{State: receipt.State{ID: id}}
			}
			network.setScript(script)
			ctx, _ := WithFailFast(newContext(t, hangTimeout))
			outcome, err := network.client.Submit(ctx, request)
			if outcome.Status != expected || err != nil || ctx.Err() != nil || expected == Pending && !errors.Is(outcome.Cause, ErrUnavailable) {
				t.Fatalf("status is %v with error %v, cause %v and context error %v, expected %v before the timeout", outcome.Status, err, outcome.Cause, ctx.Err(), expected)
			}
		})
	}
}
