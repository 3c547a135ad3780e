package execution

import (
	"cmp"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
)

// loggedBlock is a block of the log after the stateless work on it.
type loggedBlock struct {
	block     *consensus.Block
	certified proof.CertifiedHeader
	inputs    *Inputs
	readErr   error
}

// ReplayLog executes the blocks of store that follow the committed one, up to
// lastHeight, and returns the error of the first that is unreadable.
func (e *Engine) ReplayLog(store archive.Store, lastHeight uint64) error {
	firstHeight := e.CommittedHeight() + 1
	var readErr error
	eventloop.RunPipeline(e.loop, int(lastHeight+1-firstHeight),
		func(index int) *loggedBlock { return e.readLoggedBlock(store, firstHeight+uint64(index)) },
		func(logged *loggedBlock) bool {
			readErr = logged.readErr
			if readErr == nil {
				e.ReplayBlock(logged.block, logged.inputs, &logged.certified)
			}
			return cmp.Or(readErr, e.loop.Err()) == nil
		})
	return cmp.Or(e.loop.Err(), readErr)
}

// readLoggedBlock is safe on any thread.
func (e *Engine) readLoggedBlock(store archive.Store, height uint64) *loggedBlock {
	block, certified, err := archive.ReadCertifiedBlock(store, height)
	if err != nil {
		return &loggedBlock{readErr: err}
	}
	block.Hash() // The block caches it.
	return &loggedBlock{block: block, certified: certified, inputs: e.PreparePayload(block.Payload)}
}

// PreparePayload is DecodePayload plus the stateless work on channel messages, which
// ExecuteBlock would otherwise do. It is safe on any thread.
func (e *Engine) PreparePayload(encoded []byte) *Inputs {
	inputs := e.DecodePayload(encoded)
	e.prepareBatches(inputs, func() {})
	return inputs
}

// ReplayBlock executes and commits a certified block, and releases inputs. If the parent
// or the result differs from certified, it halts the loop and returns nil.
func (e *Engine) ReplayBlock(block *consensus.Block, inputs *Inputs, certified *proof.CertifiedHeader) *Result {
	return e.replayWithDigest(block, block.Hash(), inputs, certified)
}

// ReplayCompactEntry is ReplayBlock for a trusted entry of the archive. It returns an error,
// and changes nothing, if entry lacks inputs of the execution.
func (e *Engine) ReplayCompactEntry(entry *storagetypes.Entry) error {
	certified, err := proof.ParseCertifiedHeader(entry.CertifiedHeader)
	if err != nil {
		return err
	}
	block, err := compaction.ExpandBlock(&certified.Header, entry.Block, entry.ProofOutlines)
	if err != nil {
		return err
	}
	e.replayWithDigest(block, certified.Header.InputsDigest, e.DecodePayload(block.Payload), &certified)
	return nil
}

func (e *Engine) replayWithDigest(block *consensus.Block, inputsDigest proof.Hash, inputs *Inputs, certified *proof.CertifiedHeader) *Result {
	if e.CommittedHeight() > 0 && certified.Header.Parent != e.committed.Header.Hash() {
		e.loop.Halt(fmt.Errorf("%w: the replayed block %d has parent %x, expected %x",
			consensus.ErrForked, block.Height, certified.Header.Parent, e.committed.Header.Hash()))
		return nil
	}
	header := e.ExecuteBlock(block, inputs)
	header.InputsDigest = inputsDigest
	if header != certified.Header {
		e.loop.Halt(fmt.Errorf("%w: replay of height %d", consensus.ErrDiverged, block.Height))
		return nil
	}
	result := e.GetOldestUncommitted()
	result.Summary.Header = header
	result.Events.SetCertifiedHeader(certified)
	e.CommitBlock()
	result.ReadPoint.Resolve(true)
	inputs.Release()
	return result
}
