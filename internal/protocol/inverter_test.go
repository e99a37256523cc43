package protocol_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

func TestAnInverterThatTakesNoWriteIsFreedWithoutACoordinator(t *testing.T) {
	for _, failsAfter := range []time.Duration{-5 * time.Second, 0, 2 * time.Second, 5 * time.Second} {
		w := newWorld(3)
		w.setOutput(100)
		w.run(5 * time.Second)
		solar := w.members[solarSite]
		limited := solar.limit
		fail := func() { solar.inverter.Fail(model.Failures{Writes: model.WritesRefused}) }
		if failsAfter < 0 {
			fail()
			w.run(-failsAfter)
		}
		w.cutAgents()
		w.run(max(0, failsAfter))
		require.Equal(t, limited, solar.limit)
		fail()
		w.run(15*time.Second - max(0, failsAfter))
		require.Greater(t, solar.limit, limited, "its writes failed %v after the agents went", failsAfter)
	}
}

// pacedPlant reaches the site's inverter as a gateway does: a request at a time, with
// three to a reading, a reading on each side of a write, and polls in between.
type pacedPlant struct {
	*member
	command *device.SiteCommand
	// requests are those left of a command or a poll. The first may go at next.
	requests []func()
	polling  bool
	// ignores has the inverter accept each write, even a renewal, and do nothing.
	ignores bool
	next    node.Time
	// gap is the time between requests. None is made in a rest.
	gap       time.Duration
	restUntil node.Time
	// withheld is set while its driver may write nothing unasked.
	withheld bool
}

// pace restarts the site's node behind a pacedPlant.
func (w *world) pace() *pacedPlant { return w.paceWith(device.SiteSpec{ReadsRestart: true}) }

// paceWith is pace, with what the node is told of its inverter.
func (w *world) paceWith(spec device.SiteSpec) *pacedPlant {
	p := &pacedPlant{member: w.members[solarSite], gap: 200 * tick}
	spec.WriteBound = 500 * tick
	p.machine, p.due, p.inverter.Report = site.Start(w.now, p.config(), site.SpecOf(w.plan, 0), spec, p), 0, nil
	return p
}

func (p *pacedPlant) Do(command device.SiteCommand) { p.command = &command }
func (p *pacedPlant) Rest(until node.Time)          { p.restUntil = until }
func (p *pacedPlant) Withhold(withheld bool)        { p.withheld = withheld }

func (p *pacedPlant) run(d time.Duration) {
	for end := p.w.now + d; p.w.now < end; {
		if p.w.run(tick); p.machine == nil || p.w.now < p.next {
			continue
		}
		if c := p.command; c != nil && (p.polling || len(p.requests) == 0) {
			p.command, p.requests, p.polling = nil, nil, false
			p.carry(*c)
		} else if len(p.requests) == 0 {
			p.poll()
		}
		if p.w.now < p.restUntil {
			if p.requests = nil; !p.polling {
				p.machine.(*site.Site).Answered(p.w.now, device.SiteAnswer{})
				p.due = 0
			}
			continue
		}
		request := p.requests[0]
		p.requests, p.next = p.requests[1:], p.w.now+p.gap
		request()
	}
}

func (p *pacedPlant) read(then func(*site.Site, *device.SiteReading)) {
	part := func() { p.inverter.Read() }
	p.requests = append(p.requests, part, part, func() {
		then(p.machine.(*site.Site), new(p.inverter.Read()))
		p.due = 0
	})
}

func (p *pacedPlant) poll() {
	p.polling = true
	p.read(func(s *site.Site, r *device.SiteReading) { s.Changed(p.w.now, r) })
}

func (p *pacedPlant) carry(c device.SiteCommand) {
	done := func(s *site.Site, r *device.SiteReading) {
		s.Answered(p.w.now, device.SiteAnswer{Outcome: device.Done, Reading: r})
	}
	if !c.Write {
		p.read(done)
		return
	}
	p.read(func(s *site.Site, before *device.SiteReading) {
		p.next += p.gap
		if p.ignores {
			p.read(func(s *site.Site, _ *device.SiteReading) { s.Answered(p.w.now, device.SiteAnswer{}) })
			return
		}
		switch p.inverter.Write(c) {
		case device.Done:
			p.read(done)
		case device.Refused:
			s.Answered(p.w.now, device.SiteAnswer{Outcome: device.Refused, Reading: before})
		default:
			s.Answered(p.w.now, device.SiteAnswer{})
			p.poll() // a new connection's, before the node's next step
		}
	})
}

// limitedSlowly returns a paced site under a limit. Its output wavers, so its stamps are fresh and its promises long.
func limitedSlowly() (p *pacedPlant, run func(time.Duration)) {
	w := newWorld(3)
	p = w.pace()
	run = func(d time.Duration) {
		for range d / (100 * tick) {
			w.setOutput(100 + int(w.now/(100*tick)%50))
			p.run(100 * tick)
		}
	}
	run(8 * time.Second)
	return p, run
}

