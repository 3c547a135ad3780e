package eventloop_test

import (
	"errors"
	"io"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
)

func TestHaltKeepsTheFirstCauseAndStopsFrames(t *testing.T) {
	host := looptest.NewHost()
	for _, cause := range []error{nil, io.EOF, io.ErrShortWrite, nil} {
		host.Loop.Halt(cause)
		host.Loop.SendToPeer(1, nil)
	}
	if !errors.Is(host.Loop.Err(), io.EOF) || len(host.Frames) != 1 {
		t.Errorf("error is %v after %d frames, expected %v after 1", host.Loop.Err(), len(host.Frames), io.EOF)
	}
}

func TestPipelineConsumesInOrderUntilStopped(t *testing.T) {
	const stopCount = 11
	for itemCount := range 30 {
		consumedCount := 0
		eventloop.RunPipeline(looptest.NewHost().Loop, itemCount, func(index int) int { return index }, func(item int) bool {
			if item != consumedCount {
				t.Errorf("item is %d, expected %d", item, consumedCount)
			}
			consumedCount++
			return consumedCount < stopCount
		})
		if consumedCount != min(itemCount, stopCount) {
			t.Errorf("consumed %d of %d items, expected %d", consumedCount, itemCount, min(itemCount, stopCount))
		}
	}
}
