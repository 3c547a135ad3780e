package client

import (
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

// maxBuildTimeLead bounds how far build times stay ahead of a clock that was set back.
const maxBuildTimeLead = time.Second

var lastBuildTime atomic.Int64

// reserveBuildTime returns about the current time, and a different one to each caller. A request
// has no nonce, so two with equal terms and equal deadlines would be one request.
func reserveBuildTime() receipt.Timestamp {
	for {
		last, reserved := receipt.Timestamp(lastBuildTime.Load()), receipt.NewTimestamp(time.Now())
		if reserved <= last && last < reserved.Add(maxBuildTimeLead) {
			reserved = last + 1
		}
		if lastBuildTime.CompareAndSwap(int64(last), int64(reserved)) {
			return reserved
		}
	}
}
