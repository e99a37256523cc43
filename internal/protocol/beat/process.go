package beat

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Locker keeps the loops of a process apart.
type Locker interface {
	Lock()
	Unlock()
}

// alone is the Locker of a process with one loop.
type alone struct{}

func (alone) Lock()   {}
func (alone) Unlock() {}

// process is what the loops of one process share, under its lock. It bears only on timing, so a peer that lies about its
// process can only make a wait somewhat longer.
type process struct {
	Locker
	name   uint64
	ration ration
	// ordered is when a zone with an order last looked for its leader, and orderedBy that one's agent.
	orderedBy node.ID
	ordered   node.Time
	remotes   map[uint64]*remote
	findings  map[Question]finding
}

func newProcess(seed [32]byte) *process {
	name := sha256.Sum256(seed[:])
	return &process{Locker: alone{}, name: binary.BigEndian.Uint64(name[:]), remotes: map[uint64]*remote{}, findings: map[Question]finding{}}
}

// Team makes new loops those of one process. Their drivers must read the same clock.
func Team(lock Locker, loops ...*Loop) {
	loops[0].process.Locker = lock
	for _, l := range loops {
		l.process = loops[0].process
	}
}

// remote is what all of a process's loops have heard of another process. It is nil until that has been heard.
type remote struct {
	own  *process
	name uint64
	// pairs counts those between the two processes' loops. One of them last had a beat at heard.
	pairs int
	heard node.Time
	// givenUp is set from when one pair has found the whole process silent, until any hears it.
	givenUp bool
}

// meet counts a new pair with the process that has a name.
func (p *process) meet(name uint64) *remote {
	p.Lock()
	defer p.Unlock()
	if p.remotes[name] == nil {
		p.remotes[name] = &remote{own: p, name: name}
	}
	p.remotes[name].pairs++
	return p.remotes[name]
}

// part undoes meet.
func (r *remote) part() {
	if r == nil {
		return
	}
	r.own.Lock()
	defer r.own.Unlock()
	r.pairs--
	if r.pairs == 0 {
		delete(r.own.remotes, r.name)
	}
}

// hear takes in a beat, and returns what silence was just before.
func (r *remote) hear(now node.Time) time.Duration {
	if r == nil {
		return node.Never
	}
	r.own.Lock()
	defer r.own.Unlock()
	silence := r.silenceLocked(now)
	r.heard, r.givenUp = max(r.heard, now), false
	return silence
}

// judge takes in whether one pair finds the whole process silent, and reports whether any has.
func (r *remote) judge(silent bool) bool {
	if r == nil {
		return silent
	}
	r.own.Lock()
	defer r.own.Unlock()
	r.givenUp = r.givenUp || silent
	return r.givenUp
}

// silence is how long no loop of the process has been heard. It is Never if there is only one pair, whose own silence says as much.
func (r *remote) silence(now node.Time) time.Duration {
	if r == nil {
		return node.Never
	}
	r.own.Lock()
	defer r.own.Unlock()
	return r.silenceLocked(now)
}

func (r *remote) silenceLocked(now node.Time) time.Duration {
	if r.pairs == 1 {
		return node.Never
	}
	return now - r.heard
}