func (w *world) cutAgents() {
	for id, m := range w.members {
		m.cut = id.Role() == node.RoleAgent
	}
}

// The agents go at each moment between two renewals, and the writes fail before that or after.
func TestSlowTriesKeepNoUnwritableInverterPastFifteenSeconds(t *testing.T) {
	for _, writes := range []model.Writes{model.WritesRefused, model.WritesLost} {
		for _, failsAfter := range []time.Duration{-2 * time.Second, time.Second, 9 * time.Second} {
			t.Run(fmt.Sprint(writes, " after ", failsAfter), func(t *testing.T) {
				t.Parallel()
				for phase := time.Duration(0); phase < 3*time.Second; phase += 200 * tick {
					p, run := limitedSlowly()
					run(phase)
					if failsAfter < 0 {
						p.inverter.Fail(model.Failures{Writes: writes})
						run(-failsAfter)
					}
					require.EqualValues(t, 1, p.limit)
					p.w.cutAgents()
					run(max(0, failsAfter))
					p.inverter.Fail(model.Failures{Writes: writes})
					run(15*time.Second - max(0, failsAfter))
					require.EqualValues(t, 2, p.limit, "the agents went at %v", phase)
				}
			})
		}
	}
}

// Each of these once kept an inverter past 15 s, since its node needed a write to work, or to fail in time.
func TestNoRequestKeepsAnInverterPastFifteenSeconds(t *testing.T) {
	restart := func(p *pacedPlant) *pacedPlant { return p.w.pace() }
	for name, c := range map[string]struct {
		writes model.Writes
		// after comes 2 s after the agents have gone.
		before func(*pacedPlant)
		after  func(*pacedPlant) *pacedPlant
	}{
		"one request a second":            {writes: model.WritesLost, before: func(p *pacedPlant) { p.gap = time.Second }},
		"ignored writes":                  {writes: model.WritesIgnored, before: func(p *pacedPlant) { p.ignores = true }},
		"a restart":                       {writes: model.WritesSound, after: restart},
		"a restart, and writes that fail": {writes: model.WritesLost, after: restart},
		"reached again late":              {writes: model.WritesRefused, before: func(p *pacedPlant) { p.next += 9 * time.Second }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for phase := time.Duration(0); phase < 3*time.Second; phase += 300 * tick {
				p, run := limitedSlowly()
				run(phase)
				if c.before != nil {
					c.before(p)
				}
				p.inverter.Fail(model.Failures{Writes: c.writes})
				p.run(time.Second)
				require.EqualValues(t, 1, p.limit)
				p.w.cutAgents()
				p.run(2 * time.Second)
				if c.after != nil {
					p = c.after(p)
				}
				p.run(13 * time.Second)
				require.EqualValues(t, 2, p.limit, "the agents went at %v", phase)
			}
		})
	}
}

// logged runs for a time, while its owner's logger reads the inverter each second.
func (p *pacedPlant) logged(d time.Duration) {
	for range d / time.Second {
		p.inverter.Read()
		p.run(time.Second)
	}
}

// Only an inverter whose timer runs out under reads is limited.
func TestAnInverterThatALoggerReadsIsFreedInFifteenSeconds(t *testing.T) {
	for phase := time.Duration(0); phase < 3*time.Second; phase += 300 * tick {
		p, run := limitedSlowly()
		run(phase)
		p.w.cutAgents()
		p.logged(15 * time.Second)
		require.EqualValues(t, 2, p.limit, "still held back")
	}
}

// A renewal with a fresh stamp gives the longest promise, and the rounding of each later revert time adds to it.
func TestTheLongestPromiseLeavesTimeForAWriteThatFails(t *testing.T) {
	for failsAfter := time.Duration(0); failsAfter < plan.Promise; failsAfter += time.Second {
		p, _ := limitedSlowly()
		p.renewOnce()
		p.run(failsAfter)
		p.inverter.Fail(model.Failures{Writes: model.WritesLost})
		p.run(15*time.Second - failsAfter)
		require.EqualValues(t, 2, p.limit, "its writes failed after %v", failsAfter)
	}
}

// renewOnce silences the agents after one more renewal, with a stamp of that instant.
func (p *pacedPlant) renewOnce() *usurper {
	u := p.w.usurp(p.w.leader, p.w.latest.Term)
	u.link.Send(p.w.now, solarSite, &wire.SiteGrant{Term: u.term, Renew: true, Ask: true, Stamp: p.w.now, Certificate: u.certify(3)})
	return u
}

// Each report's promise must be kept from then on, whatever the node does or leaves undone.
func TestAnInverterThatStopsTakingWritesKeepsWhatWasPromised(t *testing.T) {
	for _, writes := range []model.Writes{model.WritesSound, model.WritesRefused, model.WritesLost} {
		for _, killed := range []bool{false, true} {
			p, _ := limitedSlowly()
			u := p.renewOnce()
			for u.standing = nil; u.standing == nil; {
				p.run(tick)
			}
			require.EqualValues(t, 1, u.standing.Cap)
			require.Greater(t, u.standing.Remaining, 5*time.Second)
			if p.inverter.Fail(model.Failures{Writes: writes}); killed {
				p.machine = nil
			}
			p.run(u.standing.Remaining - 2*tick)
			require.EqualValues(t, 1, p.limit, "writes %q, killed %t", writes, killed)
		}
	}
}

