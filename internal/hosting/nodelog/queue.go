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
	// settleWait is how long Settle waits for a destination that has kept up so far.
	settleWait = 50 * time.Millisecond
)

// Queue is a log's destination that never waits and never fails. Lines that the true one does not
// take are dropped, and their count is logged once it takes any.
type Queue struct {
	lines   chan entry
	dropped atomic.Int64
	// behind is set from a wait that ran out until the destination has taken every line.
	behind atomic.Bool
}

// entry is a line, or else a channel to close once the lines before it are written.
type entry struct {
	line    []byte
	reached chan struct{}
}

// NewQueue returns a queue of JSON lines for a destination.
func NewQueue(to io.Writer) *Queue {
	q := &Queue{lines: make(chan entry, queuedLines)}
	go q.drain(to)
	return q
}

func (q *Queue) Write(line []byte) (int, error) {
	select {
	case q.lines <- entry{line: bytes.Clone(line)}:
	default:
		q.dropped.Add(1)
	}
	return len(line), nil
}

// drain ends at an empty entry.
func (q *Queue) drain(to io.Writer) {
	direct := slog.New(slog.NewJSONHandler(to, nil))
	for e := range q.lines {
		switch {
		case e.reached != nil:
			close(e.reached)
		case e.line == nil:
			return
		default:
			if _, err := to.Write(e.line); err != nil {
				q.dropped.Add(1)
			} else if len(q.lines) <= 1 && q.dropped.Load() > 0 {
				direct.Error("lines of this log were dropped, since nothing read them", "lines", q.dropped.Swap(0))
			}
		}
		if len(q.lines) == 0 {
			q.behind.Store(false)
		}
	}
}

// await reports whether the lines so far were written within some time.
func (q *Queue) await(longest time.Duration) bool {
	late, reached := time.After(longest), make(chan struct{})
	select {
	case q.lines <- entry{reached: reached}:
	case <-late:
		return false
	}
	select {
	case <-reached:
		return true
	case <-late:
		return false
	}
}

// Flush waits a moment for the lines so far, and ends the queue.
func (q *Queue) Flush() {
	if q.await(lastWait) {
		q.lines <- entry{}
	}
}

// Logger returns one that writes to the queue.
func (q *Queue) Logger(level slog.Leveler) *slog.Logger {
	return slog.New(handler{slog.NewJSONHandler(q, &slog.HandlerOptions{Level: level}), q})
}

// handler lets Settle find a logger's queue.
type handler struct {
	slog.Handler
	queue *Queue
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attrs), h.queue}
}

// Settle returns once a logger's lines have left the process, so that a kill cannot lose them. A destination that is slow
// costs one short wait, and no more until it has caught up. Never call it on a loop.
func Settle(log *slog.Logger) {
	h, queued := log.Handler().(handler)
	if queued && !h.queue.behind.Load() && !h.queue.await(settleWait) {
		h.queue.behind.Store(true)
	}
}
