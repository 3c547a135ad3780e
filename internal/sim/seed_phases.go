package sim

import (
	"fmt"
	"runtime/debug"
)

// recoverAsViolation, when deferred, turns a panic into an error that names the seed.
func recoverAsViolation(seed uint64, err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%w: seed %d: panic: %v\n%s", ErrViolation, seed, cause, debug.Stack())
	}
}

// unblockRecovery makes a liar restart as an honest replica if another replica
// of its ledger is recovering, which needs the three others.
func unblockRecovery(targets []target) {
	for _, t := range targets {
		if t.unreliable.HasLostData && t.unreliable != t.liar {
			t.liar.Kill()
			t.liar.Behavior = 0
		}
	}
}
