package rig

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
)

// Late is how long past its deadline a relay's step must be to be counted as a sign of overload.
const Late = 100 * time.Millisecond

// modelRelay is a relay node with the model of its protection, as one machine.
//
// A real relay waits for no core: it goes on protecting, and its watchdog ends its lease on time.
// So the model goes through whatever fell due while its process waited, as of its time, and so does
// the node once its lease is over. The node's own code thus decides each fallback. Messages are
// taken in only when the process really runs, and only a pause freezes anything.
type modelRelay struct {
	*equipment.Relay
	member  *member
	machine *relay.Relay
	// looked is the true time up to which the model has run, and selected when it last changed group.
	looked, selected time.Duration
	// horizon is as far as the model may run before the node's present call returns.
	horizon time.Duration
	// deadline is the true time at which the node last asked to be stepped.
	deadline time.Duration
	// notBefore keeps the watchdog from covering for a node that did not ask to be stepped in time.
	notBefore time.Duration
}

func (m *member) startRelay() error {
	var spec equipment.RelaySpec
	if err := files.ReadJSON(modelFile(m.id), &spec); err != nil {
		return err
	}
	r := &modelRelay{member: m, looked: host.Now(), deadline: node.Never}
	r.Relay = equipment.NewRelay(r.looked, spec, m.process)
	m.Setup.Keys = timedKeys{m.Setup.Keys, r}
	r.machine = relay.New(m.Local(r.looked), m.Setup, *m.Config.Relay, r)
	m.feed, m.stamp, m.catchUp = r.Feed, r.stamp, r.catchUp
	return m.Start(r)
}

// timedKeys runs the model on after each signature, so that their time counts in the history.
type timedKeys struct {
	node.Keys
	relay *modelRelay
}

func (k timedKeys) Verify(agent node.ID, message []byte, signature node.Signature) bool {
	defer k.relay.advance()
	return k.Keys.Verify(agent, message, signature)
}

// catchUp brings the model and the node's lease up to now, between two calls of the node.
func (r *modelRelay) catchUp() {
	now, tally := host.Now(), r.member.tally
	r.member.process.readFeeds(now)
	if resumed := time.Duration(tally.Resumed.Load()); r.looked < resumed && resumed <= now {
		r.watch(min(resumed, time.Duration(tally.Paused.Load())))
		// A prompt process thaws as of now, since the last of its feeds may still be on their way.
		if now-resumed <= Late {
			resumed = now
		}
		r.looked = resumed
		r.Advance(resumed)
	}
	if now-max(r.looked, r.deadline) > Late {
		tally.Late.Add(1)
	}
	r.watch(now)
	r.horizon = r.expiry()
}

// expiry is when the lease ends, or Never on the default, which needs none.
func (r *modelRelay) expiry() time.Duration {
	if r.Relay.State(0).Group == r.member.Config.Relay.Default {
		return node.Never
	}
	return r.member.Host(r.machine.Deadline())
}

// watch is the watchdog. It runs the model up to a time, and from the lease's end until the relay
// is on its default it steps the node at each time that the node asks for.
func (r *modelRelay) watch(until time.Duration) {
	for at := max(r.looked, r.expiry(), r.notBefore); at < until; at = max(at+1, r.step(), r.expiry()) {
		r.runTo(at)
		r.horizon = at
	}
	r.runTo(until)
}

// runTo takes the model through all that is due by a true time.
func (r *modelRelay) runTo(now time.Duration) {
	if now >= r.looked {
		for r.Due() < now {
			r.Advance(r.Due())
		}
		r.looked = now
		r.Advance(now)
	}
}

// advance runs the model on within a call of the node, but not across a pause.
func (r *modelRelay) advance() {
	if now := host.Now(); r.looked < r.horizon && time.Duration(r.member.tally.Resumed.Load()) <= r.looked {
		r.member.process.readFeeds(now)
		r.runTo(min(now, r.horizon))
	}
}

// State runs the model up to this instant, as a real relay runs by itself.
func (r *modelRelay) State(now node.Time) relay.State {
	r.advance()
	return r.Relay.State(now)
}

func (r *modelRelay) Select(now node.Time, group plan.Group) {
	// The new group's lease is known only once the call has returned.
	r.selected, r.horizon = r.looked, r.looked
	r.Relay.Select(now, group)
}

// stamp keeps the node's records in order with the model's, however long the process waits for a
// core between acting and telling.
func (r *modelRelay) stamp(event node.Event) time.Duration {
	if _, switched := event.(node.Switched); switched {
		return r.selected
	}
	return r.looked
}

func (r *modelRelay) Receive(_ node.Time, datagram []byte) {
	r.catchUp()
	r.machine.Receive(r.member.Local(r.looked), datagram)
	r.notBefore = 0 // a step is due
}

func (r *modelRelay) Step(node.Time) node.Time {
	r.catchUp()
	return r.member.Local(r.step())
}

// step steps the node as of the model's time, and returns the true time at which either is next due.
func (r *modelRelay) step() time.Duration {
	r.deadline = r.member.Host(r.machine.Step(r.member.Local(r.looked)))
	if r.notBefore = 0; r.looked < r.expiry() && r.expiry() != node.Never {
		r.notBefore = r.deadline
	}
	return min(r.deadline, r.Due())
}
