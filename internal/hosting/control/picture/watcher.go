// Package picture keeps what has been heard of every zone, works out what follows from that, and logs the differences as events.
// A Watcher asks the zones. Its lock must be held to read a Zone, and only this package changes one.
package picture

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/lookup"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Loop is the one on which the operator's node runs.
type Loop interface {
	Now() node.Time
	Post(input func(now node.Time))
	// PostInBatch is for what thousands of zones may post at once. A step looks at every request, so those share one.
	PostInBatch(input func(now node.Time))
}

// Watcher keeps every zone's picture current. Its lock guards the zones and the operator's numbers, and all that is judged by them.
type Watcher struct {
	sync.Mutex
	Node     Loop
	Operator *operator.Operator
	Names    *lookup.Names
	// Zones are by their numbers. InService has those of the grid's feeders, in its order.
	Zones, InService []*Zone

	plan    *plan.Plan
	world   host.World
	events  *Log
	started time.Time
	stepped step
	// urgent are the zones that readers wait for. budget is how many more may be asked in this slot.
	urgent []*Zone
	budget int
	// surveyed is the number of the last reading that the polling carries.
	surveyed             uint64
	thisRound, lastRound tally
	// paging are the zones that have sent a page of their notes, and have more, with when to ask for that.
	paging map[*Zone]time.Time
}

// NewWatcher returns one that has heard nothing yet.
func NewWatcher(n Loop, world host.World, o *operator.Operator, names *lookup.Names, events *Log) *Watcher {
	w := &Watcher{Node: n, Operator: o, Names: names, plan: names.Plan, world: world, events: events, started: time.Now(), paging: map[*Zone]time.Time{}}
	for _, planned := range w.plan.Zones {
		w.Zones = append(w.Zones, NewZone(planned, events, time.Now()))
	}
	for _, z := range w.Zones {
		z.utility = w.Zones
	}
	for _, number := range names.InService {
		w.InService = append(w.InService, w.Zones[number])
	}
	return w
}

// Wall is the machine's time of day.
func (w *Watcher) Wall() time.Time { return w.world.Wall() }

// JustStarted reports whether an agent that has not been heard may still be well.
func (w *Watcher) JustStarted() bool { return time.Since(w.started) <= AbsentAfter }

// BeginSlot allows more hurried questions, and notices a step of the time of day. It needs the lock.
func (w *Watcher) BeginSlot(wall time.Time) {
	w.events.watchClock(wall, wall.Sub(w.started))
	w.budget = hurriedPerSlot
}

// Poll asks a zone whose slot has come: its leader, and the others in their turn, for a roll call or if something seems wrong. It needs the lock.
func (w *Watcher) Poll(now node.Time, wall time.Time, z *Zone, followersTurn, rollCall bool) {
	w.thisRound.add(z, wall)
	if z.owesAnswer() && wall.Sub(z.polled) < w.BackOff() && !rollCall {
		return
	}
	quiet, rest := wall.Sub(z.Heard), w.restOf(z, wall)
	excused, leaderIsLate := w.excuseFollowers(z, wall), quiet > rest+Slots*SlotTime*3/2
	everyone := (followersTurn && !excused) || rollCall || leaderIsLate || z.mayLoseAnAgent(wall)
	awaited := z.Read < w.surveyed
	switch {
	case w.isDue(z, wall) || awaited:
		z.polled = wall
		w.look(now, z, everyone, awaited)
	case everyone: // a reader has just asked its leader, or that may rest
		w.lookAtFollowers(now, z)
	}
}

// TurnPages asks for the pages of notes that are due, and returns when the next one is. It needs the lock.
func (w *Watcher) TurnPages(now node.Time) node.Time {
	next := node.Never
	for z, at := range w.paging {
		if rest := time.Until(at); rest > 0 {
			next = min(next, now+rest)
			continue
		}
		delete(w.paging, z)
		w.look(now, z, false, true)
	}
	return next
}

