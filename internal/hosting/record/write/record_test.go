package write

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const day = 24 * time.Hour

var (
	noon  = time.Date(2030, 5, 1, 12, 0, 0, 0, time.UTC)
	relay = node.Relay(4, 1)
)

// leader is an agent of zone 4 that records, with times that count from noon.
type leader struct {
	*Recorder
	term uint64
}

func elect(t *testing.T, term uint64, at time.Duration) *leader {
	l := &leader{NewRecorder(record.Settings{Dir: filepath.Join(t.TempDir(), record.Folder), Zone: 4, Plan: "ab", Days: func() int { return 2 }}), term}
	l.Observe(noon.Add(at), node.Elected{Term: term})
	return l
}

func (l *leader) certify(at time.Duration, epoch uint64, group plan.Group, pinned ...int) {
	c := node.Certificate{Epoch: epoch, Term: l.term, Groups: []plan.Group{1, group}, Signatures: []node.AgentSignature{{Agent: 2}}}
	l.Observe(noon.Add(at), node.Certified{Certificate: c, Pinned: pinned})
}

// confirm writes a word as the first release did.
func (l *leader) confirm(at, ago time.Duration, epoch uint64, group plan.Group) {
	l.Observe(noon.Add(at), node.Stayed{Relay: 1, Group: group, Epoch: epoch, Since: ago, Left: node.Never})
	for _, e := range []record.Entry{l.journal.relays[1], l.journal.pending[len(l.journal.pending)-1]} {
		e.Confirmed.From, e.Confirmed.Until = time.Time{}, time.Time{}
	}
}

func (l *leader) flush(at time.Duration, heard ...node.Time) {
	if l.Flush(noon.Add(at), heard); l.done != nil {
		l.finish(<-l.done)
	}
}

func ask(t *testing.T, at time.Duration, leaders ...*leader) (group plan.Group, epoch uint64, doubt string) {
	t.Helper()
	dirs := []string{filepath.Join(t.TempDir(), "never led")}
	for _, l := range leaders {
		dirs = append(dirs, l.settings.Dir)
	}
	stay, err := query.Query(dirs, relay, noon.Add(at))
	require.NoError(t, err)
	if stay.Certificate != nil {
		epoch = stay.Certificate.Epoch
	}
	return stay.Group, epoch, stay.Doubt
}

// A relay that was cut off reports its last two groups when it returns, so its fallback enters the record afterwards. In a
// history, that fills its gap as far back as the start of the UTC day before.
func TestQueryAcrossSilenceAndFailover(t *testing.T) {
	const s = time.Second
	first, second := elect(t, 1, 0), elect(t, 2, 100*s)
	first.certify(1*s, 10, 2)
	first.confirm(2*s, 0, 10, 2)
	first.certify(10*s, 11, 3)
	first.certify(11*s, 12, 3)
	first.confirm(12*s, 0, 12, 3)
	first.certify(13*s, 13, 3)
	first.certify(20*s, 14, 6, 1)
	first.confirm(40*s, 16*s, 13, 6)
	first.certify(41*s, 15, 2)
	first.confirm(42*s, 0, 15, 2)
	first.flush(60 * s)
	second.certify(101*s, 17, 6)
	second.confirm(102*s, 37*s, 15, 6)
	require.NoError(t, second.Close(noon.Add(200*s), nil))

	for _, want := range []struct {
		at    time.Duration
		group plan.Group
		epoch uint64
		doubt string
	}{
		{5 * s, 2, 10, ""},
		{11 * s, 2, 10, ""}, // assigned, and not yet moved
		{15 * s, 3, 12, ""}, // the epoch that it moved under, not the first to name the group
		{22 * s, 3, 12, "silent"},
		{30 * s, 6, 14, ""}, // known from its later report
		{50 * s, 2, 15, ""},
		{62 * s, 2, 15, "no leader"},
		{70 * s, 6, 14, ""},
		{150 * s, 6, 17, ""},
		{300 * s, 6, 17, "no leader"},
	} {
		group, epoch, doubt := ask(t, want.at, second, first)
		require.Equal(t, []any{want.group, want.epoch, want.doubt == ""}, []any{group, epoch, doubt == ""}, "at %v: %s", want.at, doubt)
		require.Contains(t, doubt, want.doubt)
	}
	_, err := query.Query([]string{first.settings.Dir}, relay, noon)
	require.ErrorIs(t, err, query.ErrUnknown)
	_, err = query.Query([]string{first.settings.Dir}, node.Relay(5, 1), noon)
	require.ErrorContains(t, err, "record of zone 4")
}

