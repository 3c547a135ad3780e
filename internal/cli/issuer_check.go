package cli

import (
	"context"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// issuerCheckDelay is how long an order is undecided before its issuers are checked.
const issuerCheckDelay = time.Second

// startIssuerCheck warns of the issuers of a slow order that are down. A ledger names one only after its
// channel has stalled, so the first orders of an outage would expire without a cause.
func (s *session) startIssuerCheck(ctx context.Context, request *client.Request) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var check sync.WaitGroup
	check.Go(func() {
		isActive := timing.Sleep(ctx, issuerCheckDelay)
		if isActive {
			s.warnOfUnreadyIssuers(ctx, request)
		}
	})
	return func() {
		cancel()
		check.Wait()
	}
}

func (s *session) warnOfUnreadyIssuers(ctx context.Context, request *client.Request) {
	issuers := request.Order.Header.Issuers
	isReady, _ := incident.CallLedgers(issuers, func(issuer label.LedgerID) (bool, error) {
		ledger := health.Ledger{Replicas: health.CollectReplicas(ctx, s.client, issuer)}
		return ledger.CountReadyReplicas() >= proof.QuorumSize, nil
	})
	for issuer := range issuers.All() {
		if !isReady[issuer] && ctx.Err() == nil {
			s.env.printProgress("Warning: the issuer %s is not ready. An order that needs its confirmation keeps its inputs "+
				"OUTGOING until the issuer is back, the deadline passes, or you run: tessera order cancel %v", s.client.Manifest().DescribeLedger(issuer), request.ID)
		}
	}
}
