// Package copier keeps an agent's copies of the other agents' records, and serves its own to them.
package copier

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// CopyEvery is how often an agent asks the others for what they have added.
	CopyEvery = 2 * time.Second
	// leastPatience is the soonest that a question is repeated, and firstPatience that until one has been answered.
	leastPatience, firstPatience = 100 * time.Millisecond, 500 * time.Millisecond
	// straggling is how long pieces are waited for that the last of their answer has overtaken.
	straggling = 10 * time.Millisecond
	// BehindAfter is how long a copy may take to catch up before that is told.
	BehindAfter = 5 * time.Second
	// failingFor lets a failure, or being behind, outlast a peer that says nothing for a while.
	failingFor = 20 * time.Second
)

// Copier keeps copies of the zone's records, and serves its own agent's to the others. Files are
// copied in order, so a copy is always what its original once was, and knows how far it reaches.
// Its methods belong to one goroutine, and wait for the disk.
type Copier struct {
	// GivesWay reports whether the next question of a round is to be left to a later Step.
	GivesWay func() bool
	// Rushed reports whether the machine is busy with an order for many zones.
	Rushed func() bool

	settings record.Settings
	self     node.ID
	// streams has one for each other agent's record and, once that agent has shown that it lists them, one for its copies.
	streams  []*stream
	numbered uint64
	unsynced map[string]bool
	synced   time.Time
	// unsyncable is set from a sync that fails until one works.
	unsyncable bool
	// term has been the agent's since termSeen.
	term     uint64
	termSeen time.Time
	// drift takes zones that began together apart. It is seeded by the agent, so that a run can be repeated.
	drift *rand.Rand
	// leaving is set by Leave, and copied as Copied says.
	leaving, copied bool
}

// stream is a walk through the days that another agent has.
type stream struct {
	peer node.ID
	day  string
	// inheritance is set if it is for that agent's copies.
	*inheritance

	// The question under way, if any, was numbered first and then number. It is repeated when it is due.
	first, number uint64
	asked, due    time.Time
	patience      time.Duration
	pace          pace
	// resting is set while it leaves a narrow link or a busy machine to others, in mid-round.
	resting bool
	// path is where its answers go, and had how far that went at the last question. early has the pieces that wait for the rest of their answer, by offset.
	path  string
	had   extent
	early map[int64]note
	// ended is set once the last reply to the question under way has come, which was about the offset lastAt.
	ended  bool
	lastAt int64
	// reachesEnd is set if the last reply says that its text is the end of the record.
	reachesEnd bool
	// untoldSince is set from when this agent's record has grown until the peer asks for it, which it was last urged to at toldAt.
	// urged is when the peer last urged this one, and from lateAt the round that it has urged is put off no more.
	untoldSince, toldAt, urged, lateAt time.Time
	// compared is set once a round has ended.
	compared bool
	// It has had text to fetch from behind until fetched, and last could not write that at failed.
	behind, fetched, failed time.Time
}

// New returns a copier that will first go through every day.
func New(s record.Settings, self node.ID, agents []node.ID) *Copier {
	never := func() bool { return false }
	c := &Copier{GivesWay: never, Rushed: never, settings: s, self: self, unsynced: map[string]bool{}}
	c.drift = rand.New(rand.NewPCG(uint64(self), 0))
	for _, agent := range agents {
		if agent != self {
			c.streams = append(c.streams, &stream{peer: agent, early: map[int64]note{}})
		}
	}
	return c
}

// Failing reports whether the last piece of a copy could not be written.
func (c *Copier) Failing(now time.Time) bool {
	return c.unsyncable || slices.ContainsFunc(c.streams, func(s *stream) bool { return now.Sub(s.failed) < failingFor })
}

// Behind reports whether a copy has been catching up for some time, or has yet to have its turn.
func (c *Copier) Behind(now time.Time) bool {
	return slices.ContainsFunc(c.streams, func(s *stream) bool {
		owed := s.inheritance != nil && s.putOff && !s.compared && now.Sub(s.began) > BehindAfter
		return owed || (!s.behind.IsZero() && s.fetched.Sub(s.behind) > BehindAfter && now.Sub(s.fetched) < failingFor)
	})
}

// Compared reports whether the copier has been through all that each peer has, but for those that do not answer. It needs one that does.
func (c *Copier) Compared() bool {
	compared := len(c.streams) == 0
	for _, s := range c.streams {
		silent := s.patience >= CopyEvery && c.stream(s.peer, true) == nil
		if !s.compared && !silent {
			return false
		}
		compared = compared || s.compared
	}
	return compared
}

