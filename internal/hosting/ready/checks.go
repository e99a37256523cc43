package ready

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// lastWord objects to a stopped zone that the API has not heard since it started. The zone may have taken an order
// between the check before step 1 and its stop.
func (s *survey) lastWord(zone int, z *describe.Summary) {
	switch agent := node.Agent(zone, 0); {
	case !s.Turning || z.Epoch != nil:
	case slices.Contains(s.Unseen, agent):
		s.miss(agent, z.Name)
	default:
		s.object("the API has not heard %s since it started, and so knows neither its mode nor its holds: abandon the rollout and start again, "+
			"or see that it took no order after step 1 and give --unheard %s", z.Name, agent)
	}
}

// discount takes out of the zones' summaries a relay that goes, and for which the operator answers. If it has
// died, nothing else can end its bypass or its local control.
func (s *survey) discount(ctx context.Context) error {
	dead := func(id node.ID) bool { return slices.Contains(s.Going, id) && slices.Contains(s.Unseen, id) }
	for i := range s.zones {
		z := &s.zones[i]
		if !slices.ContainsFunc(s.Going, dead) || z.Tallies == nil || z.Bypassed == "" && z.Local == 0 {
			continue
		}
		zone, err := get[describe.Zone](ctx, s, "zones/"+url.PathEscape(z.Name)+silence)
		if err != nil {
			return err
		}
		for _, relay := range zone.Relays {
			if dead(relay.Node) && relay.Name == z.Bypassed {
				z.Bypassed = ""
			}
			if dead(relay.Node) && relay.Local {
				z.Local--
			}
			if dead(relay.Node) {
				z.Shortfalls = slices.DeleteFunc(z.Shortfalls, func(f achieved.Shortfall) bool { return f.Relay == relay.Name })
			}
		}
		inAMode := slices.ContainsFunc(zone.Relays, func(r describe.Relay) bool { return !dead(r.Node) && r.Assigned > r.Default })
		if z.Mode != nil && *z.Mode == achieved.Partial && len(z.Shortfalls) == 0 && !inAMode {
			z.Mode = new(plan.Normal)
		}
	}
	return nil
}

// Before `withdraw` and `stop-agents`, every zone concerned must be live, in normal or a mode that it may keep, with all agents
// ready and no change open. No relay may be with a person or have the wrong stamp, and every node must answer.
//
//reference:rollout What each step checks
func (s *survey) running(ctx context.Context) error {
	if err := s.judgeByRelays(ctx); err != nil {
		return err
	}
	for i := range s.zones {
		if z := &s.zones[i]; z.State == picture.Live {
			s.atRest(z)
		} else {
			s.object("%s is %s, so its mode is not known", z.Name, z.State)
		}
	}
	if err := errors.Join(s.guarded(ctx), s.logs(ctx)); err != nil {
		return err
	}
	err := s.gateways(ctx, func(g picture.Gateway) {
		if !g.Answers {
			s.miss(g.Node, g.Name)
		} else if holdsOtherSettings(g) {
			s.loadedEarly(g)
		}
	})
	return errors.Join(err, s.sites(ctx, slices.Concat(s.Sites, s.Gone), func(site Site, standing *sites.Standing) {
		switch restarted := s.Needs == Withdrawn && slices.Contains(s.Withdrawn, site.Node); {
		case restarted && standing != nil:
			s.object("the node of %s (%s) still has the old plan: restart it", site.Name, site.Node)
		case !restarted:
			s.keptOff(site, standing)
		}
	}))
}

// guarded objects to an API that does not know of step 1, and so takes the orders that would undo it.
func (s *survey) guarded(ctx context.Context) error {
	if s.Step == 1 {
		return nil
	}
	progress, err := get[struct {
		Rollout struct {
			Plan  string
			Taken int
		}
	}](ctx, s, "rollout")
	if err == nil && (progress.Rollout.Plan != s.To || progress.Rollout.Taken == 0) {
		s.object("the API's folder has not been copied since step 1")
	}
	return err
}

// staysOff reports whether a site must be disconnected, or a switch in its normal position.
func (s *survey) staysOff(id node.ID) bool {
	return slices.Contains(s.Going, id) || slices.Contains(s.Withdrawn, id) || slices.Contains(s.Home, id) && !slices.Contains(s.Borne, id)
}

// keptOff judges a node's own word, or the want of one.
func (s *survey) keptOff(site Site, standing *sites.Standing) {
	switch off := s.staysOff(site.Node); {
	case standing == nil || off && !standing.Known:
		s.miss(site.Node, site.Name)
	case off && standing.Connected && site.Kind == "site":
		s.object("%s is connected: disconnect it for good, and if it has a device, stop its node and name it with --unheard", site.Name)
	case off && (standing.Connected || standing.Position == "away"):
		s.object("%s is asked for or in force, and the change is not proven for that: return it to its normal position, by hand if it waits for stopped agents", site.Name)
	}
}

