// Package timing provides a sleep that a context can cancel.
package timing

import (
	"context"
	"time"
)

// Sleep returns after duration, or as soon as ctx is done. It reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) (isActive bool) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
