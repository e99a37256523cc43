package write

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// busyHours plays three leaders in turn across midnight. Relays move, are held, fall silent and tell of it late.
func busyHours(t *testing.T, random *rand.Rand, firstRelease bool) (dirs []string, from, to time.Duration) {
	const relays, s = 4, time.Second
	leaders := []*leader{elect(t, 0, 0), elect(t, 0, 0), elect(t, 0, 0)}
	groups, since, silent := []plan.Group{1, 1, 1, 1}, make([]time.Duration, relays), make([]time.Duration, relays)
	var l *leader
	var term, epoch uint64
	var held bool
	under := make([]uint64, relays)
	from, to = 11*time.Hour, 13*time.Hour
	for at := from; at < to; at += s {
		certify := func() {
			epoch++
			l.Observe(noon.Add(at), node.Certified{ZoneHeld: held, Certificate: node.Certificate{Epoch: epoch, Term: term, Groups: append([]plan.Group{}, groups...)}})
		}
		stayed := func(r int, left time.Duration) {
			if left != node.Never || under[r] == 0 || firstRelease { // whose words have the epoch of the report
				under[r] = epoch
			}
			l.Observe(noon.Add(at), node.Stayed{Relay: r, Group: groups[r], Epoch: under[r], Since: at - since[r], From: at - since[r], Left: left})
			for _, e := range []record.Entry{l.journal.relays[r], l.journal.pending[len(l.journal.pending)-1]} {
				if firstRelease {
					e.Confirmed.From, e.Confirmed.Until, e.Confirmed.Left = time.Time{}, time.Time{}, time.Time{}
				}
			}
		}
		if l == nil || random.IntN(1500) == 0 {
			if l != nil {
				l.Observe(noon.Add(at), node.Deposed{})
				at += time.Duration(random.IntN(60)) * s
			}
			l, term = leaders[random.IntN(3)], term+1
			l.Observe(noon.Add(at), node.Elected{Term: term})
			certify()
			for r := range relays {
				since[r], silent[r] = max(since[r], from), 0
				stayed(r, node.Never)
			}
		}
		heard := make([]node.Time, relays)
		for r := range relays {
			switch {
			case silent[r] != 0 && random.IntN(100) == 0:
				groups[r], since[r] = 6, min(at, silent[r]+3*s)
				stayed(r, at-silent[r])
				silent[r] = 0
			case silent[r] != 0:
				heard[r] = at - silent[r]
			case r > 0 && random.IntN(1000) == 0:
				silent[r] = at
			case r > 0 && random.IntN(8*r*r*r) == 0:
				groups[r], since[r], held = plan.Group(1+random.IntN(5)), at, random.IntN(4) == 0
				certify()
				stayed(r, s/100)
			}
		}
		l.flush(at, heard...)
	}
	for _, l := range leaders {
		dirs = append(dirs, l.settings.Dir)
	}
	return dirs, from, to
}

func TestExcerptsGiveTheAnswerOfWholeFiles(t *testing.T) {
	for seed := range sweeptest.Size(4, 1) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 2))
			dirs, from, to := busyHours(t, random, seed%2 == 1)
			doubts := map[bool]int{}
			for i := range 60 {
				id, at := node.Relay(4, random.IntN(4)), noon.Add(from+time.Duration(random.Int64N(int64(to-from+time.Minute))))
				if i == 0 {
					at = noon.Add(to + time.Minute)
				}
				want, err := query.Gather(id, at, func(search []byte) (_ []byte, err error) {
					for _, dir := range dirs {
						search, err = (&query.Searcher{ReadsAll: true}).Advance(search, dir)
					}
					return search, err
				})
				require.NoError(t, err)
				got, err := query.Query(dirs, id, at)
				require.NoError(t, err)
				// Only a whole file has a certificate from long ago for a group that the relay fell back to.
				if got.Group == 6 {
					got.Certificate, want.Certificate = nil, nil
				}
				require.Equal(t, want, got, "%s at %v", id, at)
				doubts[got.Doubt != ""]++
			}
			require.Len(t, doubts, 2)
		})
	}
}

// Virtual time cannot see what a search costs, so damage shows where it has read.
//
// A search reads the lines around its time, and looks back for the relay's last word. It notices broken seals only there. A file
// whose times do not rise is read whole.
func TestASearchReadsOnlyWhatLiesAroundItsTime(t *testing.T) {
	l := elect(t, 1, 0)
	for at := time.Duration(0); at < time.Hour; at += time.Second {
		l.certify(at, uint64(1+at/time.Second), 2)
		l.confirm(at, 0, uint64(1+at/time.Second), 2)
		l.flush(at)
	}
	path := filepath.Join(l.settings.Dir, noon.Format(record.FileLayout))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	lines := bytes.SplitAfterN(bytes.TrimSpace(text), []byte("\n"), 3)
	header := string(lines[0])
	far := header + "damage\n" + string(lines[1])
	for days, day := range map[int]string{-2: far, -1: header, 1: header, 2: far} {
		require.NoError(t, os.WriteFile(filepath.Join(l.settings.Dir, noon.AddDate(0, 0, days).Format(record.FileLayout)), []byte(day), 0o600))
	}
	damaged := noon.Add(10 * time.Minute)
	text[bytes.Index(text, []byte(`{"at":"`+damaged.Format("2006-01-02T15:04:05")))] = '?'
	require.NoError(t, os.WriteFile(path, text, 0o600))

	group, _, _ := ask(t, 50*time.Minute, l)
	require.EqualValues(t, 2, group)
	_, err = query.Query([]string{l.settings.Dir}, relay, damaged)
	require.ErrorContains(t, err, "the record is damaged")
}

