package timing

import "context"

// AwaitCall runs call in a goroutine and returns its results, or the cause of ctx as soon as ctx is done.
// It is for calls that cannot be interrupted, such as a sync. An abandoned call continues.
func AwaitCall[T any](ctx context.Context, call func() (T, error)) (zero T, _ error) {
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}
