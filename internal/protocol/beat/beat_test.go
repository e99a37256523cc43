package beat

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const tick, every = time.Millisecond, 150 * time.Millisecond

// site is a process, whose datagrams take a tick.
type site struct {
	*Loop
	now  *node.Time
	due  node.Time
	load float64
	sent [][]byte
}

func (s *site) Now() node.Time              { return *s.now }
func (s *site) Waiting() float64            { return 0 }
func (s *site) Load() float64               { return s.load }
func (s *site) StepBy(at node.Time)         { s.due = min(s.due, at) }
func (s *site) Send(_ node.ID, data []byte) { s.sent = append(s.sent, bytes.Clone(data)) }
func (s *site) Emit(node.Event)             {}

type keys struct {
	node.Keys
	node.Rotating
	generation uint64
}

func (k *keys) Generation() uint64 { return k.generation }

// end is a node, with its end of a bond.
type end struct {
	Bond
	member *Member
	state  State
	lapsed bool
	until  func() node.Time
	asked  int
	keys   keys
	woken  []node.Time
}

func (e *end) word() Word {
	return e.Tell(e.member, e.member.Config.ID, Claim{Holds: func() bool {
		e.asked++
		return !e.lapsed
	}, Until: e.until})
}

func (e *end) lapse() {
	e.lapsed = true
	e.member.Stir()
}

func (e *end) hear(w Word) {
	e.Hear(e.member, &link.Message{From: e.member.Config.ID, Trip: 2 * tick}, w, every)
}

// rig has some zones, each with a node in both of two processes.
type rig struct {
	now          node.Time
	near, far    *site
	here, there  []*end
	cut          bool
	beats, bytes int
}

func (r *rig) site(name string) *site {
	s := &site{now: &r.now}
	s.Loop = New(s, sha256.Sum256([]byte(name)))
	return s
}

func (s *site) node(zone int) *end {
	e := new(end)
	e.member = &Member{
		Loop: s.Loop, Config: &node.Config{ID: node.Agent(zone, 0), Outside: s, Keys: &e.keys},
		Now: s.Now, State: func() State { return e.state }, Wake: func() { e.woken = append(e.woken, *s.now) },
	}
	return e
}

func newRig(zones int) *rig {
	r := &rig{now: time.Hour}
	r.near, r.far = r.site("near"), r.site("far")
	r.populate(zones)
	r.run(2 * time.Second)
	for _, e := range r.here {
		e.woken = nil
	}
	return r
}

func (r *rig) populate(zones int) {
	for zone := range zones {
		r.here, r.there = append(r.here, r.near.node(zone)), append(r.there, r.far.node(zone))
		r.join(zone)
	}
}

func (r *rig) join(zone int) {
	r.there[zone].hear(r.here[zone].word())
	r.here[zone].hear(r.there[zone].word())
	r.there[zone].hear(r.here[zone].word())
}

func (r *rig) run(d time.Duration) {
	for range d / tick {
		r.now += tick
		for _, way := range [][2]*site{{r.near, r.far}, {r.far, r.near}} {
			for _, datagram := range way[0].sent {
				r.beats, r.bytes = r.beats+1, r.bytes+len(datagram)
				if !r.cut {
					way[1].Receive(datagram)
				}
			}
			way[0].sent = nil
		}
		for _, s := range []*site{r.near, r.far} {
			if r.now >= s.due {
				s.due = node.Never
				s.StepBy(s.Step())
			}
		}
	}
}

// held runs until the far process has sent a beat, and keeps that from the near one.
func (r *rig) held() []byte {
	for len(r.far.sent) == 0 {
		r.run(tick)
	}
	datagram := r.far.sent[0]
	r.far.sent = nil
	return datagram
}

func TestAThousandIdleZonesCostNoMoreBeatsThanThree(t *testing.T) {
	cost := func(zones int) (beats, bytes int) {
		r := newRig(zones)
		r.beats, r.bytes = 0, 0
		r.run(10 * time.Second)
		for _, e := range r.here {
			require.Empty(t, e.woken)
			require.Greater(t, e.Watch.Stood(r.now), r.now-every)
		}
		return r.beats, r.bytes
	}
	few, fewBytes := cost(3)
	many, manyBytes := cost(1000)
	require.InDelta(t, few, many, 2)
	require.LessOrEqual(t, many, 410)
	require.InEpsilon(t, fewBytes, manyBytes, 0.15)
}

func (r *rig) requireOnlyTheFirstEnds(t *testing.T, end func()) {
	ended := r.now
	r.here[0].member.Stir()
	r.there[0].member.Stir()
	end()
	for range 1000 {
		r.run(tick)
		if r.here[0].state == Running && r.here[0].keys.generation == 0 {
			require.LessOrEqual(t, r.here[0].Watch.Stood(r.now), ended)
		}
	}
	require.False(t, r.here[0].Watch.Open())
	require.LessOrEqual(t, r.here[0].Watch.Stood(r.now), ended+every)
	require.NotEmpty(t, r.here[0].woken)
	for _, e := range r.here[1:] {
		require.True(t, e.Watch.Vouched())
		require.Empty(t, e.woken)
	}
}

