package timing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithItsDurationOrItsContext(t *testing.T) {
	const timeout = time.Minute
	for _, duration := range []time.Duration{0, time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			start := time.Now()
			isActive := Sleep(ctx, duration)
			if elapsed := time.Since(start); elapsed != min(duration, timeout) || isActive != (duration < timeout) {
				t.Errorf("Sleep(%v) returned %t after %v, with a context timeout of %v", duration, isActive, elapsed, timeout)
			}
		})
	}
}
