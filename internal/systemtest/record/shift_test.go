package record_test

import (
	"encoding/json"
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
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

var (
	shiftSeeds = flag.Int("shift.seeds", 2, "how many `seeds` TestAShiftOfOperators plays")
	shiftFirst = flag.Int("shift.first", 1, "its first `seed`")
)

const shiftLength = 20 * time.Second

// given is an order, and its answer. Its reason is like no other's, so any trace of it can be told.
type given struct {
	// kind is hold, release or mode.
	kind, by, reason string
	// path is that of the thing, and id its hold's. relay is -1 but for a hold on one.
	path, id, mode string
	relay          int
	zones          []int
	// malformed is set for one that must be refused.
	malformed bool
	from, to  time.Time
	rig.Answer
}

// moment is the groups of a zone's devices, from a time on.
type moment struct {
	at     time.Time
	groups []plan.Group
}

// shift is some operators at work while zones fail, and all that they were told.
type shift struct {
	*rig.Cluster
	network *rig.Network
	end     time.Time

	mu       sync.Mutex
	orders   []*given
	late     []given
	readings []reading
	// troubled has the spans in which each zone, or the way to it, was failing.
	troubled map[int][][2]time.Time
	// history is read from the emulated relays themselves.
	history [][]moment
}

type reading struct {
	zone     int
	from, to time.Time
	describe.Zone
}

// For operators at length, run `go test ./internal/systemtest/record -run AShift -shift.seeds 100 -timeout 2h`.
func TestAShiftOfOperators(t *testing.T) {
	t.Parallel()
	for seed := *shiftFirst; seed < *shiftFirst+sweeptest.Size(*shiftSeeds, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				n := rig.NewNetwork(w)
				s := &shift{Cluster: rig.DeployedOn(t, n, rig.FourFeeders, nil).Run(), network: n, troubled: map[int][][2]time.Time{}}
				s.play(uint64(seed))
				s.judge()
				s.judgeLate()
			})
		})
	}
}

func (s *shift) play(seed uint64) {
	dice := func(stream int) *rand.Rand { return rand.New(rand.NewPCG(seed, uint64(stream))) }
	s.end, s.history = time.Now().Add(shiftLength), make([][]moment, len(s.Plan.Zones))
	over := make(chan struct{})
	var watching, working sync.WaitGroup
	watching.Go(func() { s.watch(over) })
	defer watching.Wait()
	defer close(over)
	for i, name := range []string{"Ada", "Bo", "Bo", "Цветана"} { // two desks share a name
		working.Go(func() { s.work(dice(i), name, i) })
	}
	s.fail(dice(-1))
	working.Wait()
	s.Await("every zone at rest", func() bool {
		return !slices.ContainsFunc(s.Operator.API.Client.Summaries(s.T.Context()), func(z describe.Summary) bool {
			return z.State != picture.Live || z.Change != nil || z.Silent > 0
		})
	})
	time.Sleep(time.Second)
}

// watch reads every device, more often than any can change its group.
func (s *shift) watch(over <-chan struct{}) {
	for {
		for z := range s.Plan.Zones {
			groups := s.groupsOf(z)
			if past := s.history[z]; len(past) == 0 || !slices.Equal(past[len(past)-1].groups, groups) {
				s.history[z] = append(past, moment{time.Now(), groups})
			}
		}
		select {
		case <-over:
			return
		case <-time.After(sampled):
		}
	}
}

func (s *shift) groupsOf(zone int) []plan.Group {
	groups := make([]plan.Group, len(s.Plan.Zones[zone].Relays))
	for r := range groups {
		groups[r] = s.Relays[node.Relay(zone, r)].Group()
	}
	return groups
}

func upTo(dice *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(dice.Int64N(int64(most)))
}

// fail brings one failure after another, and mends each.
func (s *shift) fail(dice *rand.Rand) {
	for time.Sleep(upTo(dice, time.Second)); time.Now().Before(s.end); time.Sleep(upTo(dice, 2*time.Second)) {
		zone := s.Plan.Zones[dice.IntN(len(s.Plan.Zones))]
		zones, agents, from := []int{zone.Index}, node.Agents(zone), time.Now()
		restart := func(ids ...node.ID) func() {
			for _, id := range ids {
				s.Stops[id]()
			}
			return func() {
				for _, id := range ids {
					s.Start(id)
				}
			}
		}
		var mend func()
		switch dice.IntN(8) {
		case 0, 6, 7:
			mend = s.network.Cut(agents...)
		case 1:
			mend = s.network.Cut(rig.Pick(dice, agents...))
		case 2:
			mend = restart(agents[dice.IntN(len(agents)):]...)
		case 3:
			mend = s.network.Cut(node.Relay(zone.Index, dice.IntN(len(zone.Relays))))
		case 4:
			mend, zones = s.network.Cut(rig.Operator), s.everyZone()
		default:
			s.network.Spoil(5*time.Millisecond, 30*time.Millisecond, 0.1)
			mend, zones = func() { s.network.Spoil(0, 0, 0) }, s.everyZone()
		}
		if len(zones) > 1 {
			time.Sleep(upTo(dice, 2*time.Second))
		} else {
			time.Sleep(upTo(dice, 6*time.Second))
		}
		mend()
		for _, z := range zones {
			s.troubled[z] = append(s.troubled[z], [2]time.Time{from, time.Now()})
		}
	}
}

