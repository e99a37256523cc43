package write

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

var firstKey = keys.FromSeed(node.Agent(4, 0), [32]byte{1})

func noPause() {}

// feeder is a leader that signs, and relays that are on group 1 in normal and on 2 in the mode "storm".
type feeder struct {
	*Recorder
	now   time.Time
	epoch uint64
	// Each relay is asked so often, and was last at its time in asked.
	every time.Duration
	asked []time.Time
}

func newFeeder(t *testing.T, key keys.Private, start time.Time, relays int, every time.Duration) *feeder {
	zone := &plan.Zone{Index: 4, Modes: []plan.Mode{{Name: "storm", Kind: plan.Ordered}}}
	f := &feeder{now: start, every: every}
	for r := range relays {
		zone.Relays = append(zone.Relays, plan.Relay{Name: fmt.Sprint("R", r), Ladder: make([]protection.Settings, 1), Others: make([]protection.Settings, 1)})
		zone.Modes[0].Moves = append(zone.Modes[0].Moves, plan.Move{Relay: r, To: 2})
		f.asked = append(f.asked, start.Add(-every*time.Duration(r)/time.Duration(relays)))
	}
	f.Recorder = NewRecorder(record.Settings{
		Dir: filepath.Join(t.TempDir(), record.Folder), Zone: 4, Plan: "ab", Planned: zone, Days: func() int { return record.DefaultDays },
		Signer: key.Signer, Tasks: func(write func()) { write() },
	})
	f.Observe(start, node.Elected{Term: 1})
	f.order(0, "")
	return f
}

func (f *feeder) order(mode int, by string) {
	f.epoch++
	f.Observe(f.now, node.Certified{
		Certificate: node.Certificate{Epoch: f.epoch, Term: 1, Groups: slices.Repeat([]plan.Group{plan.Group(1 + mode)}, len(f.asked)), Signatures: []node.AgentSignature{{}, {Agent: 1}}},
		Modes:       node.Modes{Ordered: mode, In: mode},
		Orders:      []node.Order{{Mode: f.settings.Planned.OrderOf(mode), State: node.OrderPlain, Given: node.Deed{By: by, At: f.now}}},
	})
	for r := range f.asked {
		f.move(r, plan.Group(1+mode))
	}
}

func (f *feeder) move(relay int, group plan.Group) {
	f.Observe(f.now, node.Stayed{Relay: relay, Group: group, Epoch: f.epoch, Left: 10 * time.Millisecond})
}

func (f *feeder) pass(d time.Duration) {
	for end := f.now.Add(d); f.now.Before(end); {
		f.now = f.now.Add(FlushEvery + 1237) // so that times have all their digits
		var ago []node.Time
		for r := range f.asked {
			f.asked[r] = f.asked[r].Add(f.now.Sub(f.asked[r]).Truncate(f.every))
			ago = append(ago, f.now.Sub(f.asked[r]))
		}
		f.synced = f.now // a day of syncs would be most of the test
		f.Led(50 * time.Millisecond)
		f.Flush(f.now, ago)
	}
}

func (f *feeder) file(day time.Time) string {
	return filepath.Join(f.settings.Dir, day.Format(record.FileLayout))
}

// periodsIn asks one agent for each folder. They know only of the first key.
func periodsIn(t *testing.T, from, to time.Time, dirs ...string) []query.Period {
	return heard(t, query.NewHistory(from, to), dirs...).Periods()
}

func heard(t *testing.T, h *query.History, dirs ...string) *query.History {
	for i, dir := range dirs {
		h.Hear(node.Agent(4, i), func(question []byte) []byte {
			answer, err := query.Testify(record.Settings{Dir: dir, Zone: 4}, question, record.Keys{Accepted: []keys.Public{firstKey.Public()}}, noPause)
			require.NoError(t, err)
			return answer
		})
	}
	require.Empty(t, h.Unread)
	return h
}

func achievedIn(periods []query.Period) (modes []string) {
	for _, p := range periods {
		modes = append(modes, p.Achieved)
	}
	return modes
}

