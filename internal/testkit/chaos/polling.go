package chaos

import (
	"context"
	"fmt"
	"time"
)

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
	return context.Cause(ctx)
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
		if err := sleepUntil(ctx, time.Now().Add(interval)); err != nil {
			return fmt.Errorf("%w: %w", err, lastError)
		}
	}
}
