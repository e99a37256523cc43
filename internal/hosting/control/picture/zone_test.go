package picture

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestAViewThatComesLateDoesNotMakeItsSwitchLate(t *testing.T) {
	const s = time.Second
	zero, log := time.Now(), NewLog(1)
	z := NewZone(&plan.Zone{Agents: 3, Relays: []plan.Relay{{Ladder: make([]protection.Settings, 3)}}}, log, zero)
	view := func(sent, moved node.Time, group plan.Group) *wire.View {
		return &wire.View{
			Term: 1, Read: 1, Now: sent, Certificate: &node.Certificate{Groups: []plan.Group{group}},
			Relays: []wire.RelayView{{Group: group}}, Moved: uint64(4 - group), Moves: []wire.Move{{Stay: uint64(4 - group), Group: group, Seen: moved}},
		}
	}
	z.hear(zero.Add(10*s), 0, 0, view(10*s, 1*s, 3), 2)
	z.hear(zero.Add(14*s), 3*s, 0, view(12*s, 11*s, 2), 3)
	page, _ := log.Read(Filter{})
	require.Len(t, page.Events, 1)
	require.WithinDuration(t, zero.Add(11*s), page.Events[0].At, s/10)
}

func TestASwitchWhileANodeWasDownIsDatedWithADoubt(t *testing.T) {
	zero, log := time.Now(), NewLog(1)
	z := NewZone(&plan.Zone{Agents: 3, Relays: []plan.Relay{{Ladder: make([]protection.Settings, 3)}}}, log, zero)
	for boot, group := range []plan.Group{1, 3} {
		now := time.Duration(boot) * time.Minute
		z.hear(zero.Add(now), 0, 0, &wire.View{
			Term: 1, Read: 1, Now: now, Certificate: &node.Certificate{Groups: []plan.Group{group}},
			Relays: []wire.RelayView{{Group: group}}, Moved: uint64(1 + boot), Moves: []wire.Move{{Boot: uint64(boot), Stay: 1, Group: group, Seen: now}},
		}, uint64(2+boot))
	}
	page, _ := log.Read(Filter{})
	switched := slices.DeleteFunc(page.Events, func(e *Event) bool { return e.Kind != "switched" })
	require.Len(t, switched, 1)
	require.Contains(t, switched[0].Doubt, "while its node was down")
}

func TestAHoldThatANewLogLacksWasLostAndNotReleased(t *testing.T) {
	now, log := time.Now(), NewLog(1)
	z := NewZone(&plan.Zone{Agents: 3}, log, now)
	z.hear(now, 0, 0, &wire.View{Term: 5, Read: 1, Began: 4, Certificate: new(node.Certificate), Holds: []wire.Hold{{}}, Count: 1, Print: ledger.Book{{Placed: 1}}.Print(),
		Notes: []wire.Note{{Placed: 1}}, Page: &wire.Page{Upto: 1, Standing: []uint64{1}}}, 2)
	z.hear(now, 0, 0, &wire.View{Term: 9, Read: 3, Began: 8, Certificate: new(node.Certificate)}, 4)
	var kinds []string
	page, _ := log.Read(Filter{})
	for _, e := range page.Events {
		kinds = append(kinds, e.Kind)
	}
	require.Equal(t, []string{"elected", "begun", "lost"}, kinds)
}

func TestAStallIsAnnouncedOnceThoughANewLeaderLosesSightOfIt(t *testing.T) {
	zero, log := time.Now(), NewLog(1)
	z := NewZone(&plan.Zone{Agents: 3, Relays: []plan.Relay{{Ladder: make([]protection.Settings, 1)}}, Modes: []plan.Mode{{Name: plan.FastTrip}}}, log, zero)
	for i, stuck := range []bool{true, true, false, true} {
		now := node.Time(i) * 2 * troubledFor / 3
		z.hear(zero.Add(now), 0, 0, &wire.View{
			Term: uint64(1 + i/2), Read: uint64(1 + 2*i), Now: now, Phased: 2*troubledFor + now, Certificate: &node.Certificate{Groups: []plan.Group{1}},
			Modes: node.Modes{Ordered: 1, In: 1, Phase: node.Entering}, Relays: []wire.RelayView{{Group: 1, Awaited: true, Unreadable: stuck}},
		}, uint64(2+2*i))
	}
	page, _ := log.Read(Filter{})
	require.Len(t, slices.DeleteFunc(page.Events, func(e *Event) bool { return e.Kind != "stalled" }), 1)
}