func TestAMoveWhoseReportWasLostIsInDoubt(t *testing.T) {
	const s = time.Second
	l := elect(t, 1, 0)
	l.certify(1*s, 10, 6)
	l.confirm(2*s, 0, 10, 6)
	l.certify(10*s, 11, 5) // it moves, and its gateway dies before the report gets through
	l.certify(12*s, 12, 6, 1)
	l.confirm(20*s, 1*s, 0, 6)
	l.certify(21*s, 13, 6)
	l.certify(30*s, 14, 4) // withdrawn before it could move
	l.certify(31*s, 15, 6)
	l.flush(60 * s)
	for at, want := range map[time.Duration]bool{9 * s: false, 11 * s: true, 25 * s: false, 32 * s: true, 40 * s: false} {
		group, _, doubt := ask(t, at, l)
		require.Equal(t, []any{plan.Group(6), want}, []any{group, doubt != ""}, "at %v", at)
	}
}

// An agent keeps today's file, and the latest `record_days` before it on which it led. Files are counted and not dated, so a
// clock that jumps cannot empty the record.
func TestRetentionKeepsTheStateAndOutlastsAClockJump(t *testing.T) {
	l := elect(t, 1, 0)
	l.certify(0, 10, 2)
	l.confirm(0, 0, 10, 2)
	for at := time.Duration(0); at <= 5*day; at += day {
		l.flush(at)
	}
	l.flush(5000 * day)
	names, err := record.Days(l.settings.Dir)
	require.NoError(t, err)
	require.Equal(t, []string{"2030-05-05.jsonl", "2030-05-06.jsonl", "2044-01-08.jsonl"}, names)
	group, epoch, doubt := ask(t, 4*day, l)
	require.Equal(t, []any{plan.Group(2), uint64(10), ""}, []any{group, epoch, doubt})
}

// On a full disk, switching goes on, and up to 10,000 lines wait for room. Beyond that, or if the agent ends first, answers
// about that time have `doubt`.
func TestFailingDiskLosesABoundedSpanAndSaysSo(t *testing.T) {
	l := elect(t, 1, 0)
	require.NoError(t, os.WriteFile(l.settings.Dir, nil, 0o600))
	l.certify(0, 10, 2)
	l.confirm(0, 0, 10, 2)
	l.flush(0)
	require.NoError(t, os.Remove(l.settings.Dir))
	l.flush(time.Second)
	for i := range mostPending + 1 {
		l.confirm(time.Minute+time.Duration(i), 0, 10, plan.Group(2+i%2))
	}
	l.certify(2*time.Minute, 11, 5)
	l.confirm(2*time.Minute, 0, 11, 5)
	l.flush(3 * time.Minute)
	l.flush(4 * time.Minute)

	group, _, doubt := ask(t, 30*time.Second, l)
	require.Equal(t, []any{plan.Group(2), ""}, []any{group, doubt}, "written on the second try")
	_, _, doubt = ask(t, 90*time.Second, l)
	require.Contains(t, doubt, "could not write")
	group, _, doubt = ask(t, 200*time.Second, l)
	require.Equal(t, []any{plan.Group(5), ""}, []any{group, doubt})
}

