package legacy

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

// preparer is the immutable part of a Ledger, which does the stateless work on a block.
type preparer struct {
	id          label.LedgerID
	genesis     *proof.Manifest
	verifier    signing.Verifier
	runParallel func(count int, work func(index int))
}

type preparedBatch struct {
	*Batch
	// messages is parallel to Encoded, with nil for a malformed message.
	messages []*preparedMessage
}

func (p *preparer) prepareBlock(block *Block) ([]preparedRequest, []preparedBatch) {
	requests, batches := make([]preparedRequest, len(block.Requests)), make([]preparedBatch, len(block.Batches))
	p.runParallel(1+len(batches), func(index int) {
		if index < len(batches) {
			batches[index] = p.prepareBatch(&block.Batches[index])
			return
		}
		for index, encoded := range block.Requests {
			requests[index].Err = p.prepareRequest(&requests[index], encoded)
		}
	})
	return requests, batches
}

// prepareBatch verifies the owners' signatures, because an invalid one changes what a block does.
func (p *preparer) prepareBatch(batch *Batch) preparedBatch {
	var signatures signatureBatch
	messages := make([]*preparedMessage, len(batch.Encoded))
	for index, encoded := range batch.Encoded {
		m := new(preparedMessage)
		if p.parseMessage(m, batch.Sender, encoded) != nil {
			continue
		}
		if m.issuers.Contains(p.id) && canPrepareSettle(&m.Message, m.Author, p.id) {
			m.outputs = prepareOutputs(&m.Message, m.Steps, p.id)
		}
		p.addExportSignatures(&signatures, m, index)
		messages[index] = m
	}
	for _, use := range signatures.takeInvalidUses(p.verifier) {
		messages[use.inputIndex].Steps[use.stepIndex].Err = errInvalidSignature
	}
	return preparedBatch{batch, messages}
}
