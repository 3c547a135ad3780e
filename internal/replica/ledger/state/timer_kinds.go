package state

import (
	"time"
)

// DeadlineResolution is the step to which the due times of State.Deadlines are rounded up.
const DeadlineResolution = 250 * time.Millisecond

const retentionResolution = time.Second

// TimerKind selects the handler of a timer.
type TimerKind byte

// The timer kinds, with their arguments. Their numbers are part of the storage format.
// The gaps are those of earlier rules, whose timers have no effect.
const (
	TimerTick              TimerKind = 2  // destination
	TimerRequestDecision   TimerKind = 3  // request ID
	TimerOrderDecision     TimerKind = 4  // order ID, the sources that exported
	TimerStepCheck         TimerKind = 6  // counts of checks, key of the parked step
	TimerChallengeCheck    TimerKind = 8  // height that opened the challenge, its key
	TimerRequestGroup      TimerKind = 10 // end of a group of RequestDecisions
	TimerOrderGroup        TimerKind = 11 // end of a group of OrderDecisions
	TimerAnsweredGap       TimerKind = 12 // hash of the gap
	TimerHeldReturn        TimerKind = 13 // the Export to return, and its remaining receivers
	TimerReadyStep         TimerKind = 14 // key of the parked step
	TimerDeferredStatement TimerKind = 15 // author, then the kind and argument of another timer
	TimerDeferredReturn    TimerKind = 16 // key of the held Return
	TimerUnconfirmedLabel  TimerKind = 17 // transit digest
	TimerOrderCheck        TimerKind = 19 // order ID, count of checks
	TimerReadyOrder        TimerKind = 20 // order ID
	TimerForget            TimerKind = 21 // order ID, height of its settlement, its issuers
	TimerRegistration      TimerKind = 22 // order ID
	TimerRegistrationGroup TimerKind = 23 // end of a group of Registrations
	TimerDigestCleanup     TimerKind = 24 // none
	TimerNextBlock         TimerKind = 25 // none; it only causes a block
	TimerSuspension        TimerKind = 26 // owner
)
