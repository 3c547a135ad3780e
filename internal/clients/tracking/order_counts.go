package tracking

import "time"

// orderCounts counts unfinished orders.
type orderCounts struct {
	// slots counts them by the second of their admission, up to lastSecond.
	slots      [slotCount]int
	lastSecond int64
	// recentCount is the sum of slots.
	recentCount, unfinishedCount int
}

func (c *orderCounts) advanceSlots(now time.Duration) {
	second := int64(now / time.Second)
	c.lastSecond = max(c.lastSecond, second-slotCount)
	for c.lastSecond < second {
		c.lastSecond++
		c.recentCount -= c.slots[c.lastSecond%slotCount]
		c.slots[c.lastSecond%slotCount] = 0
	}
}

func (c *orderCounts) adjustCount(admittedAt time.Duration, difference int) {
	c.advanceSlots(admittedAt)
	second := int64(admittedAt / time.Second)
	if second > c.lastSecond-slotCount {
		c.slots[second%slotCount] += difference
		c.recentCount += difference
	}
	c.unfinishedCount += difference
}

// peerCounts counts the orders that a window shares with the window of another role.
type peerCounts struct {
	orderCounts
	peer *window
}

// adjustCounts changes the counts of w, which is one of the windows of route.
func (w *window) adjustCounts(route *Route, windows *[roleCount]*window, admittedAt time.Duration, difference int) {
	w.adjustCount(admittedAt, difference)
	for role, peer := range windows {
		if peer == w {
			continue
		}
		index := route.getWindowIndex(role)
		if missingCount := index + 1 - len(w.byPeer[role]); missingCount > 0 {
			w.byPeer[role] = append(w.byPeer[role], make([]peerCounts, missingCount)...)
		}
		w.byPeer[role][index].peer = peer
		w.byPeer[role][index].adjustCount(admittedAt, difference)
	}
}

// isAheadOf reports whether the orders of peer have had no outcome for stallDuration, while others of w have.
func (w *window) isAheadOf(peer *window) bool { return w.progressAt-peer.progressAt > stallDuration }

// updateStalledPeers lists the peers at most once per stallScanInterval, because a window can have hundreds.
func (w *window) updateStalledPeers(now time.Duration) {
	if now-w.scannedAt < stallScanInterval {
		return
	}
	w.scannedAt = now
	for role, peers := range w.byPeer {
		w.stalledPeers[role] = w.stalledPeers[role][:0]
		for index := range peers {
			if shared := &peers[index]; shared.unfinishedCount > 0 && w.isAheadOf(shared.peer) {
				w.stalledPeers[role] = append(w.stalledPeers[role], index)
			}
		}
	}
}

// countOwnOrders returns the counts of w without the orders that wait for another ledger of their route, which seems to be down.
func (w *window) countOwnOrders(now time.Duration) (recentCount, unfinishedCount int) {
	w.updateStalledPeers(now)
	recentCount, unfinishedCount = w.recentCount, w.unfinishedCount
	for role, indexes := range w.stalledPeers {
		ownRecentCount, ownUnfinishedCount := w.recentCount, w.unfinishedCount
		for _, index := range indexes {
			shared := &w.byPeer[role][index]
			shared.advanceSlots(now)
			ownRecentCount, ownUnfinishedCount = ownRecentCount-shared.recentCount, ownUnfinishedCount-shared.unfinishedCount
		}
		// One order can have stalled peers in both other roles, so their counts do not add up.
		recentCount, unfinishedCount = min(recentCount, ownRecentCount), min(unfinishedCount, ownUnfinishedCount)
	}
	return recentCount, unfinishedCount
}
