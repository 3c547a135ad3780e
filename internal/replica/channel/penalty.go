package channel

import (
	"errors"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/proof"
)

// A replica that wastes work has its deliveries dropped, unparsed, for penaltyFactor times as long.
// The costs are estimates, because the event loop's clock stands still during an event.
const (
	penaltyFactor = 16
	maxPenalty    = 2 * time.Second

	certificateCost = 200 * time.Microsecond
	messageCost     = 150 * time.Nanosecond
	byteCost        = 3 * time.Nanosecond
	// maxParseByteCost is reached by a delivery of empty messages.
	maxParseByteCost = 15 * time.Nanosecond
	// minMessageBytes is below the size of every message of an honest ledger.
	minMessageBytes = 8
)

var errPenalized = errors.New("the sender's earlier deliveries were invalid")

func (e *Endpoint) addPenalty(receivedAt clock.Instant, from proof.ReplicaID, cost time.Duration) {
	previous, limit := e.penalties[from], clock.TokenBucket(receivedAt.Add(maxPenalty))
	e.penalties[from] = max(previous, min(previous.ChargeWork(receivedAt, penaltyFactor*cost, 0), limit))
}

// maybePenalizeSmallMessages also covers a delivery that is never verified, such as an obsolete one.
// An honest follower can forward such messages of a dishonest ledger.
func (e *Endpoint) maybePenalizeSmallMessages(now clock.Instant, from proof.ReplicaID, delivery *proof.Delivery) {
	if surplusCount := countMessages(delivery) - len(delivery.Encoded)/minMessageBytes; surplusCount > 0 && from.Ledger != e.config.ID.Ledger {
		e.addPenalty(now, from, time.Duration(surplusCount)*messageCost)
	}
}

// maybePenalizeFailure takes the result of an entry's verification. An unknown epoch or ledger costs no work. A follower may
// know other keys than its leader, and a penalty for that would delay its forwarding of other ledgers' deliveries.
func (e *Endpoint) maybePenalizeFailure(verified *entry, err error) {
	if errors.Is(err, proof.ErrInvalidProof) || errors.Is(err, proof.ErrInvalidCertificate) && verified.from.Ledger != e.config.ID.Ledger {
		cost := certificateCost + time.Duration(countMessages(verified.Delivery))*messageCost + time.Duration(len(verified.Encoded))*byteCost
		e.addPenalty(verified.receivedAt, verified.from, cost)
	}
}
