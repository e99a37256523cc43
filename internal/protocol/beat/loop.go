// Package beat lets one exchange between two processes stand for all the idle talk between their nodes.
//
// A node gives a peer a pledge over their own link: something is true, and stays so until the node's process says that it has ended.
// Before each beat, a process asks afresh every pledge that may have changed: its node has been stirred, or its time has run out. The beat lists those that have ended, and echoes the receiver's clock.
// So it shows that each of the others stood at some moment since the time that it echoes.
//
// A process may run its nodes on several loops. Each loop beats for its own nodes, but whether a peer lives is judged for the whole process.
//
// A beat is sealed under keys that the two processes draw as they start, and never store. A pledge names the key of its
// process, so a stolen node's key can speak for no other node.
package beat

import (
	"crypto/ecdh"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Key is the public key of one life of a loop.
type Key [32]byte

// Driver is what runs a loop.
type Driver interface {
	// Now reads the process's clock, which is never 0.
	Now() node.Time
	// Load is the share of its time, from 0 to 1, that the loop has lately been at work.
	Load() float64
	// Waiting is the share that it has spent waiting for a core, besides that.
	Waiting() float64
	// StepBy has Step called at a time or sooner, but not from within this call.
	StepBy(at node.Time)
}

// Loop is one loop's end of all its beats. It belongs to the goroutine that steps its nodes.
type Loop struct {
	process *process
	driver  Driver
	seed    [32]byte
	private *ecdh.PrivateKey
	key     Key
	// count numbers its pledges, their ends and its beats. No number is used twice, even by a pair that is forgotten and met again.
	count uint64

	pairs  []*pair
	byKey  map[Key]*pair
	byName map[link.BeatName]*pair
	// stirred are the members that have yet to be reviewed.
	stirred []*Member
	alarms  alarms
	stalls  stalls

	starvation starvation

	scratch        codec.Scratch
	in, out        message
	body, datagram []byte
}

// New returns a loop that has met no other, in a process of its own. The seed must be secret, and new at each start.
func New(driver Driver, seed [32]byte) *Loop {
	return &Loop{process: newProcess(seed), driver: driver, seed: seed, byKey: map[Key]*pair{}, byName: map[link.BeatName]*pair{}}
}

// ownKey is made at its first use, which many processes in the field never come to.
func (l *Loop) ownKey() Key {
	if l.private == nil {
		var err error
		l.private, err = ecdh.X25519().NewPrivateKey(l.seed[:])
		node.Assert(err == nil, "any 32 bytes make a key")
		l.key = Key(l.private.PublicKey().Bytes())
	}
	return l.key
}

func (l *Loop) next() uint64 {
	l.count++
	return l.count
}

// pairWith returns nil for a key that shares no secret.
func (l *Loop) pairWith(key Key) *pair {
	if known := l.byKey[key]; known != nil {
		return known
	}
	own := l.ownKey()
	public, _ := ecdh.X25519().NewPublicKey(key[:]) // only its length is checked
	shared, err := l.private.ECDH(public)
	if err != nil {
		return nil
	}
	seal, now := link.NewBeatSeal([32]byte(shared)), l.driver.Now()
	with := &pair{
		loop: l, key: key, seal: seal, name: seal.Name(own[:]), peerName: seal.Name(key[:]),
		first: slices.Compare(own[:], key[:]) <= 0, lapsesAt: node.Never, ends: newEnds(l.next()), detector: newDetector(now),
	}
	l.pairs, l.byKey[key], l.byName[with.peerName] = append(l.pairs, with), with, with
	return with
}

// Receive takes in a datagram for which link.IsBeat holds, whichever of the process's nodes it was sent to.
func (l *Loop) Receive(datagram []byte) {
	with := l.byName[link.NameOfBeat(datagram)]
	if with == nil {
		return
	}
	var authentic bool
	l.body, authentic = with.seal.Open(l.body, datagram)
	if authentic && l.scratch.DecodeRecord(l.body, &l.in) == nil {
		with.hear(l.driver.Now(), &l.in)
	}
}

// review ends each pledge that is no longer true, and the pledges and watches of each node that is not running.
func (l *Loop) review(now node.Time) {
	for len(l.stirred) > 0 {
		last := len(l.stirred) - 1
		m := l.stirred[last]
		l.stirred[last], l.stirred = nil, l.stirred[:last]
		m.review(now)
	}
}

// Step does what is due, and returns when more is. Call it only once all that has arrived has been taken in.
func (l *Loop) Step() node.Time {
	now, next := l.driver.Now(), node.Never
	l.starvation.note(now, l.driver.Load()+l.driver.Waiting())
	l.pairs = slices.DeleteFunc(l.pairs, func(with *pair) bool {
		if now >= with.due {
			with.step(now)
		}
		if with.due == node.Never {
			with.detector.remote.part()
			delete(l.byKey, with.key)
			delete(l.byName, with.peerName)
		}
		next = min(next, with.due)
		return with.due == node.Never
	})
	return min(next, l.alarms.ring(now))
}

// SpeakEvery is how often a loop with a long queue of work is to call Speak.
const SpeakEvery = 10 * time.Millisecond

// Speak sends the beats that are overdue, between two nodes' work. So a busy process is not taken for a dead one.
func (l *Loop) Speak() {
	now := l.driver.Now()
	for _, with := range l.pairs {
		asks := len(with.watches) > 0 && now >= with.askAt()
		if asks || with.owes {
			with.send(now, asks)
			with.reconsider()
		}
	}
}

const (
	// From a load of busy to one of full, the stretch grows to longestStretch.
	busy, full     = 0.6, 0.95
	longestStretch = 2 * time.Second
)

// stretchAt is how long work may wait in the queues of a process with some load.
func stretchAt(load float64) time.Duration {
	return time.Duration(min(1, max(0, load-busy)/(full-busy)) * float64(longestStretch))
}