// Heard is what has come of a view.
type Heard struct {
	// Taken says that it is now its zone's, and NewBook that the zone's book has changed.
	Taken, NewBook bool
	// Forked says that it cannot follow from the last, so its log will use some epochs again.
	Forked bool
	// WentBack says that the log has lost deeds, so the zone is to be held. Unordered are the passes to remove with that.
	WentBack  bool
	Unordered []wire.Pass
}

// Hear takes in an agent's view. It needs the lock.
func (w *Watcher) Hear(from node.ID, delay time.Duration, view *wire.View) Heard {
	z := w.Zones[from.Zone()]
	had, book, forks := z.copied.Mark, z.Book, z.forks
	z.hear(time.Now(), delay, from.Index(), view, w.Operator.Next())
	heard := Heard{Taken: view == z.View, NewBook: !z.Book.Is(book), Forked: z.forks != forks}
	if z.copied.Mark != had && z.copied.Upto < view.Count {
		w.paging[z] = time.Now().Add(min(delay, Slots*SlotTime)) // which leaves half of a narrow link to the zone
	}
	if z.wentBack && heard.Taken {
		heard.WentBack, heard.Unordered = true, z.unordered
		z.wentBack, z.unordered = false, nil
	}
	return heard
}

// mayLoseAnAgent reports whether one has left two questions unanswered, and will soon count as silent.
// It is then asked in every round, so that a little loss does not make it so.
func (z *Zone) mayLoseAnAgent(now time.Time) bool {
	const twoQuestions = 2*FollowerRounds*Slots*SlotTime + Slots*SlotTime/2
	for i := range z.Agents {
		if quiet := z.Agents[i].silence(now); quiet > twoQuestions && quiet <= AbsentAfter {
			return true
		}
	}
	return false
}

// look asks a zone's leader, or all of its agents, for a view, and returns the question's number.
func (w *Watcher) look(now node.Time, z *Zone, everyone, hurry bool) uint64 {
	ask := new(wire.Ask)
	w.AsReading(z, ask, hurry)
	if z.View != nil {
		ask.Gist = z.View.Gist
	}
	for a, id := range z.IDs {
		if everyone || z.View == nil || z.Stale || a == z.View.Certificate.Leader {
			w.Operator.Send(now, id, ask)
		}
	}
	return ask.Read
}

// AsReading has a question answered with a view that a majority has confirmed, and the moves and notes that are new.
func (w *Watcher) AsReading(z *Zone, ask *wire.Ask, hurry bool) {
	ask.Origin = wire.OriginOf(w.Node.Now(), w.Wall()) // an order may be the first that a leader hears of this clock
	ask.Read, ask.Hurry, ask.Has = w.Operator.Next(), hurry, new(z.copied.Mark)
	if hurry {
		z.hurried = time.Now()
	}
	if z.View != nil {
		ask.Term, ask.Moved = z.View.Term, z.View.Moved
	}
}

// Next draws a number for a question or an order.
func (w *Watcher) Next() uint64 {
	w.Lock()
	defer w.Unlock()
	return w.Operator.Next()
}

// Note adds an event that the client cannot see for itself.
func (w *Watcher) Note(zone int, kind, text string) {
	w.Zones[zone].Notable(Event{At: time.Now(), Kind: kind, Text: text})
}

// Await runs a request until it is done, or the context ends, and reports which. Its Reply is never
// called after Await returns. build is called with the lock held.
func (w *Watcher) Await(ctx context.Context, build func(now node.Time) *operator.Request) (done bool) {
	if errors.Is(ctx.Err(), context.Canceled) {
		return false // its client has gone, and may have given another order since
	}
	var replying sync.Mutex
	var request *operator.Request
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	w.Node.PostInBatch(func(now node.Time) {
		w.Lock()
		request = build(now)
		w.Unlock()
		reply := request.Reply
		request.Reply = func(now node.Time, from node.ID, body codec.Value) bool {
			replying.Lock()
			defer replying.Unlock()
			if ctx.Err() == nil && reply(now, from, body) {
				done = true
				finish()
			}
			return ctx.Err() != nil
		}
		w.Operator.Start(request)
	})
	<-ctx.Done()
	replying.Lock() // waits for a reply that is under way
	defer replying.Unlock()
	w.Node.PostInBatch(func(node.Time) { request.Until = 0 })
	return done
}

