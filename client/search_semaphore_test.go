package client

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
)

func TestSearchSemaphoreServesOldestUncanceledSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slots searchSemaphore
		canceled, cancel := context.WithCancel(t.Context())
		contexts := []context.Context{withSearchSequence(t.Context()), withSearchSequence(canceled), withSearchSequence(t.Context())}
		var served []int
		for index, ctx := range slices.Backward(contexts) {
			go func() {
				if slots.acquireSlot(ctx) == nil {
					served = append(served, index)
					slots.releaseSlot()
				}
			}()
			synctest.Wait()
		}
		cancel()
		synctest.Wait()
		slots.releaseSlot()
		synctest.Wait()
		if !slices.Equal(served, []int{0, 2}) || slots.freeCount != 1 {
			t.Fatalf("served searches are %v with %d free slots, expected [0 2] with 1", served, slots.freeCount)
		}
	})
}