// lapsed has a relay off its group for a second, half a minute after noon.
func lapsed(t *testing.T, key keys.Private) *feeder {
	f := newFeeder(t, key, noon.Add(-time.Minute), 3, time.Second)
	f.pass(30 * time.Second)
	f.order(1, "Ada")
	f.pass(time.Minute)
	f.move(1, 3)
	f.pass(time.Second)
	f.move(1, 2)
	f.pass(time.Minute)
	return f
}

var lapse = []string{"storm", record.ModeUnknown, achieved.Partial, record.ModeUnknown, "storm"}

func TestALapseOfASecondIsAPeriodWithItsRelay(t *testing.T) {
	for name, dir := range map[string]string{"as written": lapsed(t, firstKey).settings.Dir, "stored": "testdata/signed", "stored and thinned": "testdata/thin"} {
		periods := periodsIn(t, noon, noon.Add(time.Minute), dir)
		require.Equal(t, lapse, achievedIn(periods), name)
		p := periods[2]
		require.InDelta(t, 0.99, p.To.Sub(p.From).Seconds(), 0.002)
		require.Equal(t, []any{"storm", "Ada", "R1", achieved.OtherGroup, ""}, []any{p.Ordered, p.Orders[0].Given.By, p.Exceptions[0].Relay, p.Exceptions[0].Code, p.Doubt})
	}
}

// A disk may damage a line and keep the later ones. Its agent restarts, leads again, and goes on in the same file.
// damagedBeforeARestart returns the folder of a record that has a damaged line, and a sound passage an hour later.
func damagedBeforeARestart(t *testing.T) (dir string) {
	before := lapsed(t, firstKey)
	after := newFeeder(t, firstKey, noon.Add(time.Hour), 3, time.Second)
	after.settings.Dir = before.settings.Dir
	text, err := os.ReadFile(before.file(noon))
	require.NoError(t, err)
	clear(text[bytes.LastIndexByte(text[:len(text)/2], '\n')+1:][:300])
	require.NoError(t, os.WriteFile(before.file(noon), text, 0o600))
	after.order(1, "Bob")
	after.pass(time.Minute)
	return before.settings.Dir
}

func TestASearchForAnInstantGoesOnAfterADamagedLine(t *testing.T) {
	dirs := []string{damagedBeforeARestart(t)}
	stay, err := query.Query(dirs, relay, noon.Add(time.Hour+20*time.Second))
	require.NoError(t, err)
	require.WithinDuration(t, noon.Add(time.Hour), stay.Since, 20*time.Second)
	require.Contains(t, stay.Doubt, "edited or damaged at")

	stay, err = query.Query(dirs, relay, noon.Add(30*time.Minute))
	require.NoError(t, err)
	require.Contains(t, stay.Doubt, "edited or damaged at", "the rest of that passage")
	require.True(t, stay.HeldUnknown)
}

func TestADamagedLineHidesNothingThatIsWrittenAfterARestart(t *testing.T) {
	dir := damagedBeforeARestart(t)
	periods := periodsIn(t, noon.Add(time.Hour+10*time.Second), noon.Add(time.Hour+30*time.Second), dir)
	require.Equal(t, []string{"storm"}, achievedIn(periods))
	require.Contains(t, periods[0].Doubt, "the record is damaged")
	require.NotContains(t, achievedIn(periodsIn(t, noon.Add(30*time.Second), noon.Add(time.Hour), dir)), "storm", "the rest of that passage")
}

// reseal edits a file as someone would who knows how seals are made.
func reseal(t *testing.T, path, pattern, with string) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	edited := regexp.MustCompile(pattern).ReplaceAll(text, []byte(with))
	require.NotEqual(t, text, edited)
	var out []byte
	for line := range bytes.Lines(edited) {
		if object, _, found := bytes.Cut(line, []byte(record.SealKey)); found {
			line = record.Sealed(append(bytes.Clone(object), '}'), int64(len(out)))
		}
		out = append(out, line...)
	}
	require.NoError(t, os.WriteFile(path, out, 0o600))
}

