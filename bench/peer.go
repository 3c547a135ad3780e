package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/signing"
)

const (
	maxQueuedBlocks = 1024
	startTimeout    = time.Minute
	pollInterval    = 50 * time.Millisecond
)

// peerNetwork is all CometBFT ledgers and the owners' keys.
type peerNetwork struct {
	ledgers []*peerLedger
	signers map[int64]signing.Signer
	blocks  chan []outcome
}

// runPeer replays workload on a new network in directory, which must not exist.
func runPeer(ctx context.Context, workload *plan, directory string, options peerOptions) (*report, error) {
	if modes := []string{mempoolGossip, mempoolDirect, mempoolNone}; !slices.Contains(modes, options.mempool) {
		return nil, fmt.Errorf("--mempool is %q, expected one of %v", options.mempool, modes)
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	network := &peerNetwork{signers: map[int64]signing.Signer{}, blocks: make(chan []outcome, maxQueuedBlocks)}
	for owner := range workload.owners {
		network.signers[owner] = deriveSigner(owner)
	}
	defer network.stopLedgers()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := network.startLedgers(ctx, workload, directory, options); err != nil {
		return nil, err
	}
	result, err := replayOperations(ctx, network, workload.operations)
	if err != nil {
		return nil, err
	}
	state, invalidCount := network.readState()
	result.FinalDigest = computeDigest(state)
	result.FailedOperations += invalidCount
	return result, nil
}

func deriveSigner(owner int64) signing.Signer {
	seed := sha256.Sum256(fmt.Append(nil, "owner ", owner))
	return signature.NewSigner(ed25519.NewKeyFromSeed(seed[:]))
}

func (n *peerNetwork) startLedgers(ctx context.Context, workload *plan, directory string, options peerOptions) error {
	records := make([]map[int64]record, workload.ledgerCount)
	for index := range records {
		records[index] = map[int64]record{}
	}
	for number, initial := range workload.initialState {
		records[initial.ledger][number] = record{owner: n.signers[initial.owner].PublicKey()}
	}
	for index := range records {
		addresses, err := findFreeAddresses(nodesPerLedger)
		if err != nil {
			return err
		}
		ledger := &peerLedger{options: options, onBlock: func(outcomes []outcome) {
			select {
			case n.blocks <- outcomes:
			case <-ctx.Done():
			}
		}}
		n.ledgers = append(n.ledgers, ledger)
		if err := ledger.startNodes(ctx, filepath.Join(directory, fmt.Sprint("ledger", index)), addresses, records[index]); err != nil {
			return err
		}
	}
	deadline := time.Now().Add(startTimeout)
	for index, ledger := range n.ledgers {
		for ; ledger.getNewestApplication() == nil && ctx.Err() == nil; time.Sleep(pollInterval) {
			if time.Now().After(deadline) {
				return fmt.Errorf("ledger %d committed no block within %v", index, startTimeout)
			}
		}
	}
	return ctx.Err()
}

func findFreeAddresses(count int) (addresses []string, err error) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

func (n *peerNetwork) stopLedgers() {
	var tasks sync.WaitGroup
	for _, ledger := range n.ledgers {
		tasks.Go(ledger.stopNodes)
	}
	tasks.Wait()
}

// readState reads every ledger's receipts back. It counts as invalid those that
// are still locked or live twice.
func (n *peerNetwork) readState() (state map[int64]holding, invalidCount int) {
	owners := map[[32]byte]int64{}
	for owner, signer := range n.signers {
		owners[signer.PublicKey()] = owner
	}
	state = map[int64]holding{}
	for index, ledger := range n.ledgers {
		app := ledger.getNewestApplication()
		app.mutex.Lock()
		for number, current := range app.records {
			if _, isDuplicate := state[number]; isDuplicate || current.lockedBy != 0 {
				invalidCount++
			}
			state[number] = holding{receipt: number, owner: owners[current.owner], ledger: index}
		}
		app.mutex.Unlock()
	}
	return state, invalidCount
}
