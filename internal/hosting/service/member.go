package service

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/task"
)

// The wait before a node starts again doubles from firstRestart to longestRestart, until a life lasts for steadyLife.
const (
	firstRestart   = 250 * time.Millisecond
	longestRestart = 10 * time.Second
	steadyLife     = time.Minute
)

// State is what a node is doing.
type State string

// The states of a node.
const (
	Starting State = "starting"
	Running  State = "running"
	// Failed is that of a node that will start again by itself.
	Failed State = "failed"
	// Stopping is that of a node whose files are still open.
	Stopping State = "stopping"
	Stopped  State = "stopped"
)

// Status is a node's state, with its failures since it was last started.
type Status struct {
	State    State
	Failures int
	// Cause is that of the last failure.
	Cause error
}

// member is a node from Start to Stop. Its goroutine gives it one life after another, and does all of their waiting.
type member struct {
	Member
	process *Process
	gates   startGates
	wanted  context.Context
	stop    context.CancelFunc
	// first has the outcome of the first attempt.
	first    chan error
	answered sync.Once
	// The goroutine owns the next two until it closes ended.
	ended chan struct{}
	// quiet is closed once no goroutine of an earlier life is left.
	quiet chan struct{}
	// unclosed is the failure to close the last life's files.
	unclosed error

	mu   sync.Mutex
	life *life
	last Status
}

// startMember starts a node once its earlier member, if any, has ended.
func startMember(p *Process, gates startGates, spec Member, earlier *member) *member {
	m := &member{Member: spec, process: p, gates: gates, first: make(chan error, 1), ended: make(chan struct{}), last: Status{State: Starting}}
	m.wanted, m.stop = context.WithCancel(context.Background())
	go func() {
		defer close(m.ended)
		if earlier != nil {
			<-earlier.ended
			m.quiet = earlier.quiet
		}
		m.supervise()
		m.answer(fmt.Errorf("%s: %w", m.ID, ErrStopped))
	}()
	return m
}

func (m *member) answer(err error) { m.answered.Do(func() { m.first <- err }) }

func (m *member) stopped() bool { return m.wanted.Err() != nil }

func (m *member) supervise() {
	for wait := firstRestart; m.awaitQuiet(); wait = min(2*wait, longestRestart) {
		began := time.Now()
		cause := m.live()
		if m.stopped() {
			return
		}
		if m.Failed != nil {
			m.stop()
			m.Failed(cause)
			m.answer(cause)
			return
		}
		m.answer(cause)
		if time.Since(began) >= steadyLife {
			wait = firstRestart
		}
		select {
		case <-m.wanted.Done():
		case <-time.After(wait):
		}
	}
}

// awaitQuiet keeps two lives from working on the node's files at once. It reports whether the node is still wanted.
func (m *member) awaitQuiet() bool {
	if m.quiet != nil {
		select {
		case <-m.quiet:
		case <-m.wanted.Done():
		}
	}
	return !m.stopped()
}

// live runs one life, and returns why it ended.
func (m *member) live() error {
	l := newLife(m.wanted, m.process, m.gates, m.log())
	failure := "the node cannot start"
	if l.guard(func() error { return l.begin(m.Member) }) == nil {
		failure = "the node has failed"
		m.noteRunning(l)
		m.answer(nil)
	}
	<-l.alive.Done()
	cause := context.Cause(l.alive)
	m.noteEnd(cause)
	if !m.stopped() && m.Failed == nil { // before its files are closed, since that may hang
		l.log.Error(failure, "error", cause)
	}
	m.unclosed = task.Catch(l.end)
	quiet := make(chan struct{})
	m.quiet = quiet
	go func() {
		l.tasks.Wait()
		close(quiet)
	}()
	return cause
}

func (m *member) noteRunning(l *life) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.life, m.last.State = l, Running
}

func (m *member) noteEnd(cause error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.life, m.last = nil, Status{State: Failed, Failures: m.last.Failures + 1, Cause: cause}
}

// running returns the life that runs, if any. A node that was never started has a nil member.
func (m *member) running() *life {
	if m == nil || m.stopped() {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.life
}

func (m *member) status() Status {
	if m == nil {
		return Status{State: Stopped}
	}
	select {
	case <-m.ended:
		return Status{State: Stopped}
	default:
	}
	if m.stopped() {
		return Status{State: Stopping}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.last
}

// reread is Load for a node that runs.
func (m *member) reread() (c *nodeconfig.Config, err error) {
	m.gates.reloads.Pass(func() { c, err = m.Load() })
	return c, err
}
