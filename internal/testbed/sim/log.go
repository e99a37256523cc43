package sim

import (
	"time"

	slots "github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// sharedLog gives the writes of one life of an operating-system process the flushes that they would have in a deployment. Each
// node's state is still kept in its own slots, so a loss of power may tear each write of a flush in another way.
//
// Nodes that share a process share its flushes, by the deployed code for batching. One whose own disk is slower or fuller than its
// neighbours' writes by itself.
//
//reference:testbed Virtual time
type sharedLog struct {
	pulse   *pulse
	batcher slots.Batcher
	// flush is under way while busy, and ends with outcome. The log next needs a turn at due.
	flush   slots.Flush
	busy    bool
	outcome error
	due     time.Duration
	// failed is when a flush last failed.
	failed time.Duration
}

// shareWrite reports whether the process's log takes a write. If so, done follows in this life of the node, or never.
func (p *process) shareWrite(blob []byte, done func(full bool)) bool {
	u, s := p.pulse, p.station
	if len(u.members) == 1 {
		return false
	}
	if u.log == nil {
		u.log = &sharedLog{pulse: u, due: node.Never}
	}
	delay, full := u.diskConditions()
	l, account := u.log, p.account
	if p.conditions.SyncDelay != delay || p.conditions.DiskFull != full {
		return false
	}
	answer := func(err error) {
		if p.account == account {
			done(err != nil)
			p.wakeBy(s.now)
		}
	}
	if account != nil && l.batcher.Put(account, blob, answer) {
		l.wake()
		return true
	}
	if l.batcher.Failing() && !full && s.now >= l.failed+slots.TendEvery {
		l.batcher.Answer(slots.Flush{}, nil)
	}
	p.account = l.batcher.NewAccount("", uint64(p.id)) // as a write to a node's own slots does
	return false
}

// diskConditions is what all of the process's nodes suffer.
func (u *pulse) diskConditions() (delay time.Duration, full bool) {
	delay, full = node.Never, true
	for _, p := range u.members {
		if p.machine != nil {
			delay, full = min(delay, p.conditions.SyncDelay), full && p.conditions.DiskFull
		}
	}
	return delay, full
}

// wake starts a flush, after the other work of this instant, unless one is under way.
func (l *sharedLog) wake() {
	if l != nil && !l.busy {
		l.ringBy(l.pulse.station.now)
	}
}

// recondition ends the flush under way soon, if a slow disk has been healed.
func (l *sharedLog) recondition() {
	if l != nil && l.busy {
		delay, _ := l.pulse.diskConditions()
		l.ringBy(l.pulse.station.now + delay + slowestSync)
	}
}

func (l *sharedLog) ringBy(at time.Duration) {
	if at < l.due {
		l.due = at
		l.pulse.station.agenda.Add(at, task{log: l})
	}
}

// ring ends the flush under way, and starts the next. The alarm may have been superseded, or be that of a process that has died.
func (l *sharedLog) ring() {
	s := l.pulse.station
	if l.due != s.now || l.pulse.log != l {
		return
	}
	if l.busy {
		l.batcher.Answer(l.flush, l.outcome)
		l.flush.Tell(l.outcome)
	}
	l.due, l.busy, l.outcome = node.Never, false, nil
	if !l.pulse.runs() {
		return
	}
	l.flush, l.busy = l.batcher.Take()
	if !l.busy {
		return
	}
	delay, full := l.pulse.diskConditions()
	if full {
		l.outcome, l.failed = errDiskFull, s.now
	}
	l.ringBy(s.now + delay + s.syncTime())
}

func (s *station) syncTime() time.Duration { return fastestSync + s.within(slowestSync-fastestSync) }