// A node vouches for the time between two readings of the same group. They must be at most 5 s apart, with no failed reading
// and no possible selection between them. So the few milliseconds of each move are in doubt.
func TestARelayIsInDoubtWheneverItsNodeDoesNotVouchForIt(t *testing.T) {
	const s, never = time.Second, node.Never
	stayed := func(l *leader, at time.Duration, group plan.Group, since, from, until, left time.Duration) {
		if left != never {
			left = at - left
		}
		l.Observe(noon.Add(at), node.Stayed{Relay: 1, Group: group, Since: at - since, From: at - from, Until: at - until, Left: left})
	}
	first, second := elect(t, 1, 0), elect(t, 2, 50*s)
	stayed(first, 2*s, 6, 1*s, 1*s, 2*s, never)
	stayed(first, 10*s, 2, 10*s, 10*s, 10*s, 9*s)
	first.flush(20*s, 3*s, 1*s)
	first.flush(30*s, 0, 8*s) // its node is frozen from 22 s to 35 s, and it falls back at 25 s
	first.flush(35*s, 0, 13*s)
	stayed(first, 36*s, 6, 25*s, 35*s, 36*s, 22*s)
	first.flush(41*s, never, 1*s)
	stayed(second, 52*s, 6, 25*s, 36*s, 51*s, never) // it was cut off, and its node was restarted
	stayed(second, 70*s, 6, 69*s, 69*s, 70*s, 55*s)
	second.flush(80*s, 0, 1*s)
	for at, want := range map[time.Duration]struct {
		group plan.Group
		since time.Duration
		doubt string
	}{
		5 * s: {6, 1 * s, ""}, 9*s + s/2: {6, 1 * s, "last has it on that group at 2030-05-01T12:00:09.000Z"},
		15 * s: {2, 10 * s, ""}, 21 * s: {2, 10 * s, ""}, 24 * s: {2, 10 * s, "12:00:22.000Z"},
		30 * s: {6, 25 * s, "first seen"}, 35*s + s/2: {6, 25 * s, ""}, 45 * s: {6, 25 * s, ""},
		60 * s: {6, 25 * s, "12:00:55.000Z"}, 75 * s: {6, 69 * s, ""}, 90 * s: {6, 69 * s, "no leader"},
	} {
		stay, err := query.Query([]string{second.settings.Dir, first.settings.Dir}, relay, noon.Add(at))
		require.NoError(t, err)
		require.Equal(t, []any{want.group, want.since, want.doubt == ""}, []any{stay.Group, stay.Since.Sub(noon), stay.Doubt == ""}, "at %v: %s", at, stay.Doubt)
		require.Contains(t, stay.Doubt, want.doubt)
	}
	require.Equal(t, uint64(2), record.Highest(second.settings.Dir, 4))
}

func TestHoldsAndModesAreUnknownWhereALeadersRecordIsLost(t *testing.T) {
	const s = time.Second
	first, frozen, third := elect(t, 1, 0), elect(t, 2, 20*s), elect(t, 4, 60*s)
	first.certify(1*s, 10, 6)
	first.flush(10*s, 0, 0) // it is killed at 14 s
	frozen.certify(20*s, 20, 6)
	frozen.flush(25*s, 0, 0)
	frozen.flush(50*s, 24*s, 24*s) // its successor's record is lost
	third.certify(60*s, 40, 6)
	third.Observe(noon.Add(61*s), node.Stayed{Relay: 1, Group: 6, Since: 61 * s, From: 61 * s, Left: node.Never})
	third.flush(62*s, 0, 0)
	for at, unknown := range map[time.Duration]bool{5 * s: false, 12 * s: true, 22 * s: false, 40 * s: true, 61 * s: false} {
		stay, err := query.Query([]string{first.settings.Dir, frozen.settings.Dir, third.settings.Dir}, relay, noon.Add(at))
		require.NoError(t, err)
		require.Equal(t, []any{unknown, unknown, ""}, []any{stay.HeldUnknown, stay.Mode == "unknown", stay.Doubt}, "at %v", at)
	}
}

var (
	signature = strings.Repeat("ef", 64)
	sample    = `
{"at":"2030-05-01T12:00:00Z","term":0,"header":{"version":1,"zone":4}}
{"at":"2030-05-01T12:00:00Z","term":1,"certified":{"plan":"ab","epoch":10,"term":1,"leader":0,"entry":"cd","groups":[1,2],"signatures":{"0":"` + signature + `"}}}
{"at":"2030-05-01T12:00:01Z","term":1,"confirmed":{"relay":1,"group":2,"epoch":10,"since":"2030-05-01T12:00:00.5Z"}}
{"at":"2030-05-01T12:00:05Z","term":1,"conf
{"at":"2030-05-01T12:01:00Z","term":0,"header":{"version":1,"zone":4}}
{"at":"2030-05-01T12:0`
)

