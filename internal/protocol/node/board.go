package node

import "github.com/epochrelay/epochrelay/internal/planning/plan"

// Board is where the relays' nodes of one process see each other's reports. Only the goroutine that steps them may use it.
type Board struct {
	// process is random, and not zero. It tells leaders which nodes share the board.
	process uint64
	zones   map[boardKey]*ZoneBoard
}

type boardKey struct {
	plan Digest
	zone int
}

// ZoneBoard is one zone's part of a Board.
type ZoneBoard struct {
	// Each has a place for each relay, up to the last that has joined.
	postings  []Posting
	listeners []Listener
}

// Listener is a node on a board. Neither call may step it.
type Listener interface {
	HearPosting(relay int, p Posting)
	// HearSignature passes on one that an agent has sent to a neighbour. Nothing rests on it until it has been verified.
	HearSignature(agent int, s EpochSignature)
}

// EpochSignature is an agent's signature on an epoch.
type EpochSignature struct {
	Term, Epoch uint64
	Signature   Signature
}

// Posting is what neighbours need of a relay's last report.
type Posting struct {
	Term, Answered uint64
	// Group is Inactive unless the relay has been read on a group that the zone gave it.
	Group plan.Group
	// Local says that it is a person's.
	Local bool
}

// NewBoard returns the board of a process that has just started.
func NewBoard(process uint64) *Board {
	return &Board{process: process, zones: map[boardKey]*ZoneBoard{}}
}

// Process names the board to leaders. It is 0 for a node that has none.
func (b *Board) Process() uint64 {
	if b == nil {
		return 0
	}
	return b.process
}

// Join has a relay's node hear all that is posted in its zone, in place of its last life.
func (b *Board) Join(digest Digest, id ID, listener Listener) *ZoneBoard {
	key := boardKey{digest, id.Zone()}
	if b.zones[key] == nil {
		b.zones[key] = new(ZoneBoard)
	}
	z := b.zones[key]
	for len(z.postings) <= id.Index() {
		z.postings, z.listeners = append(z.postings, Posting{}), append(z.listeners, nil)
	}
	z.listeners[id.Index()] = listener
	return z
}

// Post replaces the posting of a relay that has joined.
func (z *ZoneBoard) Post(relay int, p Posting) {
	z.postings[relay] = p
	for _, l := range z.listeners {
		if l != nil {
			l.HearPosting(relay, p)
		}
	}
}

// Share passes a signature to every node.
func (z *ZoneBoard) Share(agent int, s EpochSignature) {
	for _, l := range z.listeners {
		if l != nil {
			l.HearSignature(agent, s)
		}
	}
}

// Postings has the last of each relay, for reading only. It may end before the zone's last relay.
func (z *ZoneBoard) Postings() []Posting { return z.postings }