// Due is when Step next has work.
func (c *Copier) Due(now time.Time) time.Time {
	due := now.Add(CopyEvery)
	for _, s := range c.streams {
		if s.due.Before(due) {
			due = s.due
		}
		if at, tells := c.tellAt(s); tells && at.Before(due) {
			due = at
		}
	}
	return due
}

// Step returns the questions that are due.
func (c *Copier) Step(now time.Time) (notes []Note, err error) {
	notes = c.announce(now)
	for _, s := range c.streams {
		if now.Before(s.due) {
			continue
		}
		if failure := c.extend(now, s); failure != nil {
			err, s.failed = errors.Join(err, failure), now
			s.rest(now)
			continue
		}
		if s.number != 0 {
			s.pace.end(s.asked)
		}
		if s.number != 0 && !s.ended {
			s.patience *= 2
		}
		if !s.resting && (s.number == 0 || s.inheritance == nil) {
			s.rewind(now)
		}
		s.resting = false
		asked, failure := c.ask(now, s)
		notes, err = append(notes, asked...), errors.Join(err, failure)
	}
	return notes, errors.Join(err, c.sync(now))
}

// rewind begins a round. A file that a wrong clock dated ahead must not hide today's.
func (s *stream) rewind(now time.Time) {
	if s.day > now.UTC().Format(record.FileLayout) {
		s.day = now.Add(-time.Minute).UTC().Format(record.FileLayout) // nor the last lines of yesterday's
	}
	if s.inheritance != nil {
		s.restart(now)
	}
}

func (c *Copier) sync(now time.Time) (err error) {
	if now.Sub(c.synced) < record.SyncEvery {
		return nil
	}
	err = files.SyncEach(slices.Collect(maps.Keys(c.unsynced))...)
	c.synced, c.unsyncable = now, err != nil
	if err == nil {
		clear(c.unsynced)
	}
	return err
}

// ask returns the stream's next question, if it has one.
func (c *Copier) ask(now time.Time, s *stream) (_ []Note, err error) {
	n := note{File: s.day}
	if s.inheritance == nil {
		s.aim(filepath.Join(c.settings.CopiesOf(s.peer), s.day))
	} else if c.catchingUp(now) {
		s.putOff = true
		s.rest(now) // an original comes first, and has the link to itself
		return nil, nil
	} else if n = c.inherit(now, s); n.File == "" && !n.List {
		c.finish(now, s)
		return nil, nil
	}
	if !n.List {
		n.extent, err = extentOf(s.path)
		if err != nil {
			s.rest(now)
			return nil, err
		}
	}
	s.had, s.ended = n.extent, false
	n.Compared, n.Ends = c.Compared(), s.compared && !s.urged.IsZero()
	c.numbered++
	s.patience, n.Pieces = min(cmp.Or(s.patience, firstPatience), CopyEvery), s.pace.pieces()
	n.Number, s.number, s.asked, s.due = c.numbered, c.numbered, now, now.Add(s.patience)
	s.first = cmp.Or(s.first, s.number)
	return []Note{n.to(s.peer)}, nil
}

func (c *Copier) catchingUp(now time.Time) bool {
	return slices.ContainsFunc(c.streams, func(s *stream) bool {
		return s.inheritance == nil && !s.behind.IsZero() && now.Sub(s.behind) > firstPatience && now.Sub(s.fetched) < CopyEvery
	})
}

func (s *stream) aim(path string) {
	if path != s.path {
		s.path = path
		clear(s.early)
	}
}

func (s *stream) rest(now time.Time) {
	s.first, s.number, s.lateAt, s.due = 0, 0, time.Time{}, now.Add(s.every())
}