// **The retained record, and its copies,** have a version in each header line.
func TestStoredSample(t *testing.T) {
	asked := func(text string) (query.Stay, error) {
		dir := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(dir, "2030-05-01.jsonl"), []byte(text), 0o600))
		return query.Query([]string{dir}, relay, noon.Add(time.Second))
	}
	stay, err := asked(sample)
	require.NoError(t, err)
	require.Equal(t, query.Stay{Group: 2, Since: noon.Add(time.Second / 2), Unsigned: true, Certificate: &record.Certificate{
		Plan: "ab", Epoch: 10, Term: 1, Entry: "cd", Groups: []int{1, 2}, Signatures: map[int]string{0: signature},
	}}, stay)
	_, err = asked(strings.Replace(sample, `"certified":`, `"certi`, 1))
	require.ErrorContains(t, err, "2030-05-01.jsonl:3: the record is damaged")
	_, err = asked(strings.Replace(sample, `"version":1`, `"version":2`, 1))
	require.ErrorContains(t, err, "version is 2")
}

func TestACertificateOfAnotherPlanIsNotGiven(t *testing.T) {
	old, next := elect(t, 1, 0), elect(t, 2, time.Minute)
	old.certify(0, 7, 4)
	old.flush(0)
	next.journal.plan = "cd"
	next.certify(time.Minute, 9, 4)
	next.Observe(noon.Add(time.Minute), node.Stayed{Relay: 1, Group: 4, Mover: node.Found, Since: 30 * time.Second, From: 30 * time.Second, Left: node.Never})
	next.flush(time.Minute)
	group, epoch, doubt := ask(t, 45*time.Second, old, next)
	require.Equal(t, []any{plan.Group(4), uint64(0), ""}, []any{group, epoch, doubt})
	_, epoch, _ = ask(t, time.Minute, old, next)
	require.EqualValues(t, 9, epoch)
}

func TestAMoveThatNobodySawIsDatedByTheFirstReading(t *testing.T) {
	for mover, since := range map[node.Mover]time.Duration{node.ByFallback: 5 * time.Second, node.Found: 19 * time.Second, node.ByOutside: 19 * time.Second} {
		l := elect(t, 1, 0)
		l.Observe(noon.Add(20*time.Second), node.Stayed{Relay: 1, Group: 4, Mover: mover, Since: 15 * time.Second, From: time.Second, Left: node.Never})
		l.flush(20 * time.Second)
		stay, err := query.Query([]string{l.settings.Dir}, relay, noon.Add(20*time.Second))
		require.NoError(t, err)
		require.Equal(t, since, stay.Since.Sub(noon), stay.MovedBy)
	}
}

func TestAStayNamesTheEpochThatItsLeaderNeverRecorded(t *testing.T) {
	old, next := elect(t, 1, 0), elect(t, 2, time.Second)
	old.certify(0, 7, 4)
	old.flush(0)
	next.certify(time.Second, 10, 4)
	next.Observe(noon.Add(time.Second), node.Stayed{Relay: 1, Group: 4, Epoch: 9, Mover: node.ByGrant, Since: time.Second / 2, From: time.Second / 2, Left: node.Never})
	next.flush(time.Second)
	stay, err := query.Query([]string{old.settings.Dir, next.settings.Dir}, relay, noon.Add(time.Second*3/4))
	require.NoError(t, err)
	require.Equal(t, []uint64{9, 7}, []uint64{stay.Epoch, stay.Certificate.Epoch})

	next.Observe(noon.Add(2*time.Second), node.Recalled{Certificate: node.Certificate{Epoch: 9, Term: 1, Groups: []plan.Group{1, 4}}})
	next.flush(2 * time.Second)
	stay, err = query.Query([]string{old.settings.Dir, next.settings.Dir}, relay, noon.Add(time.Second*3/4))
	require.NoError(t, err)
	require.Equal(t, []any{uint64(9), true}, []any{stay.Certificate.Epoch, stay.Certificate.FromRelay})
}
