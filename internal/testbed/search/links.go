package search

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// One seed in linkEvery has a link, or a load on it, that the zone must work around and cannot wait out.
const linkEvery = 20

// slowSpell is added to those seeds, for a link to stay slow after the storm.
const slowSpell = 25 * time.Second

// One seed in 20 has a leader that loses the field for good, a site whose link stays slow, 90 holds of the largest size, or
// such links among other failures.
//
//reference:testbed What a seed draws
func (s *script) badLink(turn uint64) {
	[]func(){s.leaderLosesTheField, s.siteStaysSlow, s.largestState, s.linksFailTogether}[turn%4]()
}

// linksFailTogether mixes such links with other failures.
func (s *script) linksFailTogether() {
	for range 1 + s.IntN(4) {
		s.cutFromTheField(s.moment())
		s.slowSite(s.moment(), s.length())
		oneOf(s.Rand, plots...)(s, s.moment())
	}
	s.leadersLoseSome(s.moment())
}

// leaderLosesTheField leaves a leader its followers alone, for good.
func (s *script) leaderLosesTheField() {
	s.forGood(s.moment()/2, "partition", "target = \"leader\"\ncount = 100\nfield_only = true\none_way = %t", s.chance(0.5))
}

func (s *script) cutFromTheField(at time.Duration) {
	s.event(at, s.length(), "partition", "target = %q\ncount = %d\nfield_only = true\none_way = %t", oneOf(s.Rand, "leader", "leader", "agent"), s.count(), s.chance(0.5))
}

func (s *script) slowSite(at, length time.Duration) {
	s.event(at, length, "slow_link", "target = \"site\"\ncount = %d\ndelay = %q", s.count(), s.span(300*time.Millisecond, 3*time.Second))
}

// siteStaysSlow does that once the sites are at rest, so that every switch is the link's doing.
func (s *script) siteStaysSlow() {
	at := s.rough
	s.rough += slowSpell
	s.slowSite(at, slowSpell)
}

// largestState has nearly as many holds as a zone takes, with the longest words, while agents start again or fall behind.
func (s *script) largestState() {
	const holds = 90
	for i := time.Duration(0); i < holds && !s.operating; i++ {
		s.forGood(i*10*time.Millisecond, "hold", "target = \"zone\"\ncount = 100\nwordy = true")
	}
	at := 2*time.Second + s.moment()/2
	if s.chance(0.3) {
		s.badNetwork(at, s.length())
	}
	switch s.IntN(3) {
	case 0:
		s.event(at, s.blink(), "kill", "target = \"agent\"\ncount = 100")
	case 1:
		s.loseDisk(at, s.blink(), oneOf(s.Rand, "leader", "agent"))
	default:
		s.event(at, s.length(), "partition", "target = \"agent\"\ncount = %d", s.feeders)
	}
}

// Of cellularEvery seeds, one has gateways behind NAT, one has metered links, and one has both. The number is prime, so that they meet every plot.
const cellularEvery = 13

const copiedEvery = 17

// cellular takes no draw, so the rest of the seed is as it would be without it.
//
// Whatever else it draws, one seed in 13 has nodes behind NAT, another has metered links, and a third has both.
// Of any seven seeds, three have each substation's relays in one process, two have most of them there, and two have a process for each.
// In one seed of 17, a relay's node runs twice while it is cut off.
//
//reference:testbed What a seed draws
func (s *script) cellular(seed uint64) {
	share := []float64{0.3, 1}[seed/cellularEvery%2]
	s.line("\n[links]\nserved = %v", [...]float64{1, 0, 0.7, 1, 0, 1, 0.7}[seed%7])
	path, awkward := s.pathOf(seed)
	if awkward {
		s.line("tags = true")
	}
	if awkward && path != "" {
		s.line("path = %q", path)
	} else if quietGrid(seed) || seed%cellularEvery == 2 {
		s.line("quiet = 1")
	}
	if s.hasStandbys(seed) {
		s.line("standby = %v", s.standbyShare(seed))
	}
	if s.reloadsStandbys(seed) {
		s.line("unaware = 0.5")
	}
	s.errands(seed)
	if seed%copiedEvery == 11 {
		s.line("copied = true")
	}
	switch seed % cellularEvery {
	case 5:
		s.line("nat = %v", share)
	case 9:
		s.line("metered = %v", share)
	case 12:
		s.line("nat = 1\nmetered = %v", share)
	}
}

// In a quarter of the seeds the operator keeps reading every agent, and the agents tell each other their clocks, 100 ms to 1 s apart.
//
//reference:testbed What a seed draws
func (s *script) errands(seed uint64) {
	own := script{Rand: timeline.Dice(seed).For(61).Rand()}
	if own.IntN(4) == 0 {
		s.line("errands_every = %q", own.span(100*time.Millisecond, time.Second))
	}
}
