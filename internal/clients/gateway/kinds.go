package gateway

import (
	"context"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// A gateway runs across registrations, so it must not show a new kind with the manifest that it started with.

func (g *gateway) getManifestForViews(ctx context.Context, views []message.ReceiptView) *proof.Manifest {
	for index := range views {
		g.client.GetManifestFor(ctx, views[index].State)
	}
	return g.client.Manifest()
}

func (g *gateway) getManifestForEvents(ctx context.Context, events []client.Event) *proof.Manifest {
	for index := range events {
		g.getManifestForViews(ctx, events[index].Details.Receipts)
	}
	return g.client.Manifest()
}