func TestAPledgeThatIsNoLongerTrueIsNotVouchedFor(t *testing.T) {
	r := newRig(5)
	r.requireOnlyTheFirstEnds(t, func() { r.there[0].lapsed = true })
	r.there[0].lapsed = false
	r.run(time.Second)
	require.False(t, r.here[0].Watch.Open(), "it has ended for good")
	r.join(0)
	require.True(t, r.here[0].Watch.Vouched())
}

func TestAPledgeEndsOnTimeThoughItsNodeIsNotStirred(t *testing.T) {
	r := newRig(5)
	until := r.now + time.Second
	r.there[0].End()
	r.there[0].until = func() node.Time { return until }
	r.join(0)
	r.run(time.Second)
	require.True(t, r.here[0].Watch.Vouched())
	r.run(time.Second)
	require.False(t, r.here[0].Watch.Open())
	require.LessOrEqual(t, r.here[0].Watch.Stood(r.now), until)
}

func TestABeatAsksOnlyTheNodesThatHaveBeenStirred(t *testing.T) {
	r := newRig(3)
	r.there[0].asked, r.there[1].asked = 0, 0
	r.there[0].member.Stir()
	r.run(time.Second)
	require.Equal(t, []int{1, 0}, []int{r.there[0].asked, r.there[1].asked})
}

func TestNoNeighbourVouchesForANodeThatIsPausedOrGone(t *testing.T) {
	for _, state := range []State{Away, Gone} {
		r := newRig(5)
		r.requireOnlyTheFirstEnds(t, func() { r.there[0].state = state })
		require.Equal(t, state == Gone, r.here[0].Watch.Gone())
	}
}

func TestANodeThatIsCutOffHearsNothingThroughItsNeighbours(t *testing.T) {
	r := newRig(5)
	r.requireOnlyTheFirstEnds(t, func() { r.here[0].state = Away })
}

func TestNoPledgeOutlastsAChangeOfKeysAtEitherEnd(t *testing.T) {
	r := newRig(5)
	r.requireOnlyTheFirstEnds(t, func() { r.there[0].keys.generation++ })
	r = newRig(5)
	r.requireOnlyTheFirstEnds(t, func() { r.here[0].keys.generation++ })
}

func TestALateBeatShowsNothingOfTheTimeThatItWaited(t *testing.T) {
	r := newRig(3)
	late, sent := r.held(), r.now
	r.cut = true
	r.run(5 * time.Second)
	r.near.Receive(late)
	require.LessOrEqual(t, r.here[0].Watch.Stood(r.now), sent)
}

func TestTheEndOfAPledgeIsRepeatedUntilItIsRead(t *testing.T) {
	r := newRig(3)
	r.requireOnlyTheFirstEnds(t, func() {
		r.there[0].lapsed = true
		r.held()
	})
}

func TestAGapInTheListEndsEveryPledgeFromBeforeIt(t *testing.T) {
	r := newRig(mostEnded + 10)
	for _, e := range r.there[:mostEnded+1] {
		e.lapse()
	}
	r.run(time.Second)
	require.False(t, slices.ContainsFunc(r.here, func(e *end) bool { return e.Watch.Open() }))
	r.join(mostEnded + 1)
	r.run(time.Second)
	require.True(t, r.here[mostEnded+1].Watch.Vouched())
}

func TestATokenThatABeatHasOvertakenIsRefused(t *testing.T) {
	r := newRig(3)
	late := r.there[0].word()
	r.here[0].Watch.Drop()
	r.there[0].lapse()
	r.run(time.Second)
	r.here[0].hear(late)
	require.False(t, r.here[0].Watch.Open())
}

func TestAPairThatIsForgottenAndMetAgainRevivesNoPledge(t *testing.T) {
	r := newRig(1)
	r.cut = true
	r.there[0].End()
	r.run(2 * forgetAfter)
	require.Empty(t, r.far.pairs)
	r.here, r.there, r.cut = append(r.here, r.near.node(1)), append(r.there, r.far.node(1)), false
	r.join(1)
	r.run(time.Second)
	require.False(t, r.here[0].Watch.Open())
	require.True(t, r.here[1].Watch.Vouched())
}

// A beat is sealed under a secret that two processes work out from X25519 keys, which they draw as they start and never store.
// Each node names its own process's key over its own link. So a thief with a node's key can speak for that node alone.
func TestAStolenKeyVouchesForNoOtherNode(t *testing.T) {
	r := newRig(3)
	victim, dead := r.here[0].Watch, r.now
	r.cut = true
	r.run(time.Second)

	// As zone 2's node, the thief gives a pledge with the victim's number, and then beats in its own name and in the far process's.
	thief := r.site("thief")
	with := thief.pairWith(r.near.key)
	r.here[2].hear(Word{token: &token{thief.key, victim.serial, 1}})
	for _, name := range []link.BeatName{with.name, victim.pair.peerName} {
		body := codec.Append(nil, &message{count: 1 << 40, stamp: r.now, echo: r.now, from: 1, upto: victim.pair.read})
		r.near.Receive(with.seal.Seal(nil, node.Agent(2, 0), name, body))
	}
	require.Equal(t, r.now, r.here[2].Watch.Stood(r.now), "the thief speaks for its own node, or this tests nothing")
	require.LessOrEqual(t, victim.Stood(r.now), dead)

	// Nor does a pledge that it claims for the far process hide the end of the one whose number it has.
	r.here[2].hear(Word{token: &token{r.far.key, victim.serial, 1 << 50}})
	r.there[0].lapse()
	r.cut = false
	r.run(time.Second)
	require.False(t, victim.Open())
}

