package truegrid

import (
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// site is a source or a transfer, and what its node last said.
type site struct {
	*plan.Site
	// inGrid is its index among the grid's sites, or its transfers.
	inGrid int
	// status is what it would do, and seq counts those.
	status plan.Status
	seq    uint64
	alive  bool
	// limit was given in answer to the status numbered answered.
	limit    plan.Level
	answered uint64
	giving   plan.Status
	// status is what the scenario has scripted, less the share that a drill's cloud shades.
	scripted plan.Status
	shade    float64
	// shed is set while an island's switchgear keeps it off.
	shed bool
	// absent is set until it has been built.
	absent bool
	guard
}

// offered is what the site would do now.
func (s *site) offered() plan.Status {
	if s.stopped || s.shed || s.absent {
		return plan.Status{}
	}
	return plan.Status{Connected: s.scripted.Connected, Output: int16(math.Round(float64(s.scripted.Output) * (1 - s.shade)))}
}

func (g *Grid) addSites(station *timeline.Station) error {
	g.sites = map[node.ID]*site{}
	for i, index := range slices.Concat(g.part.Sites, g.part.Transfers, g.part.Islands)[:len(station.Sites)] {
		s := &site{Site: &station.Sites[i], inGrid: index, seq: 1, absent: station.Adds(&station.Sites[i])}
		g.sites[node.Site(s.Index)] = s
		if !s.Transfer {
			if g.sources = append(g.sources, s); g.part.Grid.Sites[index].Rotating() {
				g.machines = append(g.machines, s)
			}
			g.state.Sites = append(g.state.Sites, make([]fault.SiteState, index+1-len(g.state.Sites))...)
		} else if err := g.addSwitchgear(s); err != nil {
			return err
		}
	}
	return nil
}

// Connect puts a new site on the grid.
func (g *Grid) Connect(at time.Duration, id node.ID) {
	g.timers.Add(at, func() {
		s := g.sites[id]
		s.absent = false
		g.change(s, s.offered(), g.now)
	})
}

func (g *Grid) change(s *site, status plan.Status, scheduled time.Duration) {
	s.status, s.seq = status, s.seq+1
	g.out.Add(&history.Record{At: scheduled, Kind: history.Change, Node: node.Site(s.Index), Status: status})
	g.give(s)
	g.tell(s)
}

func (g *Grid) tell(s *site) {
	if s.alive {
		f := Feed{Node: node.Site(s.Index), At: g.now, Status: s.status, Seq: s.seq}
		if s.Transfer {
			f.Position = g.switchOf(f.Node).position
		}
		g.out.Feed(f)
	}
}

func (g *Grid) hearSite(s *site, signal *history.Record) {
	switch signal.Kind {
	case history.Start, history.Down:
		s.alive, s.limit, s.answered = signal.Kind == history.Start, 0, 0
		g.tell(s)
	case history.Limited:
		s.limit, s.answered = signal.Level, signal.Seq
	default:
	}
	g.give(s)
}

// allowed is the site's limit, if that takes account of its latest status, and else 0.
func (s *site) allowed() plan.Level {
	if !s.alive || s.answered != s.seq {
		return 0
	}
	return s.limit
}

// give sets a source's true output. A fall lowers the site's cap as soon as its node hears
// of it, so until the node has answered the latest status, its last limit may be void, and
// the output does not rise.
func (g *Grid) give(s *site) {
	if s.Transfer {
		return
	}
	giving := s.Limited(s.status, s.limit)
	switch {
	case !s.alive:
		giving = plan.Status{}
	case s.Control != plan.Permit:
		giving = s.Limited(s.status, s.Top())
	case s.allowed() == 0:
		most := int16(s.giving.Size())
		giving = plan.Status{Connected: giving.Connected && s.giving.Connected, Output: max(-most, min(most, giving.Output))}
	}
	if giving != s.giving {
		s.giving, g.drifted = giving, true
		g.state.Sites[s.inGrid] = fault.SiteState{Connected: giving.Connected, Output: float64(giving.Output) / plan.FullOutput}
	}
}