// An agent signs the last line of each write. The signature covers the zone, the file's date, and a SHA-256 chain over all
// lines since the last header, except the needless marks. Histories and searches both check it, so a new seal can hide only an
// edit that changes no answer. If all signs of signing are removed, a history is `unknown`, and a search says `unsigned`.
func TestAnEditWithNewSealsIsNeverTakenForProtection(t *testing.T) {
	const caught, unsigned, gap = "edited or damaged", "is not signed", "no leader's record"
	for name, edit := range map[string][3]string{
		"a group":                      {`"group":3`, `"group":2`, caught},
		"a name":                       {`Ada`, `Bob`, caught},
		"a word left out":              {`.*"group":3.*\n`, ``, caught},
		"how far the marks reach":      {`("heard":\{"until":"2030-05-01T)12`, `${1}13`, caught},
		"a key after the signature":    {`("group":3.*)(,"seal")`, `$1,"signed":"","confirmed":{"group":2}$2`, caught},
		"a header that hides the word": {`(?s)^(\n?[^\n]*\n)(.*\n)[^\n]*"group":3[^\n]*\n`, `$1$2$1`, caught},
		"every signature":              {`,"signed":"[^"]*"|.*"group":3.*\n`, ``, gap},
		"all that shows it was signed": {`,"signed":"[^"]*"|,"signer":\{[^}]*\}|.*"group":3.*\n`, ``, unsigned},
	} {
		for _, thinned := range []string{"never", "before", "after"} {
			t.Run(name+", thinned "+thinned, func(t *testing.T) {
				f := lapsed(t, firstKey)
				thin := func(when string) {
					if when == thinned {
						require.NoError(t, f.Thin(noon.Add(day), noPause))
					}
				}
				thin("before")
				reseal(t, f.file(noon), edit[0], edit[1])
				thin("after")
				for _, p := range periodsIn(t, noon, noon.Add(time.Minute), f.settings.Dir) {
					require.Contains(t, p.Doubt, edit[2])
					require.True(t, p.Achieved == record.ModeUnknown || p.To.Before(noon.Add(30*time.Second+time.Millisecond)), "%+v", p)
				}
				stay, err := query.Query([]string{f.settings.Dir}, relay, noon.Add(30500*time.Millisecond))
				switch edit[2] {
				case caught:
					require.Contains(t, fmt.Sprint(stay.Doubt, err), caught)
				case gap:
					require.ErrorIs(t, err, query.ErrUnknown)
				case unsigned:
					require.True(t, stay.Unsigned)
				}
				withCopy := periodsIn(t, noon, noon.Add(time.Minute), "testdata/signed", f.settings.Dir)
				require.Equal(t, lapse, achievedIn(withCopy))
				require.Equal(t, edit[2] == caught, withCopy[0].Doubt != "")
			})
		}
	}
}

// The chain leaves out headers and needless marks, so a word that is put into one breaks no signature.
func TestASearchTakesNoWordFromALineThatTheChainLeavesOut(t *testing.T) {
	const word = `"confirmed":{"relay":1,"group":2,"since":"2030-05-01T12:00:00Z","from":"2030-05-01T12:00:00Z","until":"2030-05-01T12:01:00Z"},`
	for pattern, with := range map[string]string{`"term":0,("header")`: `"term":2,` + word + `$1`, `("heard":\{"until":"2030-05-01T12:00:5)`: word + `$1`} {
		f := lapsed(t, firstKey)
		reseal(t, f.file(noon), pattern, with)
		stay, err := query.Query([]string{f.settings.Dir}, relay, noon.Add(30500*time.Millisecond))
		require.NoError(t, err)
		require.Contains(t, stay.Doubt, "edited or damaged", pattern)
	}
}

func TestASearcherNoticesAnEditOfWhatItHasChecked(t *testing.T) {
	f, s := lapsed(t, firstKey), new(query.Searcher)
	doubt := func() string {
		stay, err := s.Query([]string{f.settings.Dir}, relay, f.now.Add(-10*time.Second))
		require.NoError(t, err)
		return stay.Doubt
	}
	require.Empty(t, doubt())
	f.pass(time.Hour)
	require.Empty(t, doubt())
	reseal(t, f.file(noon), `Ada`, `Bob`)
	require.Contains(t, doubt(), "edited or damaged")
}

