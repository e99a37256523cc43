package nodelog

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	queuedLines = 4096
	// lastWait is how long a process that ends waits for its log.
	lastWait = time.Second
)

// Queue is a log's destination that never waits and never fails. Lines that the true one does not
// take are dropped, and their count is logged once it takes any.
type Queue struct {
	// lines has nil for Flush, which flushed answers.
	lines   chan []byte
	flushed chan struct{}
	dropped atomic.Int64
}

// NewQueue returns a queue of JSON lines for a destination.
func NewQueue(to io.Writer) *Queue {
	q := &Queue{lines: make(chan []byte, queuedLines), flushed: make(chan struct{})}
	go q.drain(to)
	return q
}

func (q *Queue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.dropped.Add(1)
	}
	return len(line), nil
}

func (q *Queue) drain(to io.Writer) {
	defer close(q.flushed)
	direct := slog.New(slog.NewJSONHandler(to, nil))
	for line := range q.lines {
		if line == nil {
			return
		}
		if _, err := to.Write(line); err != nil {
			q.dropped.Add(1)
		} else if len(q.lines) <= 1 && q.dropped.Load() > 0 {
			direct.Error("lines of this log were dropped, since nothing read them", "lines", q.dropped.Swap(0))
		}
	}
}

// Flush waits a moment for the lines so far. No later one is written.
func (q *Queue) Flush() {
	late := time.After(lastWait)
	select {
	case q.lines <- nil:
	case <-late:
		return
	}
	select {
	case <-q.flushed:
	case <-late:
	}
}