// Hear takes in an agent's note, and returns those to send back.
func (c *Copier) Hear(now time.Time, from node.ID, text []byte) (notes []Note, err error) {
	n, err := parseNote(from, text)
	if err != nil {
		return nil, err
	}
	if !n.Reply {
		if s := c.stream(from, false); s != nil && !n.List && n.Of == 0 {
			s.untoldSince = time.Time{} // it goes on until it has all
		}
		n.Ends = n.Ends && !c.leaving // only another question shows that the text has been stored
		r := takeRoom()
		defer rooms.Put(r)
		replies, err := r.serve(c.settings, n)
		for i := 0; err == nil && i < len(replies); i++ {
			notes = append(notes, replies[i].to(from))
			c.noteServed(replies[i])
		}
		return notes, err
	}
	s := c.stream(from, n.List || n.Of != 0)
	if s != nil && n.Urge && c.Compared() {
		s.urge(now, n.Late)
	}
	if s == nil || s.number == 0 || n.Urge {
		return nil, nil
	}
	if c.stream(from, true) == nil {
		c.streams = append(c.streams, &stream{peer: from, inheritance: new(inheritance), early: map[int64]note{}})
	}
	fits, current := false, s.first <= n.Number && n.Number <= s.number
	if s.inheritance != nil {
		err = c.takeInherited(now, s, n, current)
	} else if n.File == s.day {
		fits, err = c.takeOwn(now, s, n)
	}
	if err != nil {
		s.failed = now
		s.rest(now)
		return nil, err
	}
	if current && len(n.Text) == pieceBytes {
		s.pace.take(now, n.Size)
		if soonest := now.Add(2 * longestTrain); s.due.Before(soonest) {
			s.due = soonest // the rest may only be queued, and asking again would add to that
		}
	}
	if current && !n.More {
		s.ended, s.lastAt, s.reachesEnd = true, n.Size, n.Ends
	}
	// Only one answer to a question leads to the next, or repeats would multiply.
	if !s.ended || !current {
		return nil, nil
	}
	if _, overtook := s.early[s.lastAt]; overtook {
		s.due = now.Add(straggling)
		return nil, nil
	}
	rest := s.pace.end(s.asked)
	s.first = 0
	if n.Number == s.number {
		s.patience = max(leastPatience, 2*now.Sub(s.asked))
	}
	if whole := (fits && n.saysWhole()) || s.reachesEnd; whole && s.inheritance == nil {
		c.finish(now, s)
		return nil, nil
	}
	s.resting = rest > 0 || (c.GivesWay() && !s.isLate(now))
	if s.resting {
		s.number, s.due = 0, now.Add(rest)
		return nil, nil
	}
	return c.ask(now, s)
}

func (c *Copier) stream(peer node.ID, inherited bool) *stream {
	if i := slices.IndexFunc(c.streams, func(s *stream) bool { return s.peer == peer && (s.inheritance != nil) == inherited }); i >= 0 {
		return c.streams[i]
	}
	return nil
}

// takeOwn takes a reply about the peer's own record, and reports whether it has no text, and is about the copy as it stands.
func (c *Copier) takeOwn(now time.Time, s *stream, n note) (fits bool, err error) {
	if len(n.Text) > 0 {
		s.hold(now, n)
		if n.More && !s.ended {
			return false, nil // one write takes the whole answer
		}
		return false, c.extend(now, s)
	}
	if whole := n.Next == "" && !n.Differs; whole && n.extent == s.had {
		return true, nil // the next round looks at the file afresh
	}
	have, err := extentOf(s.path)
	switch fits = have == n.extent; {
	case err != nil, !fits:
	case n.Next != "":
		s.day = n.Next
	case n.Differs:
		// After a lost or rolled-back disk, the copy may be all that is left of some terms.
		clear(s.early)
		aside := record.SetAside(s.path, len(record.Versions(s.path)))
		c.unsynced[aside], c.unsynced[filepath.Dir(aside)] = true, true
		err = errors.Join(os.Rename(s.path, aside), appendTo(s.path, nil))
	}
	return fits, err
}

func (s *stream) hold(now time.Time, piece note) {
	s.early[piece.Size], s.fetched = piece, now
	if s.behind.IsZero() {
		s.behind = now
	}
}

// following takes out the text of the pieces that go on from a file's end.
func (s *stream) following(end extent, tail []byte) []byte {
	text := slices.Grow(tail, len(s.early)*pieceBytes)
	for next, came := s.early[end.Size]; came && next.extent == end; next, came = s.early[end.Size] {
		text = append(text, next.Text...)
		end = extent{end.Size + int64(len(next.Text)), tailOf(text)}
	}
	maps.DeleteFunc(s.early, func(at int64, _ note) bool { return at <= end.Size || at > end.Size+mostPieces*pieceBytes })
	return text[len(tail):]
}

// extend adds the pieces that wait to the stream's file, as far as none is missing.
func (c *Copier) extend(now time.Time, s *stream) error {
	if len(s.early) == 0 {
		return nil
	}
	r := takeRoom()
	defer rooms.Put(r)
	have, tail, err := r.endOf(s.path)
	if err != nil {
		clear(s.early)
		return err
	}
	text := s.following(have, tail)
	if len(text) == 0 {
		return nil
	}
	if err := appendTo(s.path, text); err != nil {
		return err
	}
	s.failed, c.unsynced[s.path] = time.Time{}, true
	if have.Size > 0 {
		return nil
	}
	dir := filepath.Dir(s.path)
	c.unsynced[dir], c.unsynced[filepath.Dir(dir)], c.unsynced[c.settings.Dir] = true, true, true
	return record.Prune(dir, c.settings.Days(), now, s.day)
}