// A running agent takes a key as an agent's only if the deployment's folder has it, in use or revoked. So new keys leave the history
// whole, and nothing in the record can add a key. Someone who can write an agent's `revoked` can add one. `epochrelay record` has
// only the record's own list of keys.
func TestARecordCountsOnlyUnderItsOwnDateAndAKeyOfItsZone(t *testing.T) {
	stranger := keys.FromSeed(node.Agent(4, 0), [32]byte{2})
	f := lapsed(t, stranger)
	f.settings.Planned.Agents = 3
	require.NoError(t, f.settings.KeepContext(noon, record.Keys{Accepted: []keys.Public{stranger.Public()}}))
	periods := periodsIn(t, noon, noon.Add(time.Minute), f.settings.Dir)
	require.Equal(t, []string{record.ModeUnknown}, achievedIn(periods))
	require.Contains(t, periods[0].Doubt, "whose signature does not fit")
	stay, err := (&query.Searcher{Told: &record.Keys{Accepted: []keys.Public{firstKey.Public()}}}).Query([]string{f.settings.Dir}, relay, noon)
	require.NoError(t, err)
	require.Contains(t, stay.Doubt, "whose signature does not fit")
	require.NoError(t, os.Remove(filepath.Join(f.settings.Dir, record.ContextFile)))
	require.NoError(t, f.settings.KeepContext(noon, record.Keys{Accepted: []keys.Public{firstKey.Public()}}))
	stay, err = query.Query([]string{f.settings.Dir}, relay, noon)
	require.NoError(t, err)
	require.Contains(t, stay.Doubt, "whose signature does not fit", "with no deployment at hand, by the record's own list")

	f = lapsed(t, firstKey)
	require.NoError(t, os.Rename(f.file(noon), f.file(noon.Add(day))))
	require.Equal(t, []string{record.ModeUnknown}, achievedIn(periodsIn(t, noon, noon.Add(time.Minute), f.settings.Dir)))

	neighbour := keys.FromSeed(node.Agent(5, 0), [32]byte{3})
	told := record.Keys{Revoked: keys.Revoked{}}
	told.Revoked.Add(neighbour.Public())
	require.True(t, told.Gave(&record.Signer{Agent: neighbour.ID, Key: neighbour.Public().Signing}, 5))
	require.False(t, told.Gave(&record.Signer{Agent: neighbour.ID, Key: neighbour.Public().Signing}, 4))
	require.False(t, told.Gave(&record.Signer{Agent: neighbour.ID, Key: stranger.Public().Signing}, 5))
}

func TestAnAgentThatSignsAnotherPastIsContradictedByTheCopies(t *testing.T) {
	f := newFeeder(t, firstKey, noon.Add(-time.Minute), 3, time.Second)
	f.pass(30 * time.Second)
	f.order(1, "Ada")
	f.pass(2 * time.Minute)
	require.Equal(t, []string{record.ModeUnknown}, achievedIn(periodsIn(t, noon.Add(30100*time.Millisecond), noon.Add(30900*time.Millisecond), f.settings.Dir, "testdata/signed")))
}

func TestThinningChangesNoHistoryAndNoAnswer(t *testing.T) {
	for seed, every := range []time.Duration{time.Second, 3 * time.Second, 55 * time.Second} {
		random, start := rand.New(rand.NewPCG(uint64(seed), 5)), noon.Add(11*time.Hour+30*time.Minute)
		f := newFeeder(t, firstKey, start, 4, every)
		for range 60 {
			if f.pass(time.Duration(1+random.IntN(120)) * time.Second); random.IntN(2) == 0 {
				f.order(random.IntN(2), "Ada")
			} else {
				f.move(random.IntN(4), plan.Group(1+random.IntN(2)))
			}
		}
		answers := func(whole bool) (stays []query.Stay) {
			lines := &query.Searcher{ReadsAll: whole}
			for at := start.Add(time.Second); at.Before(f.now); at = at.Add(2999 * time.Millisecond) {
				stay, err := query.Gather(relay, at, func(search []byte) ([]byte, error) { return lines.Advance(search, f.settings.Dir) })
				require.NoError(t, err)
				stays = append(stays, stay)
				if at.Sub(noon.Add(12*time.Hour)).Abs() > time.Minute {
					at = at.Add(17 * time.Second)
				}
			}
			return stays
		}
		periods, stays := periodsIn(t, start, f.now, f.settings.Dir), answers(true)
		require.Greater(t, len(periods), 40)
		require.NoError(t, f.Thin(f.now.Add(2*day), noPause))
		require.Equal(t, periods, periodsIn(t, start, f.now, f.settings.Dir))
		for i, stay := range answers(false) {
			require.Equal(t, stays[i], stay, "answer %d, with relays asked every %v", i, every)
		}
	}
}

