package ledger

import (
	"slices"

	"github.com/tevora-clearing/tessera/message"
)

// CopyForGeneralHandlers returns copies of a block's inputs that ExecuteBlock decodes
// and passes to the general handlers, without the fast path.
func CopyForGeneralHandlers(requests []PreparedRequest, batches []PreparedBatch) ([]PreparedRequest, []PreparedBatch) {
	requests, batches = slices.Clone(requests), slices.Clone(batches)
	for index := range requests {
		if request := &requests[index]; request.body == orderBody {
			request.body = new(*orderBody)
		}
	}
	for batchIndex := range batches {
		batch := &batches[batchIndex]
		batch.arena = &batchArena{
			fill: func() {}, summaries: slices.Clone(batch.arena.summaries), digests: batch.arena.digests, unsignedSteps: batch.arena.unsignedSteps,
		}
		for index := range batch.Encoded {
			if summary := batch.getSummary(index); !summary.isMalformed {
				summary.kind, summary.isSingleTransfer = message.KindTick, false
			}
		}
	}
	return requests, batches
}