// Ask repeats a message until a reply of type T satisfies done, or the context ends.
func Ask[T any](ctx context.Context, w *Watcher, message codec.Value, done func(*T) bool, to ...node.ID) {
	w.Await(ctx, func(node.Time) *operator.Request {
		return &operator.Request{To: to, Message: message, Until: node.Never, Reply: func(_ node.Time, _ node.ID, body codec.Value) bool {
			reply, ok := any(body).(*T)
			return ok && done(reply)
		}}
	})
}

// OrderedMode is what a zone's orders were last heard to come to, or else normal.
func (w *Watcher) OrderedMode(zone int) string {
	w.Lock()
	defer w.Unlock()
	return *cmp.Or(w.Zones[zone].OrderedMode(), new(plan.Normal))
}

// ZonesOf lists the zones whose currents a site moves.
func (w *Watcher) ZonesOf(site *plan.Site) (zones []*Zone) {
	for _, index := range site.Zones {
		zones = append(zones, w.Zones[index])
	}
	return zones
}

// EveryZone lists those in service, and then those of the feeders that have been removed.
func (w *Watcher) EveryZone() (zones []int) {
	for _, z := range w.InService {
		zones = append(zones, z.Plan.Index)
	}
	for _, z := range w.Zones {
		if z.Plan.Retired {
			zones = append(zones, z.Plan.Index)
		}
	}
	return zones
}

// FindEveryZone lists those of them that have a name.
func (w *Watcher) FindEveryZone(name string) ([]int, error) {
	if zones := slices.DeleteFunc(w.EveryZone(), func(z int) bool { return w.Zones[z].Plan.Name != name }); len(zones) > 0 {
		return zones, nil
	}
	zone, err := w.Names.FindZone(name)
	return []int{zone}, err
}

// Holds counts the holds in force, as last heard. One on a site counts once, though each of its zones has it.
func (w *Watcher) Holds() int {
	type key struct {
		zone int
		wire.Hold
		id string
	}
	w.Lock()
	defer w.Unlock()
	holds := map[key]bool{}
	for i, z := range w.InService {
		for _, note := range z.Book.Standing() {
			k := key{i, note.Hold, note.ID}
			if note.Subject == wire.OneSite {
				k.zone = 0
			}
			if note.Subject.IsOperators() {
				holds[k] = true
			}
		}
	}
	return len(holds)
}

// Absent lists the agents that have stopped answering, so that no search waits for them.
func (w *Watcher) Absent(z *Zone) (ids []node.ID) {
	w.Lock()
	defer w.Unlock()
	for i, a := range z.Agents {
		if !w.JustStarted() && a.HealthAt(time.Now()) == AgentSilent {
			ids = append(ids, z.IDs[i])
		}
	}
	return ids
}

// Question repeats one about the record until an agent answers it, or the context ends.
func (w *Watcher) Question(ctx context.Context, agent node.ID, question *wire.Question) (text []byte, answered bool) {
	Ask(ctx, w, question, func(answer *wire.Answer) bool {
		if answer.Number == question.Number {
			text, answered = slices.Clone(answer.Text), true
		}
		return answer.Number == question.Number
	}, agent)
	return text, answered
}

// Announce gives some feeders an event of now.
func (w *Watcher) Announce(feeders []string, e Event) {
	for i, name := range feeders {
		e.At, e.Zone, e.Echo = time.Now(), name, e.Site != "" && i > 0
		zone, _ := w.Names.FindZone(name) // callers name only feeders in service
		w.events.add(zone, new(e))
	}
}

// LastLeader is the zone's, for a caller that lacks the lock.
func (w *Watcher) LastLeader(z *Zone) node.ID {
	w.Lock()
	defer w.Unlock()
	return z.LastLeader()
}

// Hearing reports whether any zone's leader has answered lately.
func (w *Watcher) Hearing() bool {
	w.Lock()
	defer w.Unlock()
	return slices.ContainsFunc(w.InService, func(z *Zone) bool { return z.State(time.Now(), 0) == Live })
}
