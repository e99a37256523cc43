package record_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

var (
	recordSeeds = flag.Int("record.seeds", 4, "how many `seeds` TestEveryAnswerOfTheRecordIsTrueOrInDoubt plays")
	recordFirst = flag.Int("record.first", 0, "the first of those `seeds`")
)

// instant is how a relay's device stood.
type instant struct {
	at    time.Time
	relay int
	group plan.Group
	// feeder has all its relays' groups.
	feeder []plan.Group
}

type epochAt struct {
	at time.Time
	node.Certified
}

// trial is one seed: operators hold relays and order modes while machines and the network fail.
type trial struct {
	*rig.Cluster
	random  *rand.Rand
	network *rig.Lossy
	boxes   []*rig.Box
	// instants are those to ask about: each side of every switch, and others at random.
	instants []instant
	last     []instant
	switches int

	mutex  sync.Mutex
	epochs []epochAt
	orders sync.WaitGroup
}

// For the record at length, run `go test ./internal/systemtest/record -run EveryAnswerOf -record.seeds 1000 -timeout 2h`.
func TestEveryAnswerOfTheRecordIsTrueOrInDoubt(t *testing.T) {
	for seed := range uint64(sweeptest.Size(*recordSeeds, 1)) {
		seed += uint64(*recordFirst)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				s := &trial{random: rand.New(rand.NewPCG(seed, 1)), network: rig.NewLossy(w, seed)}
				planned := rig.Utility // whose relays are leased
				if seed%4 == 3 {
					planned = rig.WithModes
				}
				s.Cluster = rig.DeployedOn(t, s.network, planned, nil).Run().Alone()
				s.boxes = s.Boxes(func(e node.Certified) {
					s.mutex.Lock()
					defer s.mutex.Unlock()
					s.epochs = append(s.epochs, epochAt{time.Now(), e})
				})
				s.Must("PUT", s.Relay+"/hold"+rig.LongWait, "")
				for range 50 {
					s.order()
					s.fail()
					s.watch(time.Duration(s.random.IntN(2000)) * time.Millisecond)
				}
				s.mend()
				s.watch(13 * time.Second)
				s.orders.Wait()
				s.judge(t)
			})
		})
	}
}

func (s *trial) order() {
	zone := s.Plan.Zones[0]
	method, path, body := []string{"PUT", "DELETE", "DELETE"}[s.random.IntN(3)], s.Zone+"/hold", ""
	switch draw := s.random.IntN(4); {
	case draw > 1 && len(zone.Modes) > 0:
		method, path, body = "PUT", s.Zone+"/mode", fmt.Sprintf(`{"mode": %q}`, []string{"normal", "fast-trip"}[s.random.IntN(2)])
	case draw > 0:
		path = "/v1/relays/" + url.PathEscape(zone.Relays[s.random.IntN(2)].Name) + "/hold"
	}
	s.orders.Go(func() { s.Call(method, path+"?wait=2s", body) })
}

func (s *trial) fail() {
	b, relay := s.boxes[s.random.IntN(len(s.boxes))], node.Relay(0, s.random.IntN(len(s.Groups())))
	s.mutex.Lock()
	if leader := s.epochs[len(s.epochs)-1].Certificate.Leader; s.random.IntN(2) == 0 {
		b = s.boxes[leader]
	}
	s.mutex.Unlock()
	switch s.random.IntN(16) {
	case 0, 1:
		s.network.Set([]float64{0, 0.05, 0.2, 0.5}[s.random.IntN(4)], time.Duration(s.random.IntN(3)*10)*time.Millisecond)
	case 2, 3:
		size := []time.Duration{300 * time.Millisecond, 3 * time.Second, time.Minute, 30 * time.Hour}[s.random.IntN(4)]
		b.Wrong.Store(int64(float64(size) * (0.5 + s.random.Float64()) * float64(1-2*s.random.IntN(2))))
	case 4:
		b.Fill(true)
		b.StateFull.Store(s.random.IntN(3) == 0)
	case 5, 6:
		if b.Crash(s.random.IntN(2) * s.random.IntN(3000)); s.random.IntN(3) > 0 {
			b.Start()
		}
	case 7:
		s.Stops[relay]()
		s.watch(time.Duration(s.random.IntN(6000)) * time.Millisecond)
		s.Start(relay)
	case 8:
		if id := []node.ID{relay, b.ID}[s.random.IntN(2)]; id == relay || !b.Stopped {
			thaw := s.Freeze(id)
			s.order()
			s.watch(time.Duration(s.random.IntN(6000)) * time.Millisecond)
			thaw()
		}
	case 9, 10, 11:
		s.mend()
	}
}

