package phases

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/label"
)

// A commit needs a proposal, a prepare, a lock and a vote in sequence, and syncs the log and then the high-water mark.
const messagesPerCommit, syncsPerCommit = 4, 2

// link is an unordered pair of nodes. A node is a ledger's ID, or label.MaxLedgers plus a load generator's index.
type link [2]int

func newLink(first, second int) link { return link{min(first, second), max(first, second)} }

// getLink returns the link that a transit or an outcome of p has used.
func (p *path) getLink(used span) link {
	if used.stage == stageSource || used.stage == stageOutcome {
		return newLink(int(used.ledger), label.MaxLedgers+p.generatorIndex)
	}
	return newLink(int(used.ledger), int(used.peer))
}

// hardwareLimits are the least times that the disks and the network have needed in this run.
type hardwareLimits struct {
	// sync is the median of the replicas' fastest syncs, and message the fastest transit on any link.
	sync, message time.Duration
	// transits has the fastest transit of each link, which includes the distance between sites.
	transits map[link]time.Duration
}

func measureLimits(paths []*path, samples []Sample) hardwareLimits {
	limits := hardwareLimits{message: time.Hour, transits: map[link]time.Duration{}}
	nodeCount := 0
	for _, current := range paths {
		nodeCount = max(nodeCount, label.MaxLedgers+current.generatorIndex+1)
		for _, span := range current.spans {
			// A negative transit is an offset between two hosts' clocks.
			key, transit := current.getLink(span), max(span.duration, 0)
			if fastest, found := limits.transits[key]; span.step == stepTransit && (!found || transit < fastest) {
				limits.transits[key], limits.message = transit, min(limits.message, transit)
			}
		}
	}
	// Every transit of a link may have waited for a busy leader, so a link counts as no slower than a detour.
	for detour := range nodeCount {
		for key, direct := range limits.transits {
			first, hasFirst := limits.transits[newLink(key[0], detour)]
			second, hasSecond := limits.transits[newLink(detour, key[1])]
			if hasFirst && hasSecond {
				limits.transits[key] = min(direct, first+second)
			}
		}
	}
	var syncs []time.Duration
	for _, sample := range samples {
		for _, replica := range sample.Replicas {
			syncs = append(syncs, replica.FastestSync)
		}
	}
	slices.Sort(syncs)
	limits.sync = getQuantile(syncs, 0.5)
	return limits
}

// computeLimit returns the least duration of a span of owner if computing and queueing took no time.
func (l *hardwareLimits) computeLimit(owner *path, span span) time.Duration {
	switch {
	case span.step == stepTransit || span.stage == stageOutcome:
		return max(l.message, l.transits[owner.getLink(span)])
	case span.step == stepBlock:
		return messagesPerCommit*l.message + syncsPerCommit*l.sync
	}
	return 0
}
