package main

import (
	"context"
	"crypto/sha256"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"

	"github.com/tevora-clearing/tessera/signing"
)

const (
	signaturesPerTask    = 64
	maxBlockTransactions = 50_000
	// transactionOverhead bounds the bytes that a block adds to each transaction.
	transactionOverhead = 8
	codeRejected        = 1
)

type record struct {
	owner [32]byte
	// lockedBy is 1 + the operation that sent the receipt, or 0.
	lockedBy int
}

// outcome is an executed transaction.
type outcome struct {
	transaction
	isAccepted bool
}

// application is one node's ABCI application. Like Tessera's live state, its
// records are in memory, and the synced blocks are what makes them durable.
type application struct {
	abci.BaseApplication
	ledger   *peerLedger
	verifier signing.Verifier

	mutex         sync.Mutex
	records       map[int64]record
	executedCount int
	stateHash     []byte
}

func (a *application) PrepareProposal(ctx context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	if a.ledger.options.mempool != mempoolNone {
		return a.BaseApplication.PrepareProposal(ctx, request)
	}
	// Every block is the next part of the queue, so executedCount is a position in it.
	pending, size := a.ledger.listSubmitted(a.executedCount), 0
	for count, encoded := range pending {
		size += len(encoded) + transactionOverhead
		if int64(size) > request.MaxTxBytes || count == maxBlockTransactions {
			pending = pending[:count]
			break
		}
	}
	return &abci.ResponsePrepareProposal{Txs: pending}, nil
}

func (a *application) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	outcomes := a.verifyTransactions(request.Txs)
	results := make([]*abci.ExecTxResult, len(outcomes))
	accepted, rejected := &abci.ExecTxResult{}, &abci.ExecTxResult{Code: codeRejected}
	writes := sha256.New()
	writes.Write(a.stateHash)
	a.mutex.Lock()
	for index := range outcomes {
		next := &outcomes[index]
		results[index] = rejected
		next.isAccepted = next.isAccepted && a.applyTransaction(&next.transaction)
		if next.isAccepted {
			results[index] = accepted
			writes.Write(request.Txs[index])
		}
	}
	a.mutex.Unlock()
	a.executedCount += len(outcomes)
	if len(outcomes) > 0 {
		a.stateHash = writes.Sum(nil)
	}
	a.ledger.publishBlock(a, request.Height, outcomes)
	return &abci.ResponseFinalizeBlock{TxResults: results, AppHash: a.stateHash}, nil
}

// verifyTransactions checks each signature once per node, in parallel batches.
func (a *application) verifyTransactions(encoded [][]byte) []outcome {
	outcomes := make([]outcome, len(encoded))
	var signed []*outcome
	var items []signing.Item
	for index := range outcomes {
		parsed, err := parseTransaction(encoded[index])
		outcomes[index] = outcome{transaction: parsed, isAccepted: err == nil}
		if err == nil && parsed.isSigned() {
			signed, items = append(signed, &outcomes[index]), append(items, parsed.authorization)
		}
	}
	valid := make([]bool, len(items))
	var tasks sync.WaitGroup
	for start := 0; start < len(items); start += signaturesPerTask {
		tasks.Go(func() { a.verifier.VerifyBatch(items[start:min(start+signaturesPerTask, len(items))], valid[start:]) })
	}
	tasks.Wait()
	for index, next := range signed {
		next.isAccepted = valid[index]
	}
	return outcomes
}

func (a *application) applyTransaction(t *transaction) bool {
	for _, number := range t.inputs {
		if current, found := a.records[number]; t.isSigned() && (!found || current != record{owner: t.authorization.PublicKey}) {
			return false
		}
	}
	for _, number := range t.inputs {
		if t.kind == kindSend {
			a.records[number] = record{owner: t.authorization.PublicKey, lockedBy: t.operation + 1}
		} else if t.kind == kindLocal || a.records[number].lockedBy == t.operation+1 {
			// A receipt that has returned before its acknowledgement stays.
			delete(a.records, number)
		}
	}
	for _, number := range t.outputs {
		a.records[number] = record{owner: t.newOwner}
	}
	return true
}

func (a *application) getRecord(number int64) record {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.records[number]
}

// peerVerifier is CometBFT's own batch verifier.
type peerVerifier struct{}

func (peerVerifier) VerifyBatch(items []signing.Item, valid []bool) {
	batch := ed25519.NewBatchVerifier()
	for index := range items {
		item := &items[index]
		_ = batch.Add(ed25519.PubKey(item.PublicKey[:]), item.Digest[:], item.Signature[:]) // fails only for a wrong length
	}
	_, results := batch.Verify()
	copy(valid, results)
}
