package write

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Agents compare clocks every 2 s, and count those heard in the last 15 s. The time is sure only if most of the agents' clocks agree.
// If any that is heard does not, three or more must, be a majority, and include the API's if that is heard.
func TestTheTimeIsSureOnlyIfEnoughClocksAgree(t *testing.T) {
	const s, none = time.Second, time.Duration(1)
	peers := []node.ID{node.Agent(4, 1), node.Agent(4, 2), node.Operator(0)}
	for name, c := range map[string]struct {
		// wrong has this agent's error, the two others' and the API's.
		wrong [4]time.Duration
		want  record.Dating
	}{
		"all agree":           {[4]time.Duration{}, record.Dating{}},
		"one is a little off": {[4]time.Duration{0, s / 5}, record.Dating{Slack: s / 5}},
		"its own is outvoted": {[4]time.Duration{-60 * s}, record.Dating{Skewed: true}},
		"another is outvoted": {[4]time.Duration{0, 60 * s}, record.Dating{}},
		"two against two":     {[4]time.Duration{0, 60 * s, 60 * s}, record.Dating{Unsure: true, Skewed: true}},
		"two against one":     {[4]time.Duration{60 * s, 0, 0, none}, record.Dating{Unheard: true, Unsure: true, Skewed: true}},
		"the API differs":     {[4]time.Duration{0, 0, 0, 60 * s}, record.Dating{Unsure: true, Skewed: true}},
		"two are left":        {[4]time.Duration{0, 0, none, none}, record.Dating{Unheard: true}},
		"only an API agrees":  {[4]time.Duration{0, none, none, 0}, record.Dating{Unsure: true}},
		"it hears none":       {[4]time.Duration{0, none, none, none}, record.Dating{Unheard: true, Unsure: true}},
	} {
		var clocks record.Clocks
		for i, peer := range peers {
			if wrong := c.wrong[i+1]; wrong != none {
				clocks.Hear(node.Clocked{By: peer, Wall: noon.Add(wrong), SentAfter: s, Arrived: s})
			}
		}
		c.want.At, c.want.Steady = noon, s
		require.Equal(t, c.want, clocks.Date(s, noon.Add(c.wrong[0]), 3), name)
	}
}

// stay has the relay come onto a group, and stay there for 20 s by the clock.
func (l *leader) stay(steady, at time.Duration, group plan.Group) {
	l.Date(record.Dating{At: noon.Add(at), Steady: steady})
	l.Observe(noon.Add(at), node.Stayed{Relay: 1, Group: group, Left: node.Never})
	l.Date(record.Dating{At: noon.Add(at + 20*time.Second), Steady: steady + 20*time.Second})
	l.flush(at+20*time.Second, 0, 0)
}

// After all clocks are set back by up to an hour, a leader vouches for no time twice. Two leaders that vouch for different
// groups give `doubt`.
func TestClocksThatAreAllSetBackChangeNoAnswerWithoutDoubt(t *testing.T) {
	const s = time.Second
	first, second := elect(t, 1, 0), elect(t, 2, 0)
	first.stay(0, 0, 2)
	first.stay(21*s, -5*s, 3)
	group, _, doubt := ask(t, 10*s, first)
	require.Equal(t, []any{plan.Group(2), ""}, []any{group, doubt}, "a leader does not vouch for a time twice")
	second.stay(0, 0, 4)
	_, _, doubt = ask(t, 10*s, first, second)
	require.Contains(t, doubt, "a clock was wrong")
}

// A relay may report a move under an epoch that was left out, after a later one has been written.
func TestAnEpochThatIsWrittenLateHidesNoHold(t *testing.T) {
	l := elect(t, 1, 0)
	l.certify(0, 10, 2)
	l.certify(1, 11, 2)
	l.Observe(noon.Add(2), node.Certified{Certificate: node.Certificate{Epoch: 12, Term: 1, Groups: []plan.Group{1, 2}}, ZoneHeld: true})
	l.flush(time.Second)
	l.Observe(noon.Add(time.Second), node.Stayed{Relay: 1, Group: 2, Epoch: 11, Left: node.Never})
	for at := time.Second; at < 2*time.Hour; at += record.MarkEvery {
		l.flush(at, 0, 0)
	}
	stay, err := query.Query([]string{l.settings.Dir}, relay, noon.Add(time.Hour))
	require.NoError(t, err)
	require.True(t, stay.Held && !stay.HeldUnknown)
}