func (s *trial) mend() {
	s.network.Set(0, 0)
	for _, b := range s.boxes {
		b.Wrong.Store(0)
		b.StateFull.Store(false)
		if b.Fill(false); b.Stopped {
			b.Start()
		}
	}
}

// watch lets time pass, and reads the devices themselves.
func (s *trial) watch(d time.Duration) {
	const step = 4 * time.Millisecond
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(step) {
		var now []instant
		feeder := s.Groups()
		for r, group := range feeder {
			now = append(now, instant{time.Now(), r, group, feeder})
			if s.last != nil && s.last[r].group != group {
				s.instants, s.switches = append(s.instants, s.last[r], now[r]), s.switches+1
			} else if s.random.IntN(600) == 0 {
				s.instants = append(s.instants, now[r])
			}
		}
		s.last = now
	}
}

// inForce is the newest epoch that a leader had certified by a time.
func (s *trial) inForce(at time.Time) (newest node.Certified) {
	for _, e := range s.epochs {
		if !e.at.After(at) && e.Certificate.Epoch > newest.Certificate.Epoch {
			newest = e.Certified
		}
	}
	return newest
}

func (s *trial) modeOf(m node.Modes) string {
	switch {
	case m.Phase == node.Entering || m.Phase == node.Leaving:
		return "changing"
	case m.In > 0:
		return s.Plan.Zones[0].Modes[m.In-1].Name
	}
	return ""
}

// judge asks about each instant, of every agent or of only one.
func (s *trial) judge(t *testing.T) {
	var dirs []string
	for _, b := range s.boxes {
		s.Stops[b.ID]()
		dirs = append(dirs, b.Record())
	}
	for _, e := range s.epochs { // each side of every change of a hold or the mode
		for _, i := range []int{-1, 1} {
			s.instants = append(s.instants, instant{at: e.at.Add(time.Duration(i*(1+s.random.IntN(200))) * time.Millisecond)})
		}
	}
	var asked, sure, heldSure, fastSure int
	searcher := new(query.Searcher)
	for _, i := range s.instants {
		relay, asking := node.Relay(0, i.relay), dirs
		if s.random.IntN(3) == 0 {
			asking = dirs[s.random.IntN(len(dirs)):][:1]
		}
		stay, err := searcher.Query(asking, relay, i.at)
		if asked++; errors.Is(err, query.ErrUnknown) {
			continue
		}
		require.NoError(t, err)
		what := fmt.Sprintf("%s at %s: %+v", relay, i.at.UTC().Format("15:04:05.000000"), stay)
		if stay.Doubt == "" && i.group != plan.Inactive {
			sure++
			require.Equal(t, i.group, stay.Group, what)
			require.True(t, stay.Certificate == nil || stay.Certificate.Groups[i.relay] == int(i.group), what)
		}
		if e := s.inForce(i.at); !stay.HeldUnknown && e.Certificate.Epoch != 0 {
			heldSure++
			zone, mode := s.Plan.Zones[0], s.modeOf(e.Modes)
			if mode == plan.FastTrip && slices.ContainsFunc(stay.Shortfalls, func(f achieved.Shortfall) bool { return f.Code == achieved.Unheard }) {
				mode = "unknown"
			}
			ordered := e.Modes.Ordered
			if e.Modes.Kept {
				ordered = e.Asked
			}
			want := []any{e.ZoneHeld || slices.Contains(e.Held, relay), mode, zone.OrderOf(ordered)}
			require.Equal(t, want, []any{stay.Held, stay.Mode, cmp.Or(stay.OrderedMode, plan.Normal)}, what)
			if mode == plan.FastTrip && i.feeder != nil {
				fastSure++
				require.Equal(t, zone.Ends(e.Modes.In), i.feeder, what)
			}
		}
	}
	t.Logf("%d switches; asked %d, sure of %d groups, %d holds and %d fast trips", s.switches, asked, sure, heldSure, fastSure)
	require.Positive(t, min(s.switches, sure, heldSure), "relays move, and doubt is not all that the record says")
}
