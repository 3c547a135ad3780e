// Package logqueue keeps a stalled log reader from blocking the process that logs.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLines = 4096
	closeTimeout   = 2 * time.Second
)

// Writer passes each write on in order, from a goroutine. While maxQueuedLines wait, it drops
// further ones, and later logs their number. It is safe for concurrent use.
type Writer struct {
	lines         chan []byte
	closing, done chan struct{}
	droppedCount  atomic.Uint64
}

// StartWriter returns a Writer to output, which the caller must close once.
func StartWriter(output io.Writer) *Writer {
	w := &Writer{lines: make(chan []byte, maxQueuedLines), closing: make(chan struct{}), done: make(chan struct{})}
	go w.writeLines(output)
	return w
}

// Write never blocks or fails.
func (w *Writer) Write(line []byte) (int, error) {
	select {
	case w.lines <- bytes.Clone(line):
	default:
		w.droppedCount.Add(1)
	}
	return len(line), nil
}

// Close waits up to closeTimeout for the queued lines.
func (w *Writer) Close() {
	close(w.closing)
	select {
	case <-w.done:
	case <-time.After(closeTimeout):
	}
}

func (w *Writer) writeLines(output io.Writer) {
	defer close(w.done)
	logger := slog.New(slog.NewJSONHandler(output, nil))
	for isOpen := true; isOpen || len(w.lines) > 0; {
		select {
		case line := <-w.lines:
			_, _ = output.Write(line) // There is nowhere to report a failure.
		case <-w.closing:
			isOpen = false
		}
		if len(w.lines) == 0 && w.droppedCount.Load() > 0 {
			logger.Warn("dropped log lines because the log's reader was too slow", "count", w.droppedCount.Swap(0))
		}
	}
}
