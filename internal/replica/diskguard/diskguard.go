// Package diskguard stops a ledger from admitting orders that its replicas could not
// store. It leaves them the space to finish the orders in progress.
package diskguard

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	checkInterval = 250 * time.Millisecond
	// A replica announces a shortage at each check. Its peers forget it after announcementLifetime.
	announcementLifetime = 2 * time.Second
)

var errPeersShort = errors.New("two replicas of the ledger are short of storage")

// Guard tracks which replicas of a ledger are short of storage. It is not safe for concurrent use.
type Guard struct {
	loop         *eventloop.Loop
	checkStorage func() error
	frameKind    byte
	checkAt      clock.Instant
	shortage     error
	shortUntil   [proof.ReplicaCount]clock.Instant
	// freeBytes holds this replica's free space, and each peer's last announced one.
	freeBytes [proof.ReplicaCount]int64
	// usages has an entry for each ledger that has delivered in this shortage.
	usages map[label.LedgerID]senderUsage
}

// New returns a Guard. checkStorage returns why this replica should take no
// more orders. frameKind is the frame that announces a shortage.
func New(loop *eventloop.Loop, checkStorage func() error, frameKind byte) *Guard {
	g := &Guard{loop: loop, checkStorage: checkStorage, frameKind: frameKind, usages: map[label.LedgerID]senderUsage{}}
	g.freeBytes[loop.ID().Index] = unlimitedBytes
	return g
}

// HandleAnnouncement records the shortage of the replica at index from. body is its free space.
func (g *Guard) HandleAnnouncement(from uint8, body []byte) {
	if len(body) == 8 {
		g.shortUntil[from], g.freeBytes[from] = g.loop.Now().Add(announcementLifetime), int64(binary.BigEndian.Uint64(body))
	}
}

// Advance checks the storage if that is due. It needs a timer only during a shortage.
func (g *Guard) Advance() clock.Instant {
	if g.loop.Now() >= g.checkAt {
		g.checkAt = g.loop.Now().Add(checkInterval)
		g.setShortage(g.checkStorage())
	}
	if g.shortage == nil {
		return clock.Never
	}
	return g.checkAt
}

func (g *Guard) setShortage(shortage error) {
	switch {
	case shortage != nil && g.shortage == nil:
		g.loop.Logger().Error("shedding new orders", "error", shortage)
	case shortage == nil && g.shortage != nil:
		g.loop.Logger().Info("the storage shortage has ended")
	}
	space := SpaceError{FreeBytes: unlimitedBytes}
	errors.As(shortage, &space)
	g.shortage, g.freeBytes[g.loop.ID().Index] = shortage, space.FreeBytes
	if shortage != nil {
		g.loop.BroadcastFrame(binary.BigEndian.AppendUint64([]byte{g.frameKind}, uint64(space.FreeBytes)))
	}
}

// CheckAdmission returns why a new order is shed. One replica's shortage only sends the client
// to the others: the ledger tolerates its failure, and a liar must not be able to stop it.
func (g *Guard) CheckAdmission() (api.ErrorCode, error) {
	shortCount := 0
	for _, until := range g.shortUntil {
		if g.loop.Now() < until {
			shortCount++
		}
	}
	switch {
	case g.shortage != nil && shortCount >= proof.MaxFaultyReplicas:
		return api.ErrorCode_OVERLOADED, g.shortage
	case shortCount > proof.MaxFaultyReplicas:
		return api.ErrorCode_OVERLOADED, errPeersShort
	default:
		return api.ErrorCode_UNAVAILABLE, g.shortage
	}
}
