// Package byzantine has lying replicas and ledgers for the simulator and the
// fault tool. The product never imports it.
package byzantine

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// ErrUnknownBehavior matches the error of ParseBehavior.
var ErrUnknownBehavior = errors.New("unknown behavior")

// Behavior is a set of ways in which a replica lies. The zero value is honest.
type Behavior uint

// The behaviors.
const (
	// Equivocate proposes different blocks to different followers, locks each
	// that gets its prepares, and prepares every block that it sees.
	Equivocate Behavior = 1 << iota
	// HideLocks reports no lock, and as the leader ignores the reported ones.
	HideLocks
	// Censor drops requests and channel batches, and proposes empty blocks instead.
	Censor
	// Withhold sends each kind of message to only some peers.
	Withhold
	// StaleReads answers a read at once, with the first state that it served.
	StaleReads
	// FalseOutcomes tells clients that orders have expired, and alters outcome events.
	FalseOutcomes
	// FalseSnapshots alters half of the state transfer messages, so that true offers attract requests.
	FalseSnapshots
	// Corrupt alters and replays any message, and claims false views and heights.
	Corrupt
	// Silent sends nothing.
	Silent
	// Pad is Censor with large blocks of invented orders instead of empty ones.
	Pad
	// Crawl proposes only the inputs that followers would otherwise time out on.
	Crawl
	// Decoy, with Censor, fills the followers' pools with requests that expire one by one.
	Decoy

	// AllBehaviors omits Silent, which would hide the others, and the variants of Censor.
	AllBehaviors = Silent - 1
)

var behaviorNames = []string{
	"equivocate", "hide-locks", "censor", "withhold", "stale-reads", "false-outcomes", "false-snapshots", "corrupt", "silent",
	"pad", "crawl", "decoy",
}

// ParseBehavior parses a comma-separated list of behavior names, or "all".
func ParseBehavior(text string) (Behavior, error) {
	if text == "all" {
		return AllBehaviors, nil
	}
	var behavior Behavior
	for name := range strings.SplitSeq(text, ",") {
		index := slices.Index(behaviorNames, strings.TrimSpace(name))
		if index < 0 {
			return 0, fmt.Errorf("%w %q: expected \"all\" or a list of %s", ErrUnknownBehavior, name, strings.Join(behaviorNames, ", "))
		}
		behavior |= 1 << index
	}
	return behavior, nil
}

// String returns the list that ParseBehavior reads.
func (b Behavior) String() string {
	var names []string
	for index, name := range behaviorNames {
		if b.has(1 << index) {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

func (b Behavior) has(behavior Behavior) bool { return b&behavior != 0 }
