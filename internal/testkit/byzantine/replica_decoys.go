package byzantine

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// decoyCount reads of decoyReceiptCount IDs are about 11 quotas in under 512 KiB.
	decoyCount        = 32
	decoyReceiptCount = 964
	// decoyInterval separates their deadlines.
	decoyInterval = time.Second
)

// sendDecoys keeps decoyCount requests in each follower's pool.
func (r *Replica) sendDecoys() {
	for r.lastDecoyDeadline = max(r.lastDecoyDeadline, r.now.Wall); r.lastDecoyDeadline.Sub(r.now.Wall) < decoyCount*decoyInterval; {
		r.lastDecoyDeadline = r.lastDecoyDeadline.Add(decoyInterval)
		read := message.Request{Kind: message.RequestRead, Ledger: r.config.ID.Ledger, Deadline: r.lastDecoyDeadline, ReceiptIDs: make([]receipt.ID, decoyReceiptCount)}
		frame := blockdata.AppendList([]byte{replica.FrameRequests}, [][]byte{read.AppendTo(nil)})
		for offset := uint8(1); offset < proof.ReplicaCount; offset++ {
			r.host.Send(r.getPeer((r.config.ID.Index+offset)%proof.ReplicaCount), frame)
		}
	}
}
