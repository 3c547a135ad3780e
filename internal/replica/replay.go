package replica

import (
	"cmp"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/proof"
)

// pipelineDepth is how many blocks or chunks are prepared ahead of the serial stage.
const pipelineDepth = 8

// runPipeline passes prepare(0) to prepare(count-1) to consume, in order and one at
// a time, until it returns false. Later items are prepared concurrently with it.
func runPipeline[T any](host Host, count int, prepare func(index int) T, consume func(T) bool) {
	var ready []T
	for start, isRunning := 0, true; isRunning && (start < count || len(ready) > 0); start += len(ready) {
		next := make([]T, min(pipelineDepth, count-start))
		host.RunParallel(1+len(next), func(task int) {
			if task > 0 {
				next[task-1] = prepare(start + task - 1)
				return
			}
			for _, item := range ready {
				isRunning = isRunning && consume(item)
			}
		})
		ready = next
	}
}

// replayedBlock is a logged block after the stateless work on it.
type replayedBlock struct {
	block     *consensus.Block
	certified proof.CertifiedHeader
	inputs    *blockInputs
	readErr   error
}

// replayLog executes the logged blocks that follow the committed one, and returns
// the error of the first that is unreadable.
func (r *Replica) replayLog() error {
	firstHeight := r.committed.Header.Height + 1
	var readErr error
	runPipeline(r.host, int(r.store.CommittedHeight()+1-firstHeight),
		func(index int) *replayedBlock { return r.prepareReplay(firstHeight + uint64(index)) },
		func(replayed *replayedBlock) bool {
			readErr = replayed.readErr
			if readErr == nil {
				r.replayBlock(replayed, func(*executedBlock) {})
			}
			return cmp.Or(readErr, r.err) == nil
		})
	return cmp.Or(r.err, readErr)
}

// prepareReplay is safe on any thread.
func (r *Replica) prepareReplay(height uint64) *replayedBlock {
	block, certified, err := readCertifiedBlock(r.store, height)
	if err != nil {
		return &replayedBlock{readErr: err}
	}
	block.Hash() // The block caches it.
	return &replayedBlock{block: block, certified: certified, inputs: r.decodeCertifiedBlock(block)}
}

// decodeCertifiedBlock is safe on any thread.
func (r *Replica) decodeCertifiedBlock(block *consensus.Block) *blockInputs {
	inputs, _ := r.decodeInputs(block.Payload, false) // A malformed payload executes as an empty one.
	r.prepareBatches(inputs, func() {})
	return inputs
}

// DecodeAhead implements consensus.Application.
func (a application) DecodeAhead(blocks []*consensus.Block, commitNext func() bool) {
	runPipeline(a.host, len(blocks),
		func(index int) *blockInputs { return a.decodeCertifiedBlock(blocks[index]) },
		func(inputs *blockInputs) bool {
			a.inputs = inputs
			return commitNext()
		})
}

// replayBlock executes and commits a certified block. It calls beforeCommit if the result matches the certificate.
func (r *Replica) replayBlock(replayed *replayedBlock, beforeCommit func(*executedBlock)) {
	r.inputs = replayed.inputs
	if header := r.executeBlock(replayed.block); header != replayed.certified.Header {
		r.halt(fmt.Errorf("%w: replay of height %d", consensus.ErrDiverged, replayed.block.Height))
		return
	}
	r.executed.events.setCertifiedHeader(&replayed.certified)
	beforeCommit(r.executed)
	r.commitBlock(replayed.block)
	replayed.inputs.release()
}
