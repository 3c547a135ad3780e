package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	defaultStuckOrderAge = 2 * time.Second
	// incidentsTimeout keeps a ledger that is down from hiding the others' incidents for long.
	incidentsTimeout = 3 * time.Second
	// policyTimeout bounds how long a ledger that is down delays the list of ledgers.
	policyTimeout = time.Second
)

func (g *gateway) getNetwork(request *http.Request) (any, error) {
	manifest := g.client.RefreshManifest(request.Context())
	ledgers := make([]map[string]any, len(manifest.Ledgers))
	var group sync.WaitGroup
	for index, info := range manifest.Ledgers {
		group.Go(func() {
			policy := health.CollectPolicy(request.Context(), g.client, label.LedgerID(index), policyTimeout)
			isRetired := g.client.Keyring().RetiredLedgers().Contains(label.LedgerID(index))
			ledgers[index] = map[string]any{"ledger": index, "operator": info.Operator, "policies": policy, "retired": isRetired}
		})
	}
	group.Wait()
	return map[string]any{
		"network": manifest.Network, "manifest_version": manifest.Version, "ledgers": ledgers, "kinds": display.ListKinds(manifest),
		"notice_period_seconds": int64(manifest.GetNoticePeriod().Seconds()),
	}, nil
}

func (g *gateway) getStatus(request *http.Request) (any, error) {
	minAge, err := parseDuration(request, "min_age", defaultStuckOrderAge)
	if err != nil {
		return nil, err
	}
	ledgers := health.Collect(request.Context(), g.client, nil, minAge)
	if getCall(request).limits.checkPermissions(mayAccessAllOwners) != nil {
		// An order ID gives access to the whole order.
		for index := range ledgers {
			ledgers[index].StuckOrders = ledgers[index].StuckOrders[:0]
		}
	}
	return health.NewReport(request.Context(), g.client, ledgers), nil
}

func (g *gateway) collectIncidents(request *http.Request) incident.Incidents {
	ctx, cancel := context.WithTimeout(request.Context(), incidentsTimeout)
	defer cancel()
	return incident.ListIncidents(ctx, g.client)
}

func (g *gateway) listIncidents(request *http.Request) (any, error) {
	result := g.collectIncidents(request)
	return result, incident.CheckAccess(result.Failures, g.client.Keyring().RemainingLedgers().Len())
}

func (g *gateway) exportEvidence(request *http.Request) (any, error) {
	accused, err := g.wallet.ParseLedger(wallet.LedgerName(request.PathValue("ledger")))
	if err != nil {
		return nil, err
	}
	for _, listed := range g.collectIncidents(request).Incidents {
		if listed.Accused == accused {
			return json.RawMessage(proof.EncodeEvidenceFile(listed.Accusation)), nil
		}
	}
	return nil, fmt.Errorf("%w: no ledger that answered has evidence against ledger %d", client.ErrNotFound, accused)
}

func (g *gateway) readEvidenceFile(request *http.Request) (verified incident.Incident, err error) {
	accusation, err := proof.ParseEvidenceFile(getCall(request).body)
	if err == nil {
		g.client.RefreshManifest(request.Context())
		verified, err = incident.VerifyAccusation(g.client.Keyring(), accusation)
	}
	if err != nil {
		return verified, fmt.Errorf("%w: %w", client.ErrInvalidFile, err)
	}
	return verified, nil
}

func (g *gateway) verifyEvidence(request *http.Request) (any, error) {
	return g.readEvidenceFile(request)
}

func (g *gateway) submitEvidence(request *http.Request) (any, error) {
	verified, err := g.readEvidenceFile(request)
	if err := cmp.Or(getCall(request).limits.checkRevocation(), err); err != nil {
		return nil, err
	}
	return incident.SubmitAccusation(request.Context(), g.client, verified.Accusation)
}

func (g *gateway) getReconciliation(request *http.Request) (any, error) {
	return incident.Reconcile(request.Context(), g.client)
}