// A promise must also outlast the slow write that renews it, or the relays would go to and fro.
func TestASlowInverterIsTrustedAgainOnceItTakesWrites(t *testing.T) {
	for _, writes := range []model.Writes{model.WritesRefused, model.WritesLost} {
		p, run := limitedSlowly()
		p.inverter.Fail(model.Failures{Writes: writes})
		run(20 * time.Second)
		require.Equal(t, []plan.Group{3, 3, 3}, p.w.groups())
		p.inverter.Fail(model.Failures{})
		run(6 * time.Second)
		for range 600 {
			require.Equal(t, []plan.Group{2, 2, 2}, p.w.groups(), "writes were %s", writes)
			p.run(100 * tick) // with a steady output, only renewals bring reports
		}
	}
}

// A second renewal, as from another zone, comes while the first is being written. A write takes up to 1.6 s.
func TestAZoneWaitsForOneWriteOfASlowInverter(t *testing.T) {
	p, _ := limitedSlowly()
	u := p.renewOnce()
	p.run(5 * time.Second)
	u.standing = nil
	for range 2 {
		u.link.Send(p.w.now, solarSite, &wire.SiteGrant{Term: u.term, Renew: true, Ask: true, Stamp: p.w.now})
		p.run(900 * tick)
	}
	require.NotNil(t, u.standing, "the first write is not reported")
	require.Greater(t, u.standing.Remaining, 10*time.Second)
}

// The leader's first words reach the node long before the inverter's do.
func TestARestartedSiteSaysAndWritesNothingUntilItHasReadItsInverter(t *testing.T) {
	for output, limit := range map[int]plan.Level{400: 1, 900: 2} {
		w := newWorld(3)
		w.setOutput(output)
		w.run(time.Second)
		p := w.pace()
		p.next, w.events = w.now+2*time.Second, nil
		for p.w.now < p.next-tick {
			p.run(tick)
			require.False(t, p.command != nil && p.command.Write)
		}
		require.NotContains(t, strings.Join(w.events, ""), "saved")
		p.run(10 * time.Second)
		story := strings.Join(w.events, "")
		require.Contains(t, story, "status 1 saved")
		require.NotContains(t, story, "may give")
		require.Equal(t, limit, p.limit)
	}
}

// A node that has no reading reports nothing, so a new leader has no stamp with which to renew it.
func TestAnUnwritableInverterIsGovernedAgainWhenTheAgentsReturn(t *testing.T) {
	for _, failsAfter := range []time.Duration{-5 * time.Second, 2 * time.Second} {
		for away := 4 * time.Second; away <= 22*time.Second; away += 3 * time.Second {
			p, run := limitedSlowly()
			if failsAfter < 0 {
				p.inverter.Fail(model.Failures{Writes: model.WritesLost})
				run(-failsAfter)
			}
			p.w.cutAgents()
			run(max(0, failsAfter))
			p.inverter.Fail(model.Failures{Writes: model.WritesLost})
			run(away - max(0, failsAfter))
			p.inverter.Fail(model.Failures{})
			for _, m := range p.w.members {
				m.cut = false
			}
			run(6 * time.Second)
			require.Equal(t, []plan.Group{2, 2, 2}, p.w.groups(), "writes failed after %v, and the agents were away for %v", failsAfter, away)
		}
	}
}

// No relay relies on a limit that is not written, so nothing that the inverter forgets can matter.
func TestAnInverterThatIsOnlyReadCountsAtNameplate(t *testing.T) {
	w := newWorld(3)
	p := w.paceWith(device.SiteSpec{OnlyRead: true})
	p.run(5 * time.Second) // the last life's limit and leases end
	for output := range 20_000 {
		w.setOutput(100 + output/5000%2*800)
		p.run(tick)
		require.False(t, p.command != nil && p.command.Write)
		require.Equal(t, []plan.Group{3, 3, 3}, w.groups())
	}
	require.Contains(t, strings.Join(w.events, ""), "saved")
}

// Nothing is written until a leader has spoken to the gateway. Its machine may have been replaced, and the limit be its successor's.
func TestANodeThatNoLeaderHasSpokenToWritesNothing(t *testing.T) {
	p, _ := limitedSlowly()
	p.cut = true
	p = p.w.pace()
	for range 10 {
		p.inverter.Write(device.SiteCommand{Write: true, Level: 1, Revert: device.UsualRevert})
		for range 3000 {
			p.run(tick)
			require.False(t, p.command != nil && p.command.Write)
			require.True(t, p.withheld)
		}
	}
	p.cut = false
	p.run(5 * time.Second)
	require.False(t, p.withheld, "a leader has spoken")
}