func (s *shift) everyZone() (zones []int) {
	for z := range s.Plan.Zones {
		zones = append(zones, z)
	}
	return zones
}

func (s *shift) work(dice *rand.Rand, name string, desk int) {
	for turn := 0; time.Now().Before(s.end); turn++ {
		time.Sleep(upTo(dice, 300*time.Millisecond))
		g := &given{by: name, reason: fmt.Sprintf("order %d-%d", desk, turn), relay: -1, zones: []int{dice.IntN(len(s.Plan.Zones))}}
		query := url.Values{"by": {g.by}, "reason": {g.reason}, "wait": {rig.Pick(dice, "2ms", "300ms", "2s", "2s")}}
		switch dice.IntN(10) {
		case 0, 1, 2:
			s.hold(dice, g, query)
		case 3, 4, 5, 6:
			s.release(dice, g, query)
		case 7, 8:
			s.orderMode(dice, g, query)
		default:
			s.read(g.zones[0])
		}
	}
}

func (s *shift) give(g *given, method, path string, query url.Values, body string) {
	for try := 1; ; try++ {
		g.from = time.Now()
		g.Answer = s.Call(method, path+"?"+query.Encode(), body)
		if g.to = time.Now(); g.kind != "mode" || g.Code != reply.Late || try == 3 {
			break
		}
		// The manual has a client repeat it. A new reason shows if the refused try has acted.
		s.mu.Lock()
		s.late = append(s.late, *g)
		s.mu.Unlock()
		g.reason += " again"
		query.Set("reason", g.reason)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.orders = append(s.orders, g)
}

func (s *shift) hold(dice *rand.Rand, g *given, query url.Values) {
	zone := s.Plan.Zones[g.zones[0]]
	g.kind, g.path, g.id = "hold", s.ZonePath(zone.Index), fmt.Sprintf("%x", dice.Uint64())
	switch dice.IntN(3) {
	case 0:
		g.relay = dice.IntN(2)
		g.path = "/v1/relays/" + url.PathEscape(zone.Relays[g.relay].Name)
	case 1:
		site := rig.Pick(dice, slices.DeleteFunc(slices.Clone(s.Plan.Sites), func(site plan.Site) bool { return site.Transfer || len(site.Zones) == 0 })...)
		g.path, g.zones = "/v1/sites/"+url.PathEscape(site.Name), site.Zones
	}
	query.Set("id", g.id)
	s.give(g, "PUT", g.path+"/hold", query, "")
	if repeat := *g; dice.IntN(3) == 0 {
		time.Sleep(upTo(dice, time.Second))
		s.give(&repeat, "PUT", g.path+"/hold", query, "")
	}
}

// release is of one of the latest holds, whoever's it is and whatever became of it.
func (s *shift) release(dice *rand.Rand, g *given, query url.Values) {
	s.mu.Lock()
	holds := s.where(func(o *given) bool { return o.kind == "hold" })
	s.mu.Unlock()
	if len(holds) == 0 {
		return
	}
	hold := rig.Pick(dice, holds[max(0, len(holds)-6):]...)
	g.kind, g.path, g.zones, g.relay = "release", hold.path, hold.zones, hold.relay
	if dice.IntN(4) > 0 {
		g.id = hold.id
		query.Set("id", g.id)
		query.Set("anyones", rig.Pick(dice, "true", "true", "false"))
	}
	s.give(g, "DELETE", g.path+"/hold", query, "")
}

func (s *shift) orderMode(dice *rand.Rand, g *given, query url.Values) {
	g.kind, g.mode = "mode", rig.Pick(dice, plan.Normal, plan.Normal, plan.FastTrip)
	body := rig.Object{"mode": g.mode}
	switch dice.IntN(8) {
	case 0, 1, 2:
		g.zones = s.everyZone()
	case 3:
		g.malformed, body["zones"] = true, nil
	case 4:
		g.malformed, body["zones"] = true, []string{"no such feeder"}
	case 5:
		body["zones"] = []string{s.Plan.Zones[g.zones[0]].Name, "no such feeder"}
	default:
		body["zones"] = []string{s.Plan.Zones[g.zones[0]].Name}
	}
	text, err := json.Marshal(body)
	require.NoError(s.T, err)
	s.give(g, "PUT", "/v1/mode", query, string(text))
}

func (s *shift) read(zone int) {
	r := reading{zone: zone, from: time.Now()}
	r.Zone = rig.Decoded[describe.Zone](s.Cluster, "GET", s.ZonePath(zone)+"?wait=1s", "")
	r.to = time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readings = append(s.readings, r)
}

func (s *shift) where(fits func(*given) bool) []*given {
	return slices.DeleteFunc(slices.Clone(s.orders), func(g *given) bool { return !fits(g) })
}