func TestSearchesThatComeTogetherDecodeNoLineTwice(t *testing.T) {
	l := elect(t, 1, 0)
	for i := range 500 {
		at := time.Duration(i) * 20 * time.Millisecond
		l.certify(at, uint64(10+i), plan.Group(2+i%2))
		l.Observe(noon.Add(at), node.Stayed{Relay: 1, Group: plan.Group(2 + i%2), Left: node.Never})
		l.flush(at, 0, 0)
	}
	allocations := func(s *query.Searcher) float64 {
		return testing.AllocsPerRun(2, func() {
			_, err := s.Query([]string{l.settings.Dir}, relay, noon.Add(5*time.Second))
			require.NoError(t, err)
		})
	}
	// Decoding is nineteen twentieths of a search's allocations. The race detector adds some to the rest.
	require.Less(t, allocations(new(query.Searcher)), allocations(nil)/15)
}

// A hold or a mode is unknown around its change, for as long as the API's clock may differ. That is about a round trip, or 0.5
// s if that clock is not heard. A group has a doubt for as long.
func TestAHoldIsUnknownWithinWhatTheAPIsClockMayDiffer(t *testing.T) {
	const trip = 80 * time.Millisecond
	l := elect(t, 1, 0)
	for i, held := range []bool{false, true} {
		var clocks record.Clocks
		at := time.Duration(i) * 10 * time.Second
		clocks.Hear(node.Clocked{By: node.Agent(4, 1), Wall: noon.Add(at), SentAfter: at, Arrived: at})
		clocks.Hear(node.Clocked{By: node.Operator(0), Wall: noon.Add(at), SentAfter: at - trip, Arrived: at})
		l.Date(clocks.Date(at, noon.Add(at), 3))
		l.Observe(noon.Add(at), node.Certified{Certificate: node.Certificate{Epoch: uint64(1 + i), Term: 1, Groups: []plan.Group{1, 1}}, ZoneHeld: held})
	}
	l.confirm(11*time.Second, 11*time.Second, 1, 1)
	l.flush(20 * time.Second)
	for after, unknown := range map[time.Duration]bool{trip / 2: true, 2 * trip: false} {
		stay, err := query.Query([]string{l.settings.Dir}, relay, noon.Add(10*time.Second+after))
		require.NoError(t, err)
		require.Equal(t, unknown, stay.HeldUnknown, "%v after the hold", after)
	}
}

func TestAnAPIsClockThatIsNotHeardMayDifferByAllThatAgreeingClocksDo(t *testing.T) {
	l := elect(t, 1, 0)
	for i, held := range []bool{false, true} {
		var clocks record.Clocks
		at := time.Duration(i) * 10 * time.Second
		clocks.Hear(node.Clocked{By: node.Agent(4, 1), Wall: noon.Add(at), SentAfter: at, Arrived: at})
		l.Date(clocks.Date(at, noon.Add(at), 3))
		l.Observe(noon.Add(at), node.Certified{Certificate: node.Certificate{Epoch: uint64(1 + i), Term: 1, Groups: []plan.Group{1, 1}}, ZoneHeld: held})
	}
	l.confirm(11*time.Second, 11*time.Second, 1, 1)
	l.flush(20 * time.Second)
	for after, unknown := range map[time.Duration]bool{record.Tolerance / 2: true, 2 * record.Tolerance: false} {
		stay, err := query.Query([]string{l.settings.Dir}, relay, noon.Add(10*time.Second+after))
		require.NoError(t, err)
		require.Equal(t, unknown, stay.HeldUnknown, "%v after the hold", after)
	}
}

// Days that lie ahead do not count towards those that are kept, and a leader removes none while clocks disagree.
func TestDaysThatOneClockMakesUpPushNoTrueDayOut(t *testing.T) {
	l, other := elect(t, 1, 0), elect(t, 1, 0)
	copier := copierOf(other, following)
	for i, days := range []time.Duration{0, 1, 400, 800, 1200, 1600, 2} {
		l.Date(record.Dating{At: noon.Add(days * day), Unsure: days > 2})
		l.certify(days*day, uint64(10+i), plan.Group(1+i))
		l.flush(days * day)
		copyRound(t, l, copier, min(days, 1)*day+time.Duration(i)*time.Minute, 1000)
	}
	for _, dir := range []string{l.settings.Dir, other.settings.CopiesOf(leading)} {
		require.FileExists(t, filepath.Join(dir, noon.Format(record.FileLayout)))
	}
}

