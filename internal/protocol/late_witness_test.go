package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func (w *world) doAll(t *testing.T, verb string, ids []node.ID) {
	for _, id := range ids {
		w.members[id].do(t, verb)
	}
}

// whileUnheard is what may befall a zone that has started again, before its field is heard.
var whileUnheard = map[string]func(*world, *testing.T){
	"the field restarts": func(w *world, t *testing.T) { w.doAll(t, "start", w.field()) },
	"the agents restart": func(w *world, t *testing.T) { w.doAll(t, "start", w.agents()) },
	"the agents restart in turn": func(w *world, _ *testing.T) {
		for _, id := range w.agents() {
			w.members[id].start()
			w.run(time.Second)
		}
	},
}

// hideField leaves in reach only one witness, which knows nothing.
func (w *world) hideField(t *testing.T) {
	w.doAll(t, "cut", w.field())
	w.members[node.Relay(0, 0)].memory = nil
	w.play(t, "start r0.0; heal r0.0")
}

// startUnheard starts every agent, and hides the field until something more has happened.
func (w *world) startUnheard(t *testing.T, meanwhile func(*world, *testing.T)) {
	w.hideField(t)
	w.doAll(t, "start", w.agents())
	w.run(3 * time.Second)
	w.depose(t)
	w.play(t, "order hold; run 1s")
	meanwhile(w, t)
	w.run(3 * time.Second)
	w.doAll(t, "heal", w.field())
	w.run(3 * time.Second)
}

func (w *world) depose(t *testing.T) {
	w.play(t, fmt.Sprintf("cut %v; run 1s; heal %[1]v; run 1s", w.leader))
}

// A witness that is heard late still shows that the disks were old, whatever has restarted meanwhile.
func TestALateWitnessIsJudgedByTheLog(t *testing.T) {
	for name, meanwhile := range whileUnheard {
		for _, agents := range []int{3, 5} {
			for lostTerms := range 3 {
				t.Run(fmt.Sprint(name, agents, lostTerms), func(t *testing.T) {
					w := newWorld(agents)
					restore := w.backUp()
					for range lostTerms {
						w.depose(t)
					}
					w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
					w.run(time.Minute)
					restore(w.agents()...)
					w.startUnheard(t, meanwhile)
					w.waitsAndResumesHeld(t, w.latest)
				})
			}
		}
	}
}

func TestALateWitnessStopsNoZoneThatHasLostNothing(t *testing.T) {
	for name, meanwhile := range whileUnheard {
		w := newWorld(3)
		w.depose(t)
		began := w.give(t, wire.Ask{Place: []wire.Hold{tailHold}}).Began
		w.startUnheard(t, meanwhile)
		w.depose(t)
		require.Equal(t, began, w.view(t).Began, name)
	}
}

func TestALateWitnessIsHeededByAnAgentThatKeptRunningAndMissedAHold(t *testing.T) {
	ledOnce := false
	for wait := range 8 {
		w := newWorld(3)
		restore := w.backUp()
		w.play(t, "cut follower1")
		w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
		w.run(time.Second + time.Duration(wait)*15*tick)
		w.hideField(t)
		restore(w.aliases["leader"], w.aliases["follower2"])
		w.play(t, "heal follower1; run 3s")
		ledOnce = ledOnce || w.leader == w.aliases["follower1"]
		w.doAll(t, "heal", w.field())
		w.run(3 * time.Second)
		w.waitsAndResumesHeld(t, w.latest)
	}
	require.True(t, ledOnce)
}

func TestALateWitnessThatMeetsItsLeaderFirstStillShowsALoss(t *testing.T) {
	w := newWorld(3)
	restore, witness := w.backUp(), node.Relay(0, 1)
	w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
	w.run(time.Second)
	w.hideField(t)
	restore(w.agents()...)
	w.play(t, "run 3s; heal r0.1")
	const leastWithACertificate = 128
	met := false
	w.runWithout(3*time.Second, func(d datagram) bool {
		met = met || d.from == witness && d.to == w.leader
		return d.to == witness && (d.from != w.leader || met && len(d.bytes) < leastWithACertificate)
	})
	require.Equal(t, w.latest.Term, w.storedTerm(witness))
	w.members[node.Relay(0, 2)].memory, w.members[node.Site(0)].memory = nil, nil
	w.play(t, "start r0.2 s0; heal r0.2 s0")
	w.run(3 * time.Second)
	w.waitsAndResumesHeld(t, w.latest)
}

// A relay learns of the order by a grant that goes ahead, by one in its turn, or by a notice.
func TestOldDisksAreSeenAfterABlackoutThatSoonFollowsAnOrder(t *testing.T) {
	for _, hold := range []wire.Hold{zoneHold, {Subject: wire.OneRelay}} {
		for _, witness := range []node.ID{node.Relay(0, 0), node.Relay(0, 2)} {
			w := newWorld(3)
			w.play(t, "output 300; run 1s; output 0; run 1s")
			restore := w.backUp()
			w.give(t, wire.Ask{Place: []wire.Hold{hold}})
			w.run(time.Second)
			restore(w.agents()...)
			w.restartField(witness)
			w.waitsAndResumesHeld(t, w.latest)
		}
	}
}

func TestAnEpochIsCalledKeptOnlyOnceARelaysDiskHasIt(t *testing.T) {
	w := newWorld(3)
	restore, witness := w.backUp(), node.Relay(0, 1)
	for _, id := range w.field() {
		w.members[id].diskFull = true
	}
	w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
	kept := false
	w.desk(0).Start(&operator.Request{To: w.agents(), Message: &wire.Keep{Epoch: w.latest.Epoch}, Until: node.Never, Reply: func(_ node.Time, _ node.ID, body codec.Value) bool {
		_, kept = body.(*wire.Keep)
		return kept
	}})
	w.run(time.Second)
	w.depose(t)
	require.False(t, kept)
	w.members[witness].diskFull = false
	w.run(time.Second)
	require.True(t, kept)
	restore(w.agents()...)
	w.restartField(witness)
	w.waitsAndResumesHeld(t, w.latest)
}
