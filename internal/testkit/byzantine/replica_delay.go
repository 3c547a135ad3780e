package byzantine

import (
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

const (
	// paddingRequestCount orders of paddingInputCount receipts make a block of over 512 KiB.
	paddingRequestCount = 40
	paddingInputCount   = 128
	// crawlInterval is just below the time after which followers suspect censorship.
	crawlInterval = 3 * time.Second
	// maxHeldFrames bounds crawler.held. Later frames are dropped.
	maxHeldFrames = 1024
	// paddingClientID is one that no host reaches.
	paddingClientID = 1 << 63
)

type heldFrame struct {
	from  proof.ReplicaID
	frame []byte
}

// crawler holds back the inputs of a leader.
type crawler struct {
	held      []heldFrame
	releaseAt clock.Instant
	// releasedCounts is how many batches of each ledger have been released.
	releasedCounts map[label.LedgerID]uint64
}

// EncodePadding returns a valid request of about 16 KiB that changes no receipt:
// an order of signer for receipts that do not exist.
func EncodePadding(signer signing.Signer, network receipt.NetworkID, header receipt.OrderHeader) []byte {
	request := message.Request{Kind: message.RequestOrder, Order: receipt.Order{Header: header}}
	for number := range byte(paddingInputCount) {
		input := receipt.Input{Source: header.Destination, ID: receipt.ID{1, number}, Owner: signer.PublicKey()}
		request.Order.Items = append(request.Order.Items, receipt.Item{Type: receipt.Transfer, Inputs: []receipt.Input{input}, Owner: input.Owner})
	}
	request.Signatures = []message.OwnerSignature{{Owner: signer.PublicKey(), Signature: signer.Sign(request.ComputeID(network))}}
	return request.AppendTo(nil)
}

func (r *Replica) submitPadding() {
	batch := new(api.RequestBatch)
	for range paddingRequestCount {
		header := receipt.OrderHeader{Destination: r.config.ID.Ledger, Deadline: r.now.Wall.Add(time.Second), Reference: fmt.Sprint(r.random.Uint64())}
		batch.Submits = append(batch.Submits, &api.Submit{Request: EncodePadding(r.config.Signer, r.config.Keyring.Network(), header)})
	}
	r.Replica.HandleClientRequests(r.now, session.Client{ID: paddingClientID}, batch)
	r.HandleClientClose(paddingClientID)
}

// maybeReleaseFrames passes on the forwarded requests, which are one window per
// follower, and one new delivery per channel.
func (r *Replica) maybeReleaseFrames() {
	c := &r.crawler
	if r.now.Monotonic < c.releaseAt {
		return
	}
	held, served := c.held, map[label.LedgerID]bool{}
	c.held, c.releaseAt = nil, r.now.Monotonic.Add(crawlInterval)
	for _, input := range held {
		if delivery, err := proof.ParseDelivery(input.frame[1:]); err == nil && len(delivery.Batches) > 0 {
			if sender := delivery.Sender(); delivery.EndSequence() > c.releasedCounts[sender] {
				if served[sender] {
					c.held = append(c.held, input)
					continue
				}
				served[sender] = true
				putBounded(&c.releasedCounts, sender, delivery.EndSequence())
			}
		}
		r.Replica.HandlePeerMessage(r.now, input.from, input.frame)
	}
}
