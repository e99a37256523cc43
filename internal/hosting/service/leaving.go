package service

import (
	"time"
)

const (
	// leavingTakes is the longest that a leader's stop waits for its record to be copied.
	leavingTakes = time.Second
	// It looks at its write every writePoll, and urges the other agents again after urgeAgain.
	writePoll, urgeAgain = 2 * time.Millisecond, 100 * time.Millisecond
)

// handOverRecord is called off the loop, while an agent that is being stopped still runs.
//
// A leader that is stopped in good order first marks how far its record reaches, and waits up to a second until another agent has
// copied that. One that is killed, and never comes back, can take the last 7 s of its record with it.
//
//reference:record Files
func (a *Agent) handOverRecord(p *Process) {
	deadline := time.Now().Add(leavingTakes)
	// onceIdle does some work on the loop when no write is under way, and reports whether that was in time, and the agent leads.
	onceIdle := func(work func()) bool {
		for ; time.Now().Before(deadline); time.Sleep(writePoll) {
			var leads, idle bool
			err := p.Call(func() error {
				leads, idle = a.recorder.Leads(), a.recorder.Idle()
				if leads && idle {
					work()
				}
				return nil
			})
			if err != nil || !leads || idle {
				return err == nil && leads
			}
		}
		return false
	}
	mark := func() {
		a.recorder.MarkSoon()
		a.flush()
	}
	if !onceIdle(mark) || !onceIdle(func() {}) {
		return
	}
	late := time.After(time.Until(deadline))
	for {
		select {
		case a.leaving <- struct{}{}:
		default: // the copier has yet to take the last
		}
		select {
		case <-a.copied:
			return
		case <-late:
			return
		case <-time.After(urgeAgain):
		}
	}
}