func TestALogThatWasPutBackAndHasCountedAsFarAgainIsSeen(t *testing.T) {
	now, log := time.Now(), NewLog(1)
	z := NewZone(&plan.Zone{Agents: 3}, log, now)
	for term, id := range []string{"Ada's", "Bob's", "Bob's"} {
		book := ledger.Book{{Placed: 1, ID: id}}
		view := &wire.View{Term: uint64(term), Read: 1, Began: 4, Certificate: new(node.Certificate), Holds: book.Holds(), Count: 1, Print: book.Print()}
		view.Notes, view.Page = book.Page(4, z.copied.Mark, 1000)
		z.hear(now, 0, 0, view, 2)
	}
	page, _ := log.Read(Filter{})
	lost := page.Events[len(page.Events)-1]
	require.Equal(t, []any{"lost", "Ada's", "Bob's", true}, []any{lost.Kind, lost.Hold, z.Book[0].ID, z.wentBack})
}

func TestOfAgentsThatCannotReachEachOtherTheWorstLinkedIsCutOff(t *testing.T) {
	now := time.Now()
	z := NewZone(&plan.Zone{Agents: 5}, NewLog(1), now)
	for from, deaf := range [][]int{{1, 2, 3}, {0}, {0}, {0}, nil} {
		z.hear(now, 0, from, &wire.View{Recovered: true, CutOff: deaf}, 1)
	}
	z.Age(now)
	for i := range z.Agents {
		require.Equal(t, i == 0, z.Agents[i].parted, i)
	}
}

func TestALogThatWasPutBackToBeforeAPassWasRemovedIsSeen(t *testing.T) {
	now := time.Now()
	z := NewZone(&plan.Zone{Agents: 3, Relays: []plan.Relay{{Name: "head", Ladder: make([]protection.Settings, 2)}}}, NewLog(1), now)
	for term, pass := range []uint64{7, 0, 7} {
		z.hear(now, 0, 0, &wire.View{Term: uint64(term), Read: 1, Certificate: &node.Certificate{Groups: []plan.Group{2}}, Relays: []wire.RelayView{{Pass: pass, HadPass: true}}}, 2)
	}
	require.True(t, z.wentBack)
}

func TestALogThatLacksAnOrderIsSeenAndOneThatHasThemAllIsNot(t *testing.T) {
	for name, c := range map[string]struct {
		later    wire.View
		pass     uint64
		wentBack bool
	}{
		"an election":                   {wire.View{Ordered: 5, Noted: 1}, 0, false},
		"a pass that was ordered":       {wire.View{Ordered: 6}, 7, false},
		"an order that is gone":         {wire.View{Ordered: 4, Noted: 1}, 0, true},
		"an order in the place of one":  {wire.View{Ordered: 6, Noted: 1}, 0, true},
		"an order that changed nothing": {wire.View{Ordered: 6, Noted: 1, Outcome: wire.Needless}, 0, false},
	} {
		now, book := time.Now(), ledger.Book{{Hold: wire.Hold{Subject: wire.ModeOrder}, Placed: 1}}
		z := NewZone(&plan.Zone{Agents: 3, Relays: []plan.Relay{{Ladder: make([]protection.Settings, 2)}}}, NewLog(1), now)
		z.NotePasses(&wire.Ask{Number: 6, Passes: []wire.Pass{{Digest: 7}}})
		for i, view := range []wire.View{{Ordered: 5, Noted: 1}, c.later, c.later} {
			view.Term, view.Read, view.Count, view.Certificate = uint64(min(i, 1)), 1, 1, &node.Certificate{Groups: []plan.Group{2}}
			view.Relays = []wire.RelayView{{HadPass: true, Pass: c.pass * view.Term}}
			view.Notes, view.Page = book.Page(0, z.copied.Mark, 1000)
			z.hear(now, 0, 0, &view, 2)
		}
		require.Equal(t, c.wentBack, z.wentBack, name)
	}
}

