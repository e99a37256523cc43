package protocol_test

import (
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// clerk is one boot of an operator, with its copy of the zone's book.
type clerk struct {
	*operator.Operator
	t    *testing.T
	w    *world
	id   node.ID
	copy ledger.Copy
}

func (w *world) clerk(t *testing.T, number int) *clerk {
	return &clerk{Operator: w.desk(number), t: t, w: w, id: node.Operator(number)}
}

func (c *clerk) play(r *operator.Request, done func() bool) {
	c.Start(r)
	c.w.members[c.id].due = 0
	for end := c.w.now + 5*time.Second; !done(); c.w.run(tick) {
		require.Less(c.t, c.w.now, end)
	}
}

func (c *clerk) give(order wire.Ask) (view *wire.View) {
	c.play(c.Order(c.w.agents(), order, func(v *wire.View) { view = v }), func() bool { return view != nil })
	return view
}

func (c *clerk) place(id, by, reason string) wire.Outcome {
	return c.give(wire.Ask{Place: []wire.Hold{zoneHold}, ID: id, Author: wire.Author{By: by, Reason: reason}}).Outcome
}

func (c *clerk) release(id, by string, anyones bool) wire.Outcome {
	return c.give(wire.Ask{Release: []wire.Hold{zoneHold}, ID: id, Anyones: anyones, Author: wire.Author{By: by, Reason: "done"}}).Outcome
}

// read brings its copy up to date.
func (c *clerk) read() ledger.Book {
	for whole := false; !whole; {
		ask, answered := &wire.Ask{Read: c.Next(), Hurry: true, Has: new(c.copy.Mark)}, false
		c.play(&operator.Request{To: c.w.agents(), Message: ask, Until: node.Never, Reply: func(_ node.Time, _ node.ID, body codec.Value) bool {
			if view := body.(*wire.View); view.Certificate != nil && view.Read == ask.Read {
				whole, answered = c.copy.Take(view), true
			}
			return answered
		}}, func() bool { return answered })
	}
	return c.copy.Book
}

func (c *clerk) standing() (holds []string) {
	for _, n := range c.read().Standing() {
		holds = append(holds, n.By+": "+n.Reason)
	}
	return holds
}

func TestEachHoldIsItsOwn(t *testing.T) {
	w := newWorld(3)
	c := w.clerk(t, 0)
	require.Equal(t, wire.Taken, c.place("a", "Ada", "crew 1"))
	require.Equal(t, wire.Taken, c.place("b", "Ada", "crew 2"))
	before := c.read()
	require.Equal(t,
		[]wire.Outcome{wire.Needless, wire.Another, wire.Ambiguous, wire.Another, wire.Needless, wire.Needless},
		[]wire.Outcome{
			c.place("a", "Ada", "crew 1"), c.place("a", "Bo", "crew 1"),
			c.release("", "Ada", false), c.release("a", "Bo", false), c.release("", "Bo", false), c.release("c", "Ada", false),
		})
	require.Equal(t, before, c.read(), "none of those changes anything")

	require.Equal(t, wire.Taken, c.release("a", "Bo", true))
	w.members[w.leader].machine = nil
	require.Equal(t, wire.Spent, c.place("a", "Ada", "crew 1"), "a late repeat does not place it again")
	lifted := w.clerk(t, 2).read()[1]
	require.Equal(t, []any{"a", "Ada", wire.Author{By: "Bo", Reason: "done"}}, []any{lifted.ID, lifted.By, lifted.Lifter})
	require.Equal(t, []string{"Ada: crew 2"}, c.standing())
	require.Equal(t, []plan.Group{3, 3, 3}, w.groups())
	require.Equal(t, wire.Taken, c.release("", "Ada", false))
	w.run(time.Second)
	require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
}

func TestARepeatNeverActsTwiceWhateverAnotherOperatorHasDone(t *testing.T) {
	w := newWorld(3)
	first, second := w.clerk(t, 0), w.clerk(t, 2)
	release := wire.Ask{Release: []wire.Hold{zoneHold}}
	release.Number = first.give(release).Ordered
	second.place("", "", "")
	for range 2 { // under this leader, and under the next
		first.read()
		first.Send(w.now, w.leader, &release) // as if its view had been lost
		w.run(time.Second)
		require.Equal(t, []plan.Group{3, 3, 3}, w.groups())
		w.members[w.leader].start()
		w.run(2 * time.Second)
	}
}

func TestTwoOperatorsWhoseOrdersShareAnEpochAreBothAnswered(t *testing.T) {
	w := newWorld(3)
	clerks, outcomes := []*clerk{w.clerk(t, 0), w.clerk(t, 2)}, []wire.Outcome{}
	for _, c := range clerks {
		c.read()
	}
	for _, c := range clerks {
		c.Start(c.Order(w.agents(), wire.Ask{Place: []wire.Hold{zoneHold}, ID: "x", Author: wire.Author{By: c.id.String()}}, func(v *wire.View) {
			outcomes = append(outcomes, v.Outcome)
		}))
		w.members[c.id].due = 0
	}
	w.run(time.Second)
	require.ElementsMatch(t, []wire.Outcome{wire.Taken, wire.Another}, outcomes)
}

// fill places as many holds as a zone takes, with the longest words that the API lets through.
func (c *clerk) fill() { c.fillWith(zoneHold) }

func (c *clerk) fillWith(hold wire.Hold) {
	who := wire.Author{By: strings.Repeat("𠮷", 60), Reason: strings.Repeat("𠮷", 200)}
	for i := range ledger.MostHolds {
		require.Equal(c.t, wire.Taken, c.give(wire.Ask{Place: []wire.Hold{hold}, ID: fmt.Sprint(i), Author: who}).Outcome, i)
	}
}

func TestAZoneTakesExactlyItsHundredHolds(t *testing.T) {
	w := newWorld(3)
	c := w.clerk(t, 0)
	c.give(wire.Ask{Mode: new(0)})
	c.fill()
	require.Equal(t,
		[]wire.Outcome{wire.NoRoom, wire.Taken, wire.NoRoom},
		[]wire.Outcome{c.place("", "Ada", ""), c.place("", "", "a crew"), c.place("", "", "another")})

	// Such a state still reaches an agent that has lost its own.
	for _, id := range w.agents() {
		w.wipe(id)
		w.run(2 * time.Second)
	}
	require.Len(t, w.clerk(t, 2).standing(), ledger.MostHolds+1)
}

func TestHoldsThatStandAreNotSentAgain(t *testing.T) {
	cost := func(prepare func(*clerk)) (bytes int) {
		w := newWorld(3)
		c := w.clerk(t, 0)
		c.place("", "", "")
		prepare(c)
		c.read()
		w.run(time.Second)
		w.tape = nil
		for range 5 {
			c.give(wire.Ask{Mode: new(0)})
			c.read()
		}
		for _, d := range w.tape {
			if d.from.Role() == node.RoleAgent && d.to.Role() != node.RoleRelay && d.to.Role() != node.RoleSite {
				require.Less(t, len(d.bytes), node.MaxDatagram/2, "no message needs a second datagram")
				bytes += len(d.bytes)
			}
		}
		return bytes
	}
	require.InEpsilon(t, cost(func(*clerk) {}), cost(func(c *clerk) { c.release("", "", false); c.fill() }), 0.1)
}

func TestAReaderThatMissedAReleaseStillDropsItsHold(t *testing.T) {
	w := newWorld(3)
	c, reader := w.clerk(t, 0), w.clerk(t, 2)
	c.place("a", "Ada", "early")
	c.place("b", "Bo", "stays")
	c.give(wire.Ask{Mode: new(0), Author: wire.Author{By: "Di"}})
	require.Len(t, reader.standing(), 2)
	c.release("a", "Ada", false)
	for range 2 * ledger.KeptPast {
		c.place("", "Cy", "")
		c.release("", "Cy", false)
	}
	require.Equal(t, []string{"Bo: stays"}, reader.standing())
	book := w.clerk(t, 3).read()
	mode, _ := book.LastMode()
	require.Equal(t, []any{ledger.KeptPast + 2, "Di"}, []any{len(book), mode.By})
}

// The file has the three disks of a zone, as that release wrote them after five orders and the release of Cy's hold.
//
// **An entry of a zone's log** has the version of the state that holds it.
func TestHoldsThat253d071StoredCarryOver(t *testing.T) {
	text, err := os.ReadFile("testdata/holds-253d071.hex")
	require.NoError(t, err)
	w := newWorld(3)
	for i, line := range strings.Fields(string(text)) {
		m := w.members[node.Agent(0, i)]
		m.stored, err = hex.DecodeString(line)
		require.NoError(t, err)
		m.start()
	}
	c := w.clerk(t, 0)
	require.Equal(t, []string{"Ada: pole 12", "Bo: опора 3", ": "}, c.standing())
	mode, _ := c.read().LastMode()
	require.Equal(t, wire.Author{By: "Di", Reason: "calm", At: 1800000002}, mode.Author)
	ada := c.read().Standing()[0]
	require.Equal(t, wire.Needless, c.place(ada.ID, "Ada", "pole 12"))
	require.Equal(t, wire.Taken, c.place("", "Ada", "pole 12"), "the same words make another hold")
	require.Equal(t, wire.Taken, c.release(ada.ID, "Ada", false))
	require.Equal(t, wire.Taken, c.release("", "Ada", false))
	for _, id := range w.agents() {
		w.members[id].start()
	}
	bo := w.clerk(t, 2).read().Standing()[0]
	require.Equal(t, []plan.Group{3, 3, 3}, w.groups())
	require.Equal(t, wire.Taken, c.release(bo.ID, "Bo", false))
	require.Equal(t, []wire.Hold{tailHold}, c.give(wire.Ask{}).Holds)
}

func TestAViewSaysWhileAnothersOrderIsBeingSaved(t *testing.T) {
	w := newWorld(3)
	w.members[w.aliases["follower1"]].sync, w.members[w.aliases["follower2"]].sync = 300*tick, 300*tick
	c, reader := w.clerk(t, 0), w.clerk(t, 2)
	c.Start(c.Order(w.agents(), wire.Ask{Passes: []wire.Pass{{Digest: 7}}}, func(*wire.View) {}))
	for _, wait := range []time.Duration{50 * tick, time.Second} {
		w.run(wait)
		var view *wire.View
		reader.play(&operator.Request{To: []node.ID{w.leader}, Message: new(wire.Ask), Until: node.Never, Reply: func(_ node.Time, _ node.ID, body codec.Value) bool {
			view = body.(*wire.View)
			return true
		}}, func() bool { return view != nil })
		require.Equal(t, wait < time.Second, view.Ordering)
		require.Equal(t, view.Ordering, view.Relays[0].Pass != 7)
	}
}

func TestAnOrderGoesToEveryAgentFromTheStart(t *testing.T) {
	w := newWorld(3)
	c := w.clerk(t, 0)
	c.read()
	w.tape = nil
	c.Start(c.Order(w.agents(), wire.Ask{Mode: new(0)}, func(*wire.View) {}))
	c.Step(w.now)
	var asked []node.ID
	for _, d := range w.tape {
		asked = append(asked, d.to)
	}
	require.ElementsMatch(t, w.agents(), asked)
}
