package eventloop

import "github.com/tevora-clearing/tessera/receipt"

// ReadPoint is the executed block that the tables reflected at a read. Nothing that was read may leave
// the replica before that block has committed. The zero value of the other fields is a committed block.
type ReadPoint struct {
	Height uint64
	Time   receipt.Timestamp

	// Only the event loop uses these.
	isPending, isReverted bool
	callbacks             []func(isCommitted bool)
}

// NewPendingReadPoint returns the ReadPoint of a block that awaits Resolve.
func NewPendingReadPoint(height uint64, time receipt.Timestamp) *ReadPoint {
	return &ReadPoint{Height: height, Time: time, isPending: true}
}

// AfterCommit calls callback once the block is committed or reverted, and at once if it already is.
func (p *ReadPoint) AfterCommit(callback func(isCommitted bool)) {
	if p.isPending {
		p.callbacks = append(p.callbacks, callback)
		return
	}
	callback(!p.isReverted)
}

// Resolve follows the commit or the revert of the block, and calls the callbacks in order.
func (p *ReadPoint) Resolve(isCommitted bool) {
	callbacks := p.callbacks
	p.isPending, p.isReverted, p.callbacks = false, !isCommitted, nil
	for _, callback := range callbacks {
		callback(isCommitted)
	}
}
