package chaos

import (
	"context"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/timing"
)

// sleepFor returns the cause of ctx if it ends within duration.
func sleepFor(ctx context.Context, duration time.Duration) error {
	timing.Sleep(ctx, duration)
	return context.Cause(ctx)
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	return sleepFor(ctx, time.Until(deadline))
}

// pollUntilSuccess calls check until it returns nil. Once ctx ends, it returns the last error from before that.
func pollUntilSuccess(ctx context.Context, interval time.Duration, check func() error) (lastError error) {
	for {
		err := check()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || lastError == nil {
			lastError = err
		}
		if err := sleepFor(ctx, interval); err != nil {
			return fmt.Errorf("%w: %w", err, lastError)
		}
	}
}
