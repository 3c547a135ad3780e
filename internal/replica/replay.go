package replica

import (
	"cmp"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/consensus"
)

// replayLog executes the committed blocks that follow the loaded snapshot. It
// discards the log from an unreadable block on, so that peers repair it.
func (r *Replica) replayLog() error {
	for height := r.committed.Header.Height + 1; height <= r.store.CommittedHeight() && r.err == nil; height++ {
		block, certified, err := readCertifiedBlock(r.store, height)
		if err != nil {
			r.logger.Error("the log is unreadable; recovering from peers", "height", height, "error", err)
			return r.store.DiscardFrom(height)
		}
		if header := r.executeBlock(block); header != certified.Header {
			return cmp.Or(r.err, fmt.Errorf("%w: replay of height %d", consensus.ErrDiverged, height))
		}
		executed := r.executed
		executed.events.setCertifiedHeader(&certified)
		r.commitBlock(block)
		executed.inputs.release()
	}
	return r.err
}