func TestAnOldCopyOfADayAndTheNextDayVouchForNoHoldBetweenThem(t *testing.T) {
	const s, midnight = time.Second, 12 * time.Hour
	l, old := elect(t, 1, 0), elect(t, 0, 0)
	l.Led(0)
	l.certify(0, 10, 2)
	l.confirm(0, 0, 10, 2)
	l.flush(0)
	copyRound(t, l, copierOf(old, following), 0, 100)
	for i, at := range []time.Duration{midnight - 6*s, midnight - 3*s} {
		l.Observe(noon.Add(at), node.Certified{Certificate: node.Certificate{Epoch: uint64(11 + i), Term: 1, Groups: []plan.Group{1, 2}}, ZoneHeld: i == 0})
		l.flush(at)
	}
	l.flush(midnight + 3*s)
	require.NoError(t, os.Remove(filepath.Join(l.settings.Dir, noon.Format(record.FileLayout))))
	stay, err := query.Query([]string{l.settings.Dir, old.settings.Dir}, relay, noon.Add(midnight-5*s))
	require.NoError(t, err)
	require.True(t, stay.HeldUnknown)
}

func TestAGroupIsInDoubtWithinWhatTheAPIsClockMayDiffer(t *testing.T) {
	for _, margin := range []time.Duration{300 * time.Millisecond, 2 * record.SlowReading} {
		var clocks record.Clocks
		clocks.Hear(node.Clocked{By: node.Agent(4, 1), Wall: noon})
		clocks.Hear(node.Clocked{By: node.Operator(0), Wall: noon, SentAfter: -margin})
		l := elect(t, 1, 0)
		l.Date(clocks.Date(0, noon, 3))
		l.Observe(noon, node.Certified{Certificate: node.Certificate{Epoch: 1, Term: 1, Groups: []plan.Group{1, 1}}})
		l.Observe(noon.Add(10*time.Second), node.Stayed{Relay: relay.Index(), Group: 1, Epoch: 1, Since: 5 * time.Second, From: 5 * time.Second, Left: node.Never})
		l.flush(30*time.Second, 0, 0)
		for after, doubted := range map[time.Duration]bool{margin / 2: true, 2 * margin: false} {
			stay, err := query.Query([]string{l.settings.Dir}, relay, noon.Add(5*time.Second+after))
			require.NoError(t, err)
			require.Equal(t, doubted, stay.Doubt != "", "%v after the move", after)
		}
	}
}

// A reading of a clock is as wide as its round trip. A slow one still refutes a clock that lies outside it, and confirms one only that closely.
func TestASlowReadingRefutesAClockAndWidensTheDoubt(t *testing.T) {
	const trip, now = 2200 * time.Millisecond, time.Minute
	hear := func(wrong time.Duration) *record.Clocks {
		clocks := new(record.Clocks)
		clocks.Hear(node.Clocked{By: node.Operator(0), Wall: noon.Add(wrong), SentAfter: now, Arrived: now})
		for _, peer := range []node.ID{node.Agent(4, 1), node.Agent(4, 2)} {
			clocks.Hear(node.Clocked{By: peer, Wall: noon.Add(-trip / 2), SentAfter: now - trip, Arrived: now})
		}
		return clocks
	}
	require.True(t, hear(time.Minute).Date(now, noon.Add(time.Minute), 3).Unsure, "an agent and its machine's API are a minute ahead")
	near := hear(time.Second).Date(now, noon.Add(time.Second), 3)
	require.GreaterOrEqual(t, near.Margin(), near.At.Sub(noon), "a clock that cannot be refuted may be wrong all the same")

	require.WithinRange(t, hear(0).TimeOfDay(now, noon, 3).Sure, noon.Add(-trip), noon, "orders end on slow links")
	require.WithinRange(t, hear(-time.Hour).TimeOfDay(now, noon.Add(-time.Hour), 3).Latest, noon.Add(-trip), noon, "any clock starts a fast trip")
}
