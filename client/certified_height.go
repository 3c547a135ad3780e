package client

import (
	"context"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// quorumHeightTimeout is how long getHeight waits for three replicas.
const quorumHeightTimeout = time.Second

// getHeight returns a committed height that covers every block certified before
// the call. A client that reaches only two replicas, for example because a third
// has a new address, gets it from a certified read.
func (c *Client) getHeight(ctx context.Context, ledger label.LedgerID) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	height, err := c.getQuorumHeight(ctx, ledger)
	if err != nil && !isPermanent(err) {
		if outcome, _ := c.Submit(ctx, c.newReadRequest(ledger, make([]receipt.ID, 1))); outcome.Status == Saved {
			return outcome.Proof().Certified.Header.Height, nil
		}
	}
	return height, err
}
