package client

import (
	"context"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// unknownKindRetryInterval spares the metal that an earlier release issued under a code a refresh for each call.
const unknownKindRetryInterval = 10 * time.Second

// GetManifestFor returns the client's manifest. It first calls RefreshManifest if a later
// one could register the kind of one of states, or permit its issuer.
func (c *Client) GetManifestFor(ctx context.Context, states ...receipt.State) *proof.Manifest {
	manifest := c.Manifest()
	if !hasUnknownKind(manifest, states) {
		return manifest
	}
	if failedAt := c.unknownKindAt.Load(); failedAt == nil || time.Since(*failedAt) > unknownKindRetryInterval {
		manifest = c.RefreshManifest(ctx)
		if hasUnknownKind(manifest, states) {
			c.unknownKindAt.Store(new(time.Now()))
		}
	}
	return manifest
}

func hasUnknownKind(manifest *proof.Manifest, states []receipt.State) bool {
	for index := range states {
		state := &states[index]
		if proof.IsKindCode(state.Kind) && (manifest.GetKind(state.Kind) == nil || manifest.CheckKind(state.Kind, state.Backing) == message.ReasonIssuerNotPermitted) {
			return true
		}
	}
	return false
}

func checkIssuance(manifest *proof.Manifest, ledger label.LedgerID, kind string) error {
	if info := manifest.GetKind(kind); info != nil && !manifest.MayIssue(ledger, kind) {
		return fmt.Errorf("%v: %s may not issue %s, whose issuers are the ledgers %v", message.ReasonIssuerNotPermitted, manifest.DescribeLedger(ledger), kind, info.Issuers)
	}
	return nil
}

// checkKinds returns an error if a destination with manifest refuses order for the kind of an output.
func checkKinds(manifest *proof.Manifest, order *receipt.Order, inputs, outputs []receipt.State) error {
	reason, output := manifest.CheckOutputKinds(order, inputs, outputs)
	if reason == message.ReasonNone {
		return nil
	}
	return fmt.Errorf("%v: the order's %s has the issuers %v, expected exactly one of %v", reason, output.Kind, output.Backing.Issuers(), manifest.GetKind(output.Kind).Issuers)
}