func TestABeatCannotBeReflectedOrAltered(t *testing.T) {
	r := newRig(3)
	datagram := r.held()
	heard := r.far.pairs[0].count
	r.far.Receive(datagram)
	require.Equal(t, heard, r.far.pairs[0].count)
	heard = r.near.pairs[0].count
	for i := 1; i < len(datagram); i++ {
		altered := bytes.Clone(datagram)
		altered[i] ^= 1
		r.near.Receive(altered)
	}
	require.Equal(t, heard, r.near.pairs[0].count)
	r.near.Receive(datagram)
	require.Greater(t, r.near.pairs[0].count, heard)
}

func TestHurriedQuestionsOfManyNodesShareABeat(t *testing.T) {
	r := newRig(100)
	r.held()
	r.run(2 * tick)
	asked, before := r.now, r.beats
	for _, e := range r.here {
		e.Watch.Await(asked, true)
	}
	r.run(3 * tick)
	require.Equal(t, 2, r.beats-before)
	for _, e := range r.here {
		require.Len(t, e.woken, 1)
		require.GreaterOrEqual(t, e.Watch.Stood(r.now), asked)
	}
}

// When a process falls silent, the zones that have work are told at once. The others are told in order, 4,000 in a second.
func TestZonesWithWorkAreToldFirstOfASilentProcess(t *testing.T) {
	r := newRig(800)
	died, busy := r.now, r.here[700]
	r.cut = true
	busy.Watch.Await(died, true)
	r.run(time.Second)
	require.InDelta(t, usualGrace, busy.woken[0]-died, float64(15*tick))
	require.Equal(t, busy.woken, r.here[0].woken)
	require.InDelta(t, 200*tick, r.here[799].woken[0]-busy.woken[0], float64(5*tick))
	r.cut = false
	r.run(time.Second)
	for _, e := range r.here {
		require.True(t, e.Watch.Vouched())
		require.Greater(t, e.woken[len(e.woken)-1], died+time.Second, "it is told that the process is back")
	}
}

func TestAProcessThatWasPausedHoldsThatAgainstNobody(t *testing.T) {
	r := newRig(3)
	r.held()
	r.now += 5 * time.Second
	r.run(time.Second)
	require.Empty(t, r.here[0].woken)
}

func TestAWatchKnowsOfABreakThatItsNodeSleptThrough(t *testing.T) {
	r := newRig(3)
	require.Greater(t, r.here[0].Watch.Unbroken(), 1500*tick)
	r.now += time.Second
	require.Zero(t, r.here[0].Watch.Unbroken())
	r.run(time.Second)
	require.InDelta(t, time.Second, r.here[0].Watch.Unbroken(), float64(50*tick))
}

func TestWaitsStretchWithTheLoadOfEitherProcess(t *testing.T) {
	r := newRig(3)
	require.Zero(t, r.here[0].Watch.Stretch())
	r.far.load = 1
	r.run(every)
	require.Equal(t, longestStretch, r.here[0].Watch.Stretch())
	require.Equal(t, longestStretch, r.there[0].member.Stretch())
	require.Zero(t, r.here[0].member.Stretch())
}

// A process lets its zones begin ten comparisons of links in a second, and as many again for zones that somebody waits for.
// Each that finds a better leader lets four more begin.
func TestComparisonsAreRationedUntilTheyFindBetterLeaders(t *testing.T) {
	r := newRig(1)
	m := r.here[0].member
	begun := func(d time.Duration, awaited bool) (count int) {
		for range d / tick {
			r.run(tick)
			for m.MayCompare(awaited) {
				count++
			}
		}
		return count
	}
	require.InDelta(t, node.Burst+50, begun(5*time.Second, false), 1)
	require.Equal(t, node.Burst, begun(tick, true))
	for range 10 {
		m.FoundBetter()
	}
	require.InDelta(t, 10*rewarded, begun(tick, false), 1)
	r.near.load = 1
	require.InDelta(t, 5, begun(5*time.Second, false), 1)
}

func TestZonesThatHearOfADeathTogetherActOnItInTurn(t *testing.T) {
	r := newRig(800)
	died := r.now
	for _, e := range slices.Backward(r.here) {
		e.Watch.Suspect()
	}
	require.True(t, r.here[799].Watch.Gone(), "one that gets work need not wait")
	r.run(100 * tick)
	require.False(t, r.here[0].Watch.Open())
	require.True(t, r.here[799].Watch.Open())
	r.run(time.Second)
	require.InDelta(t, 200*tick, r.here[799].woken[0]-died, float64(5*tick))
}
