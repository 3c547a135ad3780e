// Package memoryguard sheds the orders that would add receipts to a ledger that is short of memory.
// An order is admitted by its sources, so a shortage is announced to all ledgers.
package memoryguard

import (
	"fmt"
	"maps"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/source"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	checkInterval = 500 * time.Millisecond
	// A replica announces a shortage at each check. The others forget it after announcementLifetime.
	announcementLifetime = 5 * time.Second
	// smallReceiptMemoryPercent is the part of the memory in which small receipts are admitted.
	// An owner who splits metal into milligrams thus leaves room for the others' receipts.
	smallReceiptMemoryPercent = 75
)

// Ledger estimates the memory of the receipts, and the effect of an order on it.
type Ledger interface {
	ListLimitedIssuers(memoryBytes int64, sampleOffset uint64) label.Set
	ComputeGrowth(encodedRequest []byte) source.Growth
}

// Config is what New needs.
type Config struct {
	Ledger Ledger
	// ListLedgers returns the ledgers of the network.
	ListLedgers func() label.Set
	// MemoryBytes is the memory that the replica has for receipts.
	MemoryBytes int64
	// FrameKind is the first byte of an announcement. The limited issuers follow, then those whose small receipts are limited.
	FrameKind byte
}

type announcement struct {
	issuers, smallReceiptIssuers label.Set
	expiresAt                    clock.Instant
}

// Guard tracks the issuers of which each ledger takes no more receipts. It is not safe for concurrent use.
type Guard struct {
	loop          *eventloop.Loop
	config        Config
	checkAt       clock.Instant
	checkCount    uint64
	ownIssuers    label.Set
	announcements map[proof.ReplicaID]announcement
}

// New returns a Guard that knows no shortage.
func New(loop *eventloop.Loop, config Config) *Guard {
	return &Guard{loop: loop, config: config, announcements: map[proof.ReplicaID]announcement{}}
}

// LimitedIssuers returns the issuers that this replica announces, if only for their small receipts.
func (g *Guard) LimitedIssuers() label.Set { return g.ownIssuers }

// HandleAnnouncement takes a frame without its kind. It ignores a malformed one.
func (g *Guard) HandleAnnouncement(from proof.ReplicaID, body []byte) {
	received := announcement{expiresAt: g.loop.Now().Add(announcementLifetime)}
	offset, err := received.issuers.DecodeAt(body, 0)
	if err == nil && offset < len(body) {
		_, err = received.smallReceiptIssuers.DecodeAt(body, offset)
	}
	if err == nil {
		g.announcements[from] = received
	}
}

// Advance checks the memory if that is due. It needs a timer only during a shortage.
func (g *Guard) Advance() clock.Instant {
	if g.loop.Now() >= g.checkAt {
		g.checkAt = g.loop.Now().Add(checkInterval)
		maps.DeleteFunc(g.announcements, func(_ proof.ReplicaID, known announcement) bool { return known.expiresAt <= g.loop.Now() })
		g.checkMemory()
	}
	if len(g.announcements) == 0 {
		return clock.Never
	}
	return g.checkAt
}

func (g *Guard) checkMemory() {
	g.checkCount++
	listIssuers := func(memoryBytes int64) label.Set {
		return g.config.Ledger.ListLimitedIssuers(memoryBytes, g.checkCount).Intersect(g.config.ListLedgers())
	}
	issuers := listIssuers(g.config.MemoryBytes / 100 * smallReceiptMemoryPercent)
	if issuers != g.ownIssuers {
		g.ownIssuers = issuers
		g.loop.Logger().Warn("the issuers of which the replica has no memory for more receipts changed",
			"limited_issuers", issuers, "receipt_memory_bytes", g.config.MemoryBytes)
	}
	if issuers.IsEmpty() {
		return
	}
	frame := issuers.AppendTo(listIssuers(g.config.MemoryBytes).AppendTo([]byte{g.config.FrameKind}))
	g.HandleAnnouncement(g.loop.ID(), frame[1:])
	for recipient := range g.config.ListLedgers().All() {
		for index := range uint8(proof.ReplicaCount) {
			to := proof.ReplicaID{Ledger: recipient, Index: index}
			if to != g.loop.ID() {
				g.loop.Send(to, frame)
			}
		}
	}
}

// ReadsTablesOnAdmission reports whether CheckAdmission may call the Ledger.
func (g *Guard) ReadsTablesOnAdmission() bool { return len(g.announcements) > proof.MaxFaultyReplicas }

// CheckAdmission returns why an unverified request is shed.
func (g *Guard) CheckAdmission(encodedRequest []byte) error {
	if !g.ReadsTablesOnAdmission() {
		return nil
	}
	growth := g.config.Ledger.ComputeGrowth(encodedRequest)
	for issuer := range growth.AddedIssuers.All() {
		if g.isLimited(growth.Destination, issuer, growth.AddsSmallReceipt) {
			return fmt.Errorf("ledger %d has no memory for more receipts of issuer %d", growth.Destination, issuer)
		}
		if growth.SplitIssuers.Contains(issuer) && g.isLimited(issuer, issuer, growth.AddsSmallReceipt) {
			return fmt.Errorf("issuer %d has no memory to register more receipts", issuer)
		}
	}
	return nil
}

// isLimited needs two replicas of holder: it tolerates the failure of one, and a liar must not be able to stop its orders.
func (g *Guard) isLimited(holder, issuer label.LedgerID, isSmallReceipt bool) bool {
	count := 0
	for index := range uint8(proof.ReplicaCount) {
		known := g.announcements[proof.ReplicaID{Ledger: holder, Index: index}]
		if known.issuers.Contains(issuer) || isSmallReceipt && known.smallReceiptIssuers.Contains(issuer) {
			count++
		}
	}
	return count > proof.MaxFaultyReplicas
}
