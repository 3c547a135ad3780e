package mempool

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Deadlines of local requests are multiples of deadlineStep, so that the four
// replicas' copies of one payload have one request ID.
const deadlineStep = 30 * time.Second

// SubmitPayload submits a request of this replica itself. It is dropped without
// notice if it is invalid or the pool is full.
func (p *Pool) SubmitPayload(kind message.RequestKind, payload []byte) {
	step := receipt.Timestamp(deadlineStep.Microseconds())
	p.submitLocalRequest(message.Request{Kind: kind, Deadline: (p.config.Engine.NextBlockTime()/step + 2) * step, Payload: payload})
}

// RequestBlock makes an idle ledger commit a block. It submits a read, which
// changes nothing and which a leader cannot censor for long.
func (p *Pool) RequestBlock(lifetime time.Duration) {
	p.submitLocalRequest(message.Request{
		Kind: message.RequestRead, Deadline: p.config.Engine.NextBlockTime().Add(lifetime), ReceiptIDs: make([]receipt.ID, 1),
	})
}

func (p *Pool) submitLocalRequest(request message.Request) {
	request.Ledger = p.loop.ID().Ledger
	p.HandleSubmit(session.Reply{Session: p.replicaSessions[p.loop.ID().Index]}, request.AppendTo(nil))
}