// Without its needless marks, an idle day shrinks from several MB to several KB. An idle year of 1,000 feeders takes under 50
// GB on all agents together.
func TestAnIdleYearOfAThousandFeedersTakesUnderFiftyGigabytes(t *testing.T) {
	for _, relays := range []int{8, 40}[:sweeptest.Size(2, 1)] {
		every := map[int]time.Duration{8: 55 * time.Second, 40: time.Second}[relays]
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			t.Parallel()
			midnight := noon.Add(12 * time.Hour)
			f := newFeeder(t, firstKey, midnight.Add(-time.Minute), relays, every)
			f.order(1, "Ada")
			f.pass(day + 3*time.Minute)
			blocks := func() float64 {
				info, err := os.Stat(f.file(midnight))
				require.NoError(t, err)
				return float64((info.Size() + 4095) &^ 4095)
			}
			whole := blocks()
			require.NoError(t, f.Thin(f.now.Add(thinAfter+thinTurns*thinTurn), noPause))
			const copies, feeders, wholeDays = 3, 1000, 1.05
			year := copies * feeders * (365*blocks() + wholeDays*whole)
			t.Logf("a day takes %.1f MB, and %.0f KB once thinned; the year takes %.1f GB", whole/1e6, blocks()/1e3, year/1e9)
			require.Less(t, year, 50e9)
			require.Equal(t, []string{"storm"}, achievedIn(periodsIn(t, midnight.Add(-time.Second), midnight.Add(day+time.Second), f.settings.Dir)))
		})
	}
}

func TestALongHistoryComesInPartsAndSaysWhereTheRecordBegins(t *testing.T) {
	const days = 2*query.MostDays + 10
	f := newFeeder(t, firstKey, noon, 2, time.Second)
	f.settings.Days = func() int { return days - 3 }
	for i := range days {
		f.order(i%2, "Ada")
		f.pass(time.Second)
		f.now = f.now.Add(day - time.Second)
	}
	periods := periodsIn(t, noon, f.now, t.TempDir(), f.settings.Dir, f.settings.Dir)
	require.Contains(t, periods[0].Doubt, "record_days has removed it")
	long := slices.DeleteFunc(periods, func(p query.Period) bool { return p.Achieved != "storm" })
	require.Len(t, long, days/2-1)
}

func TestAMeteredRelayThatIsHeardJustAfterEachMarkIsNoted(t *testing.T) {
	for late := range 5 {
		f := newFeeder(t, firstKey, noon, 1, 55*time.Second)
		f.order(1, "Ada")
		f.asked[0] = noon.Add(-500*time.Millisecond - time.Duration(late)*time.Second)
		f.pass(5 * time.Minute)
		require.Equal(t, []string{"storm"}, achievedIn(periodsIn(t, noon.Add(time.Second), f.now.Add(-time.Minute), f.settings.Dir)), late)
	}
}

func TestMarksAreDecodedAsPackageJSONDoes(t *testing.T) {
	f := newFeeder(t, firstKey, noon, 12, 55*time.Second)
	f.pass(time.Minute)
	text, err := os.ReadFile(f.file(noon))
	require.NoError(t, err)
	for line := range bytes.Lines(text) {
		require.Equal(t, bytes.Contains(line, []byte(`"heard"`)), record.DecodeMark(line) != nil, "%s", line)
		for cut := range len(line) + 1 {
			short := slices.Delete(bytes.Clone(line), cut, min(cut+1, len(line)))
			if fast, slow := record.DecodeMark(short), new(record.Entry); fast != nil {
				require.NoError(t, json.Unmarshal(short, slow), "%s", short)
				require.Equal(t, slow, fast)
			}
		}
	}
}