// logs looks at what the zones last had: a hold that nobody could release afterwards, and while
// they run, a status that would stay in the log, or an agent that the others would wait for at their start.
func (s *survey) logs(ctx context.Context) error {
	running := s.Needs != Stopped
	return each(s.zones, func(z describe.Summary) error {
		if len(s.Going)+len(s.Moving)+len(s.Withdrawn) == 0 && (!running || z.AgentsReady == z.Agents) {
			return nil
		}
		zone, err := get[describe.Zone](ctx, s, "zones/"+url.PathEscape(z.Name)+silence)
		for _, agent := range zone.Agents {
			if running && agent.Health != "ready" {
				s.object("agent %s of %s is %s, and the others would not start again without it: mend or replace it first", agent.Node, z.Name, agent.Health)
			}
		}
		for _, site := range zone.Sites {
			if running && s.staysOff(site.Node) && !slices.Contains(s.Unseen, site.Node) && site.Connected != nil && *site.Connected {
				s.object("%s last heard that %s is connected or in force; if its node can say no more, stop it and name it with --unheard", z.Name, site.Name)
			}
			if s.Leaves(site.Node) && site.Held {
				s.object("%s holds %s: release it", z.Name, site.Name)
			}
		}
		for _, relay := range zone.Relays {
			if s.Leaves(relay.Node) && relay.Held {
				s.object("%s holds %s: release it", z.Name, relay.Name)
			}
		}
		return err
	})
}

func (s *survey) unfenced(name string, id node.ID) {
	s.object("the gateway of %s (%s) could still obey an agent that is only paused or cut off: give step %d again, and copy its machine's folder", name, id, s.Step-1)
}

// stopped checks that nothing can move a relay, and that the waves before this step are loaded.
//
// Before `load-relays` and `change-sites`, no agent may answer, and no leader may have for 15 s, which the command waits for.
// No zone may have changed mode at the last moment, and no island or restoration may be in force.
//
//reference:rollout What each step checks
func (s *survey) stopped(ctx context.Context) (remaining time.Duration, err error) {
	if err := errors.Join(s.guarded(ctx), s.logs(ctx), s.judgeByRelays(ctx)); err != nil {
		return 0, err
	}
	for i := range s.zones {
		z := &s.zones[i]
		if s.atRest(z); z.State != picture.Unheard {
			s.object("an agent of %s still runs", z.Name)
		}
		silentS := z.AgeS - z.DelayS // its last answer may have come at once
		remaining = max(remaining, Quiet-time.Duration(silentS*float64(time.Second)))
	}
	if len(s.causes) > 0 {
		return 0, nil
	}
	if remaining > 0 {
		s.object("leases and promises may run for another %v", remaining.Round(time.Second))
		return remaining, nil
	}
	watched := slices.DeleteFunc(slices.Concat(s.Sites, s.Gone), func(site Site) bool { return !s.staysOff(site.Node) || slices.Contains(s.Withdrawn, site.Node) })
	err = s.sites(ctx, watched, func(site Site, standing *sites.Standing) {
		if step := s.Taken[site.Node]; step == 0 {
			if s.keptOff(site, standing); standing != nil && standing.Driven && !standing.Fenced && slices.Contains(s.Home, site.Node) {
				s.unfenced(site.Name, site.Node)
			}
		} else if standing != nil {
			s.object("the node of %s (%s) still runs, so step %d is not done", site.Name, site.Node, step)
		}
	})
	err = errors.Join(err, s.gateways(ctx, func(g picture.Gateway) {
		switch step, loading := s.Taken[g.Node], s.Loadings[g.Node]; {
		case loading.Witness == OldGateway:
			s.loaded(g, loading)
		case !g.Answers && step == 0:
			s.miss(g.Node, g.Name)
		case !g.Answers:
		case step > 0:
			s.stillRuns(g, step)
		case g.Obeys:
			s.unfenced(g.Name, g.Node)
		case holdsOtherSettings(g):
			s.loadedEarly(g)
		case g.Group == nil:
			s.object("the gateway of %s (%s) cannot read it: see that it is on its default, stop that gateway, and name it with --unheard", g.Name, g.Node)
		case *g.Group != g.Default:
			s.object("%s is on group %d, and not on its default, %d. If it has been loaded already, leave it so: stop its gateway, and name that with --unheard", g.Name, *g.Group, g.Default)
		}
	}))
	s.unvouched()
	return 0, err
}

func (s *survey) stillRuns(g picture.Gateway, step int) {
	s.object("the gateway of %s (%s) still runs, so step %d is not done", g.Name, g.Node, step)
}

// onNewPlan reports whether a gateway runs on the new plan, and objects unless it does or the operator answers for it.
func (s *survey) onNewPlan(g picture.Gateway) bool {
	switch {
	case !g.Answers && slices.Contains(s.Unseen, g.Node):
	case !g.Answers:
		s.object("the gateway of %s (%s) does not run on the new plan", g.Name, g.Node)
	case s.From == s.To && !g.Obeys: // with the same digest, one that has not restarted answers too
		s.object("the gateway of %s (%s) is still fenced: copy its machine's folder, and restart it", g.Name, g.Node)
	default:
		return true
	}
	return false
}

// restarted checks that every node has the new plan, and every relay its new stamp and default.
func (s *survey) restarted(ctx context.Context) error {
	err := s.gateways(ctx, func(g picture.Gateway) {
		switch {
		case !s.onNewPlan(g):
		case g.Group == nil:
			s.object("the gateway of %s (%s) cannot read it", g.Name, g.Node)
		case holdsOtherSettings(g):
			s.object("%s shows the stamp %d, which is not the new plan's: load it", g.Name, *g.Stamp)
		case *g.Group != g.Default:
			s.offNewDefault(g, g.Default)
		case s.lostWitness(g):
			s.askWord(g.Name + " (" + g.Node.String() + ")")
		}
	})
	return errors.Join(err, s.sites(ctx, s.Sites, func(site Site, standing *sites.Standing) {
		if standing == nil && !slices.Contains(s.Unseen, site.Node) {
			s.object("the node of %s (%s) does not run on the new plan", site.Name, site.Node)
		} else if standing != nil && standing.Fenced {
			s.object("the gateway of %s (%s) is still fenced: copy its machine's folder, and restart it", site.Name, site.Node)
		}
	}))
}
