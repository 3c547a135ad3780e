package ledger_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// authorityNetwork gives the real retirement command access to a network.
type authorityNetwork struct {
	*network
	// beforeCall can run other steps, and can interrupt the command. kind is 0 for a query.
	beforeCall func(kind message.RequestKind) error
}

func (n *network) newAuthority() *authorityNetwork {
	return &authorityNetwork{network: n, beforeCall: func(message.RequestKind) error { return nil }}
}

// retireLedgers counts retired as dishonest from now on, as the soundness statement does.
func (a *authorityNetwork) retireLedgers(retired label.Set) (retirement.Report, error) {
	config := a.newConfig()
	var signed *proof.Retirement
	for id := range retired.All() {
		delete(a.honest, id)
		signed = proof.NewRetirement(authority, networkID, id, "test")
		a.requireNoError(config.Keyring.AddRetirement(signed.AppendTo(nil)))
	}
	return retirement.RetireLedger(a.t.Context(), config, signed)
}

// sealLedger submits the retirement of one ledger to receiver alone.
func (n *network) sealLedger(retired, receiver label.LedgerID) {
	delete(n.honest, retired)
	_, err := n.newAuthority().SubmitRequest(n.t.Context(), receiver, message.RequestRetire, proof.NewRetirement(authority, networkID, retired, "test").AppendTo(nil))
	n.requireNoError(err)
}

func (a *authorityNetwork) newConfig() retirement.Config {
	keyring := proof.NewKeyring(a.nodes[len(a.nodes)-1].Manifest(), symbolic.Verifier{})
	return retirement.Config{Network: a, Keyring: keyring, MaxConcurrency: 1, ReportProgress: func(string, ...any) {}}
}

func (a *authorityNetwork) QueryMatching(_ context.Context, id label.LedgerID, kind string, body []byte) ([]byte, error) {
	if err := a.beforeCall(0); err != nil {
		return nil, err
	}
	switch target := a.nodes[id]; kind {
	case reclaim.QueryProgress:
		var retired label.Set
		a.requireNoError(json.Unmarshal(body, &retired))
		return json.Marshal(reclaim.Progress{Seals: target.Seals(), IsResolving: target.IsResolvingRetirements() || target.HasParkedExport(retired)})
	case reclaim.QueryStranded:
		var query reclaim.StrandedQuery
		var states []byte
		a.requireNoError(json.Unmarshal(body, &query))
		target.ScanStranded(query.Retired, 0, math.MaxUint32, func(stranded *receipt.State) { states = stranded.AppendTo(states) })
		return reclaim.EncodeStrandedPage(0, states), nil
	case reclaim.QueryUnresolved:
		var query reclaim.UnresolvedQuery
		a.requireNoError(json.Unmarshal(body, &query))
		page, _ := target.ListUnresolved(query, 2, 1<<20)
		return json.Marshal(page)
	default:
		var page reclaim.UnlocatedPage
		target.ScanUnlocatedDigests(0, math.MaxUint64, func(digest receipt.Digest) { page.Digests = append(page.Digests, digest) })
		return json.Marshal(page)
	}
}

func (a *authorityNetwork) GetHeight(_ context.Context, id label.LedgerID) (uint64, error) {
	return a.nodes[id].height, nil
}

func (a *authorityNetwork) SubmitRequest(_ context.Context, id label.LedgerID, kind message.RequestKind, payload []byte) (message.Event, error) {
	err := a.beforeCall(kind)
	if err != nil {
		return message.Event{}, err
	}
	request := &message.Request{Kind: kind, Payload: payload}
	requestID := a.addressRequest(id, request)
	request.OperatorSignature = authority.Sign(requestID)
	err = a.submitRequest(id, request, true)
	for _, event := range a.nodes[id].lastEvents {
		if event.ID == requestID && event.Kind != message.EventStranded {
			return event, nil
		}
	}
	return message.Event{}, fmt.Errorf("the %v request has no outcome: %w", kind, err)
}

func (a *authorityNetwork) WaitForPoll(context.Context) error {
	a.deliverMessages()
	a.advanceTime(time.Second, label.Set{}, func() {})
	if a.now.Sub(startTime) > 2*time.Hour {
		return context.DeadlineExceeded
	}
	return nil
}

// retireAndCheck retires ledgers twice, since a repetition must change nothing. All the remaining issuers' metal must then be live.
func (n *network) retireAndCheck(retired label.Set) {
	n.t.Helper()
	_, err := n.newAuthority().retireLedgers(retired)
	n.requireNoError(err)
	clear(n.blocked)
	n.deliverMessages()
	previous := n.onEvent
	n.onEvent = func(label.LedgerID, *message.Event) {}
	repeated, err := n.newAuthority().retireLedgers(retired)
	if err != nil || repeated.ReclaimedCount > 0 {
		n.t.Errorf("the second run has report %+v and error %v, expected no effect", repeated, err)
	}
	n.advanceTime(30*time.Minute, label.Set{}, n.deliverMessages)
	n.onEvent = previous
	n.requireNoError(soundness.CheckMetalIsLive(n.honest))
	n.requireNoError(soundness.CheckRecordsAreReleased(n.honest, true))
}
