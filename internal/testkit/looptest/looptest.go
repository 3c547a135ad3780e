// Package looptest runs one component of a replica in a unit test.
package looptest

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/proof"
)

// Frame is a frame that the component has sent.
type Frame struct {
	To    proof.ReplicaID
	Bytes []byte
}

// Host is the eventloop.Host of replica 0 of ledger 0. Time passes, and
// background tasks run, only when the test says so.
type Host struct {
	Loop   *eventloop.Loop
	Frames []Frame
	tasks  []func()
}

// NewHost returns a Host with a new Loop.
func NewHost() *Host {
	h := new(Host)
	h.Loop = eventloop.New(proof.ReplicaID{}, h, nil, clock.Reading{Wall: 1_800_000_000_000_000, Monotonic: clock.Start})
	return h
}

// Send appends to Frames.
func (h *Host) Send(to proof.ReplicaID, frame []byte) { h.Frames = append(h.Frames, Frame{to, frame}) }

// RunParallel calls work for each index in turn.
func (*Host) RunParallel(count int, work func(index int)) {
	for index := range count {
		work(index)
	}
}

// RunParallelFirst is RunParallel.
func (h *Host) RunParallelFirst(count int, work func(index int)) { h.RunParallel(count, work) }

// RunInBackground queues a task for FinishTasks.
func (h *Host) RunInBackground(work func(), done func(now clock.Reading)) {
	h.tasks = append(h.tasks, func() {
		work()
		done(h.Loop.Reading())
	})
}

// RunOnStage is RunInBackground.
func (h *Host) RunOnStage(_ eventloop.Stage, work func(), done func(now clock.Reading)) {
	h.RunInBackground(work, done)
}

// TakeTasks removes the queued background tasks, for the test to run.
func (h *Host) TakeTasks() []func() {
	tasks := h.tasks
	h.tasks = nil
	return tasks
}

// FinishTasks runs the queued background tasks, and returns their number.
func (h *Host) FinishTasks() int {
	tasks := h.TakeTasks()
	for _, task := range tasks {
		task()
	}
	return len(tasks)
}

// AdvanceTime advances both clocks.
func (h *Host) AdvanceTime(duration time.Duration) { h.Loop.SetTime(h.Loop.Reading().Add(duration)) }

// StepWallClock moves only the wall clock.
func (h *Host) StepWallClock(offset time.Duration) {
	h.Loop.SetTime(clock.Reading{Wall: h.Loop.WallTime().Add(offset), Monotonic: h.Loop.Now()})
}

// Client is one client stream with its own session.Registry.
type Client struct {
	Sessions *session.Registry
	Reply    session.Reply
	response *api.ResponseBatch
}

// NewClient opens a stream of identity.
func NewClient(identity session.Client, maxPendingBytes int) *Client {
	c := new(Client)
	c.Sessions = session.NewRegistry(maxPendingBytes, func(_ session.ClientID, batch *api.ResponseBatch) { c.response = batch })
	c.Reply = session.Reply{Session: c.Sessions.OpenSession(identity)}
	return c
}

// TakeResponse returns the batch of the responses since the last call, which may be empty.
func (c *Client) TakeResponse() *api.ResponseBatch {
	c.response = new(api.ResponseBatch)
	c.Sessions.FlushResponses()
	return c.response
}

// ExpectError fails the test unless the responses since the last call have exactly one error, with the expected code.
func (c *Client) ExpectError(t *testing.T, expected api.ErrorCode) {
	t.Helper()
	response := c.TakeResponse()
	if len(response.Errors) != 1 || response.Errors[0].Code != expected {
		t.Errorf("response is {%v}, expected one error with code %v", response, expected)
	}
}

// StartExecution gives the tables to the execute stage, until finish is called.
func (h *Host) StartExecution() (finish func()) {
	earlierTasks := h.TakeTasks()
	h.Loop.StartTask(eventloop.NewTask(eventloop.ExecuteStage, func() {}))
	h.Loop.DispatchTableWork()
	finishTask := h.TakeTasks()[0]
	h.tasks = earlierTasks
	return func() {
		finishTask()
		h.Loop.DispatchTableWork()
	}
}