// spellOfHolds has a line every second, and a hold from the 30th minute to the 31st. upset comes before each flush, and may prevent it.
func spellOfHolds(t *testing.T, minutes time.Duration, upset func(l *leader, at time.Duration) bool) query.Stay {
	l := elect(t, 1, 0)
	for at := time.Duration(0); at < minutes*time.Minute; at += time.Second {
		c := node.Certificate{Epoch: uint64(1 + at/time.Second), Term: 1, Groups: []plan.Group{plan.Group(1 + at/time.Second%2), 2}}
		l.Observe(noon.Add(at), node.Certified{Certificate: c, ZoneHeld: at/time.Minute == 30})
		if at == 0 {
			l.confirm(0, 0, 1, 2)
		}
		if l.Led(0); !upset(l, at) {
			l.flush(at)
		}
	}
	l.flush(day)
	stay, err := query.Query([]string{l.settings.Dir}, relay, noon.Add(30*time.Minute+30*time.Second))
	require.NoError(t, err)
	return stay
}

func TestLinesThatWaitedForAFullDiskAreFound(t *testing.T) {
	for minutes := time.Duration(33); minutes < 60; minutes += 2 {
		stay := spellOfHolds(t, minutes, func(l *leader, at time.Duration) bool {
			full := at >= 20*time.Minute && at < 32*time.Minute
			if full {
				l.failing, l.done = true, make(chan error)
				l.Flush(noon.Add(at), nil)
				l.finish(os.ErrPermission)
			}
			return full
		})
		require.Equal(t, []bool{true, false}, []bool{stay.Held, stay.HeldUnknown}, minutes)
	}
}

func TestALineThatIsDatedAheadHidesNoHoldWithoutDoubt(t *testing.T) {
	for wrong := time.Minute; wrong < 30*time.Minute; wrong += 2 * time.Minute {
		stay := spellOfHolds(t, 40, func(l *leader, at time.Duration) bool {
			if at == wrong {
				l.journal.pending = append(l.journal.pending, record.Entry{At: noon.Add(time.Hour), Term: 1, Unsure: true})
			}
			return false
		})
		require.True(t, stay.Held || stay.HeldUnknown, wrong)
	}
}

func TestAStateThatIsRepeatedInMidFileHidesNothingBeforeIt(t *testing.T) {
	var text []byte
	line := func(at time.Duration, key string) {
		text = fmt.Appendf(text, `{"at":"%s","%s":"%0250d"}`+"\n", noon.Add(at).Format(time.RFC3339Nano), key, 0)
	}
	const repeatedAt = 2000 * time.Second
	path := filepath.Join(t.TempDir(), "day")
	for at := time.Duration(0); at < 2*repeatedAt; at += time.Second {
		if at == repeatedAt {
			line(at, "header")
			for range 1024 {
				line(0, "confirmed")
			}
		}
		if line(at, "certified"); at <= repeatedAt || at%(100*time.Second) != 0 {
			continue
		}
		require.NoError(t, os.WriteFile(path, text, 0o600))
		require.NoError(t, record.WithFile(path, 0, func(f *record.DayFile) error {
			wanted := noon.Add(repeatedAt - 20*time.Second)
			found := f.Around(wanted, wanted)
			require.Equal(t, wanted, record.TimeOf(f.Bytes(found.From, record.LongestLine)), "the search has passed it, in %d bytes", f.Size)
			return nil
		}))
	}
}

func TestWhatADiskHasDroppedIsNotTakenForNoChange(t *testing.T) {
	const lostAt, askedAt = 20 * time.Minute, 25 * time.Minute
	for _, ordersGoOn := range []bool{false, true} {
		l := elect(t, 1, 0)
		certify := func(at time.Duration, group plan.Group) {
			c := node.Certificate{Epoch: uint64(1 + at/time.Second), Term: 1, Groups: []plan.Group{plan.Group(1 + at/time.Second%2), group}}
			l.Observe(noon.Add(at), node.Certified{Certificate: c, ZoneHeld: at >= lostAt})
		}
		stayed := func(at time.Duration, r int, group plan.Group) {
			l.Observe(noon.Add(at), node.Stayed{Relay: r, Group: group, Epoch: uint64(1 + at/time.Second), Left: node.Never})
		}
		for at, group := time.Duration(0), plan.Group(1); at < 30*time.Minute; at += time.Second {
			if at == lostAt {
				group = 4
			}
			if at <= lostAt || ordersGoOn {
				certify(at, group)
			}
			if at == 0 || at == lostAt {
				stayed(at, 1, group)
			}
			for i := 0; at == lostAt && i < mostPending; i++ {
				stayed(at, 0, 2)
			}
			if l.Led(0); at < lostAt || at > askedAt+time.Minute {
				l.flush(at, 0, 0)
				continue
			}
			l.failing, l.done = true, make(chan error)
			l.Flush(noon.Add(at), []node.Time{0, 0})
			l.finish(os.ErrPermission)
		}
		stay, err := query.Query([]string{l.settings.Dir}, relay, noon.Add(askedAt))
		require.NoError(t, err)
		require.Equal(t, []any{plan.Group(4), "", true}, []any{stay.Group, stay.Doubt, stay.Held}, "it is from before the loss")
	}
}
