// Package beat lets one exchange between two processes stand for all the idle talk between their nodes.
//
// A node gives a peer a pledge over their own link: something is true, and stays so until the node's process says that it has ended.
// Before each beat, a process asks every pledge afresh. The beat lists those that have ended, and echoes the receiver's clock.
// So it shows that each of the others stood at some moment since the time that it echoes.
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

// Key is the public key of one life of a process.
type Key [32]byte

// Driver is what runs a process.
type Driver interface {
	// Now reads the process's clock, which is never 0.
	Now() node.Time
	// Load is the share of its time, from 0 to 1, that the process has lately been at work.
	Load() float64
	// StepBy has Step called at a time or sooner, but not from within this call.
	StepBy(at node.Time)
}

// Process is one process's end of all its beats. It belongs to the goroutine that steps its nodes.
type Process struct {
	driver  Driver
	seed    [32]byte
	private *ecdh.PrivateKey
	key     Key
	// count numbers its pledges, their ends and its beats. No number is used twice, even by a pair that is forgotten and met again.
	count uint64

	pairs  []*pair
	byKey  map[Key]*pair
	byName map[link.BeatName]*pair
	alarms alarms
	stalls stalls
	ration ration

	scratch        codec.Scratch
	in, out        message
	body, datagram []byte
}

// New returns a process that has met no other. The seed must be secret, and new at each start.
func New(driver Driver, seed [32]byte) *Process {
	return &Process{driver: driver, seed: seed, byKey: map[Key]*pair{}, byName: map[link.BeatName]*pair{}}
}

// ownKey is made at its first use, which many processes in the field never come to.
func (p *Process) ownKey() Key {
	if p.private == nil {
		var err error
		p.private, err = ecdh.X25519().NewPrivateKey(p.seed[:])
		node.Assert(err == nil, "any 32 bytes make a key")
		p.key = Key(p.private.PublicKey().Bytes())
	}
	return p.key
}

func (p *Process) next() uint64 {
	p.count++
	return p.count
}

// pairWith returns nil for a key that shares no secret.
func (p *Process) pairWith(key Key) *pair {
	if known := p.byKey[key]; known != nil {
		return known
	}
	own := p.ownKey()
	public, _ := ecdh.X25519().NewPublicKey(key[:]) // only its length is checked
	shared, err := p.private.ECDH(public)
	if err != nil {
		return nil
	}
	seal, now := link.NewBeatSeal([32]byte(shared)), p.driver.Now()
	with := &pair{
		process: p, key: key, seal: seal, name: seal.Name(own[:]), peerName: seal.Name(key[:]),
		first: slices.Compare(own[:], key[:]) <= 0, ends: newEnds(p.next()), detector: newDetector(now),
	}
	p.pairs, p.byKey[key], p.byName[with.peerName] = append(p.pairs, with), with, with
	return with
}

// Receive takes in a datagram for which link.IsBeat holds, whichever of the process's nodes it was sent to.
func (p *Process) Receive(datagram []byte) {
	with := p.byName[link.NameOfBeat(datagram)]
	if with == nil {
		return
	}
	var authentic bool
	p.body, authentic = with.seal.Open(p.body, datagram)
	if authentic && p.scratch.DecodeRecord(p.body, &p.in) == nil {
		with.hear(p.driver.Now(), &p.in)
	}
}

// Step does what is due, and returns when more is. Call it only once all that has arrived has been taken in.
func (p *Process) Step() node.Time {
	now, next := p.driver.Now(), node.Never
	p.pairs = slices.DeleteFunc(p.pairs, func(with *pair) bool {
		if now >= with.due {
			with.step(now)
		}
		if with.due == node.Never {
			delete(p.byKey, with.key)
			delete(p.byName, with.peerName)
		}
		next = min(next, with.due)
		return with.due == node.Never
	})
	return min(next, p.alarms.ring(now))
}

// SpeakEvery is how often a process with a long queue of work is to call Speak.
const SpeakEvery = 10 * time.Millisecond

// Speak sends the beats that are overdue, between two nodes' work. So a busy process is not taken for a dead one.
func (p *Process) Speak() {
	now := p.driver.Now()
	for _, with := range p.pairs {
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
