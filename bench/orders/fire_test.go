package main

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// shownWellInside reports whether an API showed a period's feeder as protected, over a second from either end.
// None does while a relay is out of reach, though that relay may vouch for the period afterwards.
func (s *fireSeason) shownWellInside(p *period) bool {
	return slices.ContainsFunc(s.claims, func(c claim) bool {
		return s.plan.Zones[c.feeder].Name == p.feeder && c.from.Sub(p.from) > time.Second && p.to.Sub(c.to) > time.Second
	})
}

func TestAFireSeasonAgreesWithTheEmulatorsLogs(t *testing.T) {
	sweeptest.Long(t)
	t.Parallel()
	s := &fireSeason{}
	s.deployment = &deployment{options: options{programs: t.TempDir(), fire: true, amendments: 2, feeders: 24, yards: 6, seed: 7, rest: time.Second}}
	build(t, "-o", s.programs, "../../cmd/...")
	defer s.close()
	require.NoError(t, s.play(t.Context(), t.Output()))
	logs, err := s.readLogs()
	require.NoError(t, err)
	periods, err := s.readHistory()
	require.NoError(t, err)
	long := slices.IndexFunc(periods, func(p period) bool {
		return p.achieved == plan.FastTrip && p.to.Sub(p.from) > 20*time.Second && s.shownWellInside(&p)
	})
	require.NotEqual(t, -1, long)

	t.Run("a forged history is caught", func(t *testing.T) {
		for name, forge := range map[string]func(*period){
			"another mode":      func(p *period) { p.achieved = plan.Normal },
			"no cause":          func(p *period) { p.achieved = unknown },
			"a false cause":     func(p *period) { p.doubt = "the record has been edited" },
			"a false exception": func(p *period) { p.exceptions = p.feeder + ".R1 was on group 1" },
			"a gap":             func(p *period) { p.from = p.from.Add(time.Millisecond) },
			"no order":          func(p *period) { p.orders = nil },
			"another's orders":  func(p *period) { p.by = slices.Repeat([]string{engineer}, len(p.by)) },
			"a false exception beside another relay's silence": func(p *period) {
				p.exceptions, p.doubt = p.feeder+".R1 was on group 1", "not every relay vouches for its group"
			},
		} {
			forged := slices.Clone(periods)
			forge(&forged[long])
			require.Len(t, s.wrongPeriods(logs, forged), 1, name)
		}
	})
	t.Run("a lapse that nothing showed is caught", func(t *testing.T) {
		p := periods[long]
		head := &s.plan.ZoneNamed(p.feeder).Relays[0]
		stays := logs[head.Name]
		next := slices.IndexFunc(stays, func(later stay) bool { return later.Time.After(p.from.Add(time.Second)) })
		logs[head.Name] = slices.Insert(stays, next, stay{Time: p.from.Add(time.Second), Group: head.Default()}, stay{Time: p.to.Add(-time.Second), Group: stays[next-1].Group})
		require.NotEmpty(t, s.wrongClaims(logs))
		require.Len(t, s.wrongPeriods(logs, periods), 1)
	})
	t.Run("feeders that reclose, and that no order names, are caught", func(t *testing.T) {
		require.ErrorContains(t, s.checkStopped(s.plan.Zones), "still recloses")
		_, err := s.checkNamed(t.Context(), s.orders[0])
		require.ErrorContains(t, err, "falls short")
	})
}
