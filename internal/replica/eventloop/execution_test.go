package eventloop_test

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
)

type eventRecorder struct{ names []string }

func (r *eventRecorder) newEvent(name string) func() {
	return func() { r.names = append(r.names, name) }
}

func (r *eventRecorder) expectEvents(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(r.names, expected) {
		t.Errorf("events are %q, expected %q", r.names, expected)
	}
	r.names = nil
}

func TestEventsWaitForTheExecutionInOrder(t *testing.T) {
	host, recorder := looptest.NewHost(), new(eventRecorder)
	loop := host.Loop
	loop.RunInBackground(func() {}, recorder.newEvent("result"))
	loop.RunWithoutTables(func() {}, recorder.newEvent("result without tables"))
	loop.RunWithTables(0, recorder.newEvent("before the start"))
	loop.StartTask(eventloop.NewTask(eventloop.ExecuteStage, recorder.newEvent("execution")))
	loop.RunWithTables(0, recorder.newEvent("during the execution"))
	host.FinishTasks()
	loop.RunWithTables(0, recorder.newEvent("after the execution"))
	recorder.expectEvents(t, "before the start", "result without tables", "execution")

	loop.StartTask(eventloop.NewTask(eventloop.ExecuteStage, recorder.newEvent("next execution")))
	host.FinishTasks()
	loop.DispatchTableWork()
	host.FinishTasks()
	loop.RunWithTables(0, recorder.newEvent("last"))
	recorder.expectEvents(t, "during the execution", "result", "after the execution", "next execution", "last")
}

func TestReadsRunBetweenTwoExecutions(t *testing.T) {
	host, recorder := looptest.NewHost(), new(eventRecorder)
	loop := host.Loop
	readTables := func(name string) { loop.ReadTables(recorder.newEvent("read "+name), recorder.newEvent("done "+name)) }
	readTables("1")
	loop.StartTask(eventloop.NewTask(eventloop.ExecuteStage, recorder.newEvent("first")))
	readTables("2")
	host.FinishTasks()
	readTables("3")
	recorder.expectEvents(t, "read 1", "done 1", "first")

	// The loop overtakes both threads, as consensus does when it waits for a task.
	second := eventloop.NewTask(eventloop.ExecuteStage, recorder.newEvent("second"))
	loop.StartTask(second)
	readTables("4")
	loop.FinishReads()
	recorder.expectEvents(t)
	if !loop.HasStartedReads() {
		t.Error("HasStartedReads is false before the done of the started reads, expected true")
	}
	second.Wait()
	loop.FinishReads()
	recorder.expectEvents(t, "read 2", "read 3", "second", "done 2", "done 3")

	host.FinishTasks()
	loop.DispatchTableWork()
	recorder.expectEvents(t, "read 4", "done 4")
}

func TestTooManyDeferredBytesWaitForTheExecution(t *testing.T) {
	host, recorder := looptest.NewHost(), new(eventRecorder)
	host.Loop.StartTask(eventloop.NewTask(eventloop.ExecuteStage, recorder.newEvent("execution")))
	host.Loop.RunWithTables(10<<20, func() {})
	recorder.expectEvents(t)
	host.Loop.RunWithTables(10<<20, func() {})
	recorder.expectEvents(t, "execution")
	host.FinishTasks()
	recorder.expectEvents(t)
}
