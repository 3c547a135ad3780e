package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// quorumHeightTimeout is how long getHeight waits for three replicas before it also tries a certified read.
const quorumHeightTimeout = time.Second

// getHeight returns a committed height that covers every block certified before
// the call. A client that reaches only two replicas, for example because a third
// has a new address, gets it from a certified read.
func (c *Client) getHeight(ctx context.Context, ledger label.LedgerID) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	ctx, cancelCall := c.newLedgerContext(ctx, ledger)
	defer cancelCall()
	readCertified := sync.OnceValue(func() Outcome {
		outcome, _ := c.Submit(ctx, c.newReadRequest(ledger, make([]receipt.ID, 1)))
		if outcome.Status == Saved {
			cancelCall()
		}
		return outcome
	})
	defer time.AfterFunc(quorumHeightTimeout, func() { readCertified() }).Stop()
	height, err := c.getQuorumHeight(ctx, ledger)
	if err != nil && !isPermanent(err) {
		if outcome := readCertified(); outcome.Status == Saved {
			return outcome.Proof().Certified.Header.Height, nil
		}
	}
	return height, err
}

// getQuorumHeight returns a height that an honest replica has committed, and that no
// block certified before the call exceeds: f+1 replicas have reached it, and it is
// at least the first answers of a quorum, which includes an honest voter of each block.
func (c *Client) getQuorumHeight(ctx context.Context, ledger label.LedgerID) (height uint64, err error) {
	firstHeights, lastHeights := map[uint8]uint64{}, map[uint8]uint64{}
	err = c.collectAnswers(ctx, ledger, api.QueryHeight, nil, proof.QuorumSize, nextReplicaDelay, func(replicaIndex uint8, answer []byte) error {
		var claimedHeight uint64
		if err := boundedjson.Unmarshal(answer, &claimedHeight); err != nil {
			return err
		}
		if _, hasAnswered := firstHeights[replicaIndex]; !hasAnswered {
			firstHeights[replicaIndex] = claimedHeight
		}
		lastHeights[replicaIndex] = claimedHeight
		if len(lastHeights) < proof.QuorumSize {
			return errTooFewAnswers
		}
		height = slices.Sorted(maps.Values(lastHeights))[len(lastHeights)-1-proof.MaxFaultyReplicas]
		if height < slices.Sorted(maps.Values(firstHeights))[proof.QuorumSize-1] {
			return errTooFewAnswers
		}
		return nil
	})
	return height, err
}