// A feeder that leaves a tie under an order closes one change, and opens the next within a few milliseconds.
func TestEpochsThatAreCloserThanTheClocksAreNoContradiction(t *testing.T) {
	const slack = 10 * time.Millisecond
	states := []node.Modes{{}, {Ordered: 1}, {Ordered: 1, In: 1, Phase: node.Entering}, {Ordered: 1, In: 1, Phase: node.Leaving}, {In: 1, Phase: node.Leaving}}
	for seed := range uint64(30) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFeeder(t, firstKey, noon, 1, time.Second)
		f.Date(record.Dating{At: noon, Slack: slack})
		f.pass(10 * time.Second)
		from, ordered := f.now.Add(-time.Second), 0
		var reordered []time.Time
		for range 12 {
			f.now, f.epoch = f.now.Add(time.Duration(random.Int64N(int64(slack)))), f.epoch+1
			state := states[random.IntN(len(states))]
			f.Observe(f.now, node.Certified{Certificate: node.Certificate{Epoch: f.epoch, Term: 1, Groups: []plan.Group{1}}, Modes: state})
			if state.Ordered != ordered {
				ordered, reordered = state.Ordered, append(reordered, f.now)
			}
		}
		f.pass(10 * time.Second)
		for _, p := range periodsIn(t, from, from.Add(2*time.Second), f.settings.Dir) {
			require.Contains(t, []string{"", "an order or the mode changed within this time"}, p.Doubt, "seed %d", seed)
			near := slices.ContainsFunc(reordered, func(at time.Time) bool { return p.From.Before(at.Add(slack)) && p.To.After(at.Add(-slack)) })
			require.False(t, near && p.Ordered != record.ModeUnknown, "seed %d: %+v", seed, p)
		}
	}
}

// On a slow link, a single reading can be dated to before the epoch that led to it.
func TestAMoveByGrantIsNoLapseOfTheOrderBefore(t *testing.T) {
	for mover, lapses := range map[node.Mover]bool{node.ByGrant: false, node.ByPerson: true} {
		f := newFeeder(t, firstKey, noon, 1, time.Second)
		f.order(1, "Ada")
		f.pass(10 * time.Second)
		f.Observe(f.now, node.Certified{Certificate: node.Certificate{Epoch: f.epoch + 1, Term: 1, Groups: []plan.Group{1}}, Modes: node.Modes{In: 1, Phase: node.Leaving}})
		f.now = f.now.Add(100 * time.Millisecond)
		f.Observe(f.now, node.Stayed{Group: 1, Epoch: f.epoch + 1, Until: 120 * time.Millisecond, Left: 130 * time.Millisecond, Mover: mover})
		f.Led(0)
		require.NoError(t, f.Close(f.now, nil))
		require.Equal(t, lapses, slices.Contains(achievedIn(periodsIn(t, noon.Add(time.Second), f.now, f.settings.Dir)), achieved.Partial), record.MoverName(mover))
	}
}

// A change counts from as early as the clocks allow, which can be before the last mark that a copy has.
func TestACopyThatHasYetToHearOfAChangeIsNoRival(t *testing.T) {
	f, lagging := newFeeder(t, firstKey, noon, 1, time.Second), t.TempDir()
	certify := func(modes node.Modes) {
		f.epoch++
		f.Observe(f.now, node.Certified{
			Certificate: node.Certificate{Epoch: f.epoch, Term: 1, Groups: []plan.Group{1}, Signatures: []node.AgentSignature{{}, {Agent: 1}}}, Modes: modes,
		})
		f.pass(10 * time.Second)
		for !f.journal.marked.Equal(f.now) {
			f.pass(FlushEvery)
		}
	}
	certify(node.Modes{Ordered: 1})
	require.NoError(t, os.CopyFS(lagging, os.DirFS(f.settings.Dir)))
	changed := f.now
	f.journal.dating.Unheard = true
	certify(node.Modes{Ordered: 1, In: 1, Phase: node.Entering})

	periods := periodsIn(t, changed.Add(-time.Second), changed, f.settings.Dir, lagging)
	require.Equal(t, []string{plan.Normal, record.ModeUnknown, record.ModeChanging}, achievedIn(periods))
	require.Equal(t, "an order or the mode changed within this time", periods[1].Doubt)
}