func TestAPassThatTheAPIsLastLifeOrderedShowsNoOldLog(t *testing.T) {
	for _, c := range []struct {
		before wire.View
		old    bool
	}{{wire.View{Ordering: true}, false}, {wire.View{}, true}, {wire.View{Ordering: true, Ordered: 1}, true}} {
		z := NewZone(&plan.Zone{Agents: 3}, NewLog(1), time.Now())
		c.before.Relays = []wire.RelayView{{HadPass: true}}
		z.checkLog(&c.before, &wire.View{Term: 1, Ordered: c.before.Ordered, Relays: []wire.RelayView{{Pass: 7}}})
		require.Equal(t, c.old, z.copied.Forked)
	}
}

// `missed` also says that relays moved before an API that started out of reach first heard their zone.
func TestSwitchesBeforeALateFirstViewAreSaidToBeMissed(t *testing.T) {
	for moved, want := range map[node.Time]bool{time.Second: false, 12 * time.Second: true} {
		zero, log := time.Now(), NewLog(1)
		z := NewZone(&plan.Zone{Agents: 3, Relays: []plan.Relay{{Ladder: make([]protection.Settings, 3)}}}, log, zero.Add(10*time.Second))
		z.Stale = true
		z.hear(zero.Add(14*time.Second), 0, 0, &wire.View{
			Term: 1, Read: 1, Now: 14 * time.Second, Certificate: &node.Certificate{Groups: []plan.Group{1}},
			Relays: []wire.RelayView{{Group: 1}}, Moved: 1, Moves: []wire.Move{{Stay: 2, Group: 1, Seen: moved}},
		}, 2)
		page, _ := log.Read(Filter{})
		require.Equal(t, want, slices.ContainsFunc(page.Events, func(e *Event) bool { return e.Kind == "missed" }))
	}
}

func TestAnotherLeadersHoldIsNotDatedByAnEarlierSwitch(t *testing.T) {
	zero, log := time.Now(), NewLog(1)
	z := NewZone(&plan.Zone{Agents: 3, Relays: []plan.Relay{{Ladder: make([]protection.Settings, 3)}}}, log, zero)
	view := func(term uint64, now, moved node.Time) *wire.View {
		group := plan.Group(term)
		return &wire.View{
			Term: term, Read: 2 * term, Now: now, Certificate: &node.Certificate{Epoch: term, Groups: []plan.Group{group}},
			Relays: []wire.RelayView{{Group: group}}, Moved: 1, Moves: []wire.Move{{Stay: term, Epoch: term, Group: group, Seen: moved}},
		}
	}
	z.hear(zero.Add(time.Second), 0, 0, view(1, time.Second, 0), 3)
	held := view(2, 2*time.Second, 1200*time.Millisecond)
	held.Count, held.Notes, held.Page = 1, []wire.Note{{Placed: 1}}, &wire.Page{Upto: 1, Standing: []uint64{1}}
	held.Print = ledger.Book(held.Notes).Print()
	z.hear(zero.Add(2*time.Second), 0, 0, held, 5)
	page, _ := log.Read(Filter{})
	events := slices.DeleteFunc(page.Events, func(e *Event) bool { return e.Kind != "held" })
	require.Len(t, events, 1)
	require.WithinDuration(t, zero.Add(2*time.Second), events[0].At, time.Millisecond)
}
