package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// backUp copies the agents' disks, and returns how to start some of them on those copies.
func (w *world) backUp() (restore func(ids ...node.ID)) {
	copies := map[node.ID][]byte{}
	for _, id := range w.agents() {
		copies[id] = w.members[id].stored
	}
	return func(ids ...node.ID) {
		for _, id := range ids {
			w.members[id].stored = copies[id]
			w.members[id].start()
		}
	}
}

func (w *world) field() []node.ID {
	return []node.ID{node.Site(0), node.Relay(0, 0), node.Relay(0, 1), node.Relay(0, 2)}
}

// waitsAndResumesHeld requires that nothing is certified until the zone is begun, and then only above an epoch.
func (w *world) waitsAndResumesHeld(t *testing.T, used node.Certificate) {
	last := w.latest
	w.run(8 * time.Second)
	require.Equal(t, last, w.latest, "nothing is certified")
	require.Equal(t, []plan.Group{3, 3, 3}, w.groups())

	begun, err := w.beginAt(epoch0)
	require.NoError(t, err)
	require.True(t, begun.Now)
	require.Contains(t, begun.View.Holds, zoneHold)
	require.Greater(t, min(begun.View.Term, begun.View.Certificate.Epoch), max(used.Term, used.Epoch))
	for _, id := range w.agents() {
		w.members[id].start()
	}
	require.Contains(t, w.give(t, wire.Ask{}).Holds, zoneHold, "the new log outlives a restart")
}

func TestAZoneWhoseDisksAreAllPutBackWaitsIfOneWitnessRemembers(t *testing.T) {
	for _, agents := range []int{3, 5} {
		for _, witness := range []node.ID{node.Relay(0, 1), node.Site(0), node.Operator(0)} {
			t.Run(fmt.Sprint(agents, witness), func(t *testing.T) {
				w := newWorld(agents)
				restore := w.backUp()
				w.setOutput(300) // so that the site learns an epoch
				w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
				restore(w.agents()...)
				for _, id := range w.field() {
					if id != witness {
						w.members[id].memory = nil
						w.members[id].start()
					}
				}
				for _, id := range w.agents() {
					if witness.Role() == node.RoleOperator {
						w.members[id].machine.(*agent.Agent).AddWitness(witness)
					}
				}
				w.waitsAndResumesHeld(t, w.latest)
			})
		}
	}
}

// restartField leaves only one node its memory.
func (w *world) restartField(witness node.ID) {
	for _, id := range w.field() {
		if id != witness {
			w.members[id].memory = nil
		}
		w.members[id].start()
	}
}

func TestOldDisksAreSeenAfterABlackout(t *testing.T) {
	for _, witness := range []node.ID{node.Relay(0, 1), node.Site(0)} {
		w := newWorld(3)
		restore := w.backUp()
		w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
		w.setOutput(300)
		w.run(time.Minute)
		restore(w.agents()...)
		w.restartField(witness)
		w.waitsAndResumesHeld(t, w.latest)
	}
}

func TestTwoOldDisksDoNotRecoverFromAThirdThatMissedAHold(t *testing.T) {
	for _, wiped := range []int{0, 1, 2} {
		t.Run(fmt.Sprint(wiped, " of them empty"), func(t *testing.T) {
			w := newWorld(3)
			restore, third := w.backUp(), w.members[w.aliases["follower2"]]
			pair := []node.ID{w.aliases["leader"], w.aliases["follower1"]}
			third.cut = true
			w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
			w.wipe(pair[:wiped]...)
			restore(pair[wiped:]...)
			third.cut = false
			w.waitsAndResumesHeld(t, w.latest)
		})
	}
}

func TestAZoneThatReachesNoWitnessWaitsForOne(t *testing.T) {
	for _, restored := range []bool{false, true} {
		w := newWorld(3)
		restore := w.backUp()
		w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
		if !restored {
			restore = w.backUp()
		}
		used := w.latest
		restore(w.agents()...)
		for _, id := range w.field() {
			w.members[id].cut = true
		}
		w.run(5 * time.Second)
		require.Equal(t, used, w.latest, "nothing is certified")
		w.members[node.Relay(0, 1)].cut = false
		w.run(3 * time.Second)
		if !restored {
			require.Equal(t, []wire.Hold{tailHold}, w.give(t, wire.Ask{}).Holds)
			continue
		}
		for _, id := range w.field() {
			w.members[id].cut = false
		}
		require.Equal(t, used, w.latest, "nothing is certified")
		w.waitsAndResumesHeld(t, used)
	}
}

func TestAWitnessThatAnswersLateStillStopsTheZone(t *testing.T) {
	w := newWorld(3)
	restore := w.backUp()
	for range 6 {
		w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
	}
	used := w.latest
	restore(w.agents()...)
	for _, id := range w.field() {
		w.members[id].cut = true
	}
	forgetful := w.members[node.Site(0)]
	forgetful.cut = false
	forgetful.start()
	w.run(3 * time.Second)
	require.Greater(t, w.latest.Term, used.Term, "silent witnesses do not stop a zone")
	for _, id := range w.field() {
		w.members[id].cut = false
	}
	w.run(2 * time.Second)
	w.waitsAndResumesHeld(t, used)
}

func TestDistrustedDisksCountAsLostButKeepTheirHolds(t *testing.T) {
	for distrusted := 1; distrusted <= 3; distrusted++ {
		w := newWorld(3)
		w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
		for i, id := range w.agents() {
			if w.members[id].start(); i < distrusted {
				w.members[id].machine.(*agent.Agent).Distrust()
			}
		}
		if distrusted > 1 {
			w.waitsAndResumesHeld(t, w.latest)
		}
		holds := w.give(t, wire.Ask{}).Holds
		require.Contains(t, holds, tailHold)
		require.Len(t, holds, min(distrusted, 2))
	}
}

func TestAZoneRestartsOnItsOwnDisksThoughARelayIsSilent(t *testing.T) {
	w := newWorld(3)
	w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
	w.members[node.Relay(0, 0)].cut = true
	for _, id := range w.agents() {
		w.members[id].start()
	}
	w.run(time.Second)
	require.Equal(t, []wire.Hold{tailHold}, w.give(t, wire.Ask{}).Holds)
}
