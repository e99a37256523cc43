// Package ready checks, through the API, whether the running system is ready for a step of a rollout.
package ready

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// silence is how long a node is given to show that it runs.
	silence     = "?wait=1500ms"
	askedAtOnce = 64
	mostCauses  = 20
)

// Quiet is how long after the last agent has stopped a lease or a promise may still run. A site
// that restarted within its promise would be bound anew.
const Quiet = plan.Promise + 2*time.Second

// TooEarly says why the running system is not ready for a step.
type TooEarly struct {
	Step   int
	Causes []string
	// Remaining is set if only time must pass.
	Remaining time.Duration
}

// First gives as many causes as a person will read, and counts the rest.
func (e *TooEarly) First() []string { return words.First(e.Causes, mostCauses) }

func (e *TooEarly) Error() string {
	return fmt.Sprintf("it is too early for step %d:\n  %s", e.Step, strings.Join(e.First(), "\n  "))
}

// Stage is what must be true of the running system before a step.
type Stage string

// The stages, in their order.
const (
	// Normal: every zone is live and in normal.
	Normal Stage = "normal"
	// Withdrawn: so it is, and the transfers that must not be in force are out of the API's reach.
	Withdrawn Stage = "withdrawn"
	// Stopped: nothing can move a relay, and the nodes of earlier steps are out of service.
	Stopped Stage = "stopped"
	// Restarted: every node but the agents runs the new plan.
	Restarted Stage = "restarted"
)

// Site is a site, a transfer or an island. Kind is which.
type Site struct {
	Node node.ID `json:"node"`
	Kind string  `json:"kind"`
	Name string  `json:"name"`
}

// Gate is all that the check before one step needs to know of its rollout.
type Gate struct {
	Step  int   `json:"step"`
	Needs Stage `json:"needs"`
	// Turning is set before the first step from which there is no way back.
	Turning bool `json:"turning,omitempty"`
	// Deployment is the one whose folder takes the step.
	Deployment string `json:"deployment,omitempty"`
	// From and To are the plans' digests. Zones are those concerned, unless all are.
	From  string `json:"from"`
	To    string `json:"to"`
	Zones []int  `json:"zones,omitempty"`
	// Sites have nodes in those zones under the new plan, and Gone have none any more.
	Sites []Site `json:"sites,omitempty"`
	Gone  []Site `json:"gone,omitempty"`
	// Going are the relays and sites that an amendment removes, and Moving the sites that get other zones.
	Going  []node.ID `json:"going,omitempty"`
	Moving []node.ID `json:"moving,omitempty"`
	// Coming is read from earlier files, and not used.
	Coming []node.ID `json:"coming,omitempty"`
	// Withdrawn and Home are the switches that must not be in force. The first have the new plan after step 1.
	Withdrawn []node.ID `json:"withdrawn,omitempty"`
	Home      []node.ID `json:"home,omitempty"`
	// Unseen are those for whose silence the operator answers. Taken has the last earlier step that lists each node.
	Unseen []node.ID       `json:"unseen,omitempty"`
	Taken  map[node.ID]int `json:"taken,omitempty"`
}

// Concerns reports whether a zone takes part.
func (g *Gate) Concerns(zone int) bool { return g.Zones == nil || slices.Contains(g.Zones, zone) }

// Leaves reports whether a hold on a relay or a site would be left behind.
func (g *Gate) Leaves(id node.ID) bool {
	return slices.Contains(g.Going, id) || slices.Contains(g.Moving, id)
}

// API decodes the answer to a GET of a path.
type API func(ctx context.Context, path string, into any) error

// survey is one look at the running system.
type survey struct {
	*Gate
	api   API
	zones []control.Summary

	mu     sync.Mutex
	causes []string
	silent map[node.ID]string
}

func (s *survey) object(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.causes = append(s.causes, fmt.Sprintf(format, args...))
}

// miss notes a node that has not shown how it stands.
func (s *survey) miss(id node.ID, name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.silent[id] = name
}

// unanswered objects to the silent nodes that the operator has not answered for, and returns the rest.
func (s *survey) unanswered() (unseen []node.ID) {
	var names []string
	for _, id := range slices.Sorted(maps.Keys(s.silent)) {
		if slices.Contains(s.Unseen, id) {
			unseen = append(unseen, id)
		} else {
			names = append(names, fmt.Sprintf("%s (%s)", s.silent[id], id))
		}
	}
	if len(names) > 0 {
		s.causes = slices.Insert(s.causes, 0, "the API does not hear, or has no status from: "+strings.Join(names, ", ")+
			". Start each or give its status, or else see to it yourself and name it with --unheard")
	}
	return unseen
}

func get[T any](ctx context.Context, s *survey, path string) (value T, err error) {
	err = s.api(ctx, "/v1/"+path, &value)
	return value, err
}

func each[T any](things []T, look func(T) error) error {
	var looking errgroup.Group
	looking.SetLimit(askedAtOnce)
	for _, thing := range things {
		looking.Go(func() error { return look(thing) })
	}
	return looking.Wait()
}

// Check asks the API whether the step before the gate's is done everywhere, and returns a *TooEarly if it is
// not. Silence shows nothing, so it also returns those of Unseen that it has had to take on trust.
func (g *Gate) Check(ctx context.Context, api API) (unseen []node.ID, err error) {
	s := &survey{Gate: g, api: api, silent: map[node.ID]string{}}
	utility, err := get[struct {
		Plan, Deployment string
		Zones            []control.Summary
	}](ctx, s, "utility")
	if err != nil {
		return nil, err
	}
	for zone, summary := range utility.Zones {
		if g.Concerns(zone) {
			s.zones = append(s.zones, summary)
			s.lastWord(zone, &summary)
		}
	}
	if err := s.discount(ctx); err != nil {
		return nil, err
	}
	early := &TooEarly{Step: g.Step}
	switch {
	case utility.Deployment != g.Deployment && utility.Deployment != "" && g.Deployment != "":
		s.object("the API that was asked is another deployment's: look at --api and EPOCHRELAY_API")
	case g.Needs == Restarted && utility.Plan == g.To: // an amendment may leave the digest as it was
		err = s.restarted(ctx)
	case g.Needs == Restarted && utility.Plan == g.From:
		s.object("the API still has the old plan: restart it")
	case g.Needs == Restarted || utility.Plan != g.From:
		s.object("the API has plan %s, which is not this step's", utility.Plan)
	case g.Needs == Stopped:
		early.Remaining, err = s.stopped(ctx)
	default:
		err = s.running(ctx)
	}
	slices.Sort(s.causes)
	unseen = s.unanswered()
	if early.Causes = s.causes; err == nil && len(early.Causes) > 0 {
		err = early
	}
	return unseen, err
}

// lastWord objects to a stopped zone that the API has not heard since it started. The zone may have taken an order
// between the check before step 1 and its stop.
func (s *survey) lastWord(zone int, z *control.Summary) {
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
		zone, err := get[control.Zone](ctx, s, "zones/"+url.PathEscape(z.Name)+silence)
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
		}
	}
	return nil
}

// inNormal objects to a zone whose relays do not all fall back to the defaults that the order was proven for.
func (s *survey) inNormal(z *control.Summary) {
	switch {
	case z.Change != nil:
		s.object("%s has not finished changing to %s", z.Name, z.Change.To)
	case z.Mode != nil && *z.Mode != plan.Normal:
		s.object("%s is in %s, and a rollout starts in normal", z.Name, *z.Mode)
	case z.Bypassed != "":
		s.object("%s has %s declared out", z.Name, z.Bypassed)
	case z.Tallies != nil && z.Local > 0:
		s.object("%s has a relay in local control, or on a group that it was not given", z.Name)
	}
}

func (s *survey) running(ctx context.Context) error {
	for i := range s.zones {
		if z := &s.zones[i]; z.State == control.Live {
			s.inNormal(z)
		} else {
			s.object("%s is %s, so its mode is not known", z.Name, z.State)
		}
	}
	if err := errors.Join(s.guarded(ctx), s.logs(ctx)); err != nil {
		return err
	}
	err := s.gateways(ctx, func(g control.Gateway) {
		if !g.Answers {
			s.miss(g.Node, g.Name)
		}
	})
	return errors.Join(err, s.sites(ctx, slices.Concat(s.Sites, s.Gone), func(site Site, standing *control.Standing) {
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
	return slices.Contains(s.Going, id) || slices.Contains(s.Withdrawn, id) || slices.Contains(s.Home, id)
}

// keptOff judges a node's own word, or the want of one.
func (s *survey) keptOff(site Site, standing *control.Standing) {
	switch off := s.staysOff(site.Node); {
	case standing == nil || off && !standing.Known:
		s.miss(site.Node, site.Name)
	case off && standing.Connected && site.Kind == "site":
		s.object("%s is connected: disconnect it for good, and if it has a device, stop its node and name it with --unheard", site.Name)
	case off && (standing.Connected || standing.Position == "away"):
		s.object("%s is asked for or in force, and the change is not proven for that: return it to its normal position", site.Name)
	}
}

// logs looks at what the zones last had: a hold that nobody could release afterwards, and while
// they run, a status that would stay in the log, or an agent that the others would wait for at their start.
func (s *survey) logs(ctx context.Context) error {
	running := s.Needs != Stopped
	return each(s.zones, func(z control.Summary) error {
		if len(s.Going)+len(s.Moving)+len(s.Withdrawn) == 0 && (!running || z.AgentsReady == z.Agents) {
			return nil
		}
		zone, err := get[control.Zone](ctx, s, "zones/"+url.PathEscape(z.Name)+silence)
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

// stopped checks that nothing can move a relay, and that the waves before this step are out of service.
func (s *survey) stopped(ctx context.Context) (remaining time.Duration, err error) {
	if err := errors.Join(s.guarded(ctx), s.logs(ctx)); err != nil {
		return 0, err
	}
	for i := range s.zones {
		z := &s.zones[i]
		if s.inNormal(z); z.State != control.Unheard {
			s.object("an agent of %s still runs", z.Name)
		}
		remaining = max(remaining, Quiet-time.Duration(z.AgeS*float64(time.Second)))
	}
	if len(s.causes) > 0 {
		return 0, nil
	}
	if remaining > 0 {
		s.object("leases and promises may run for another %v", remaining.Round(time.Second))
		return remaining, nil
	}
	watched := slices.DeleteFunc(slices.Concat(s.Sites, s.Gone), func(site Site) bool { return !s.staysOff(site.Node) || slices.Contains(s.Withdrawn, site.Node) })
	err = s.sites(ctx, watched, func(site Site, standing *control.Standing) {
		if step := s.Taken[site.Node]; step == 0 {
			s.keptOff(site, standing)
		} else if standing != nil {
			s.object("the node of %s (%s) still runs, so step %d is not done", site.Name, site.Node, step)
		}
	})
	return 0, errors.Join(err, s.gateways(ctx, func(g control.Gateway) {
		switch step := s.Taken[g.Node]; {
		case !g.Answers && step == 0:
			s.miss(g.Node, g.Name)
		case !g.Answers:
		case step > 0:
			s.object("the gateway of %s (%s) still runs, so step %d is not done", g.Name, g.Node, step)
		case g.Group == nil:
			s.object("the gateway of %s (%s) cannot read it: see that it is on its default, stop that gateway, and name it with --unheard", g.Name, g.Node)
		case *g.Group != g.Default:
			s.object("%s is on group %d, and not on its default, %d", g.Name, *g.Group, g.Default)
		}
	}))
}

// restarted checks that every node has the new plan, and every relay its new default.
func (s *survey) restarted(ctx context.Context) error {
	err := s.gateways(ctx, func(g control.Gateway) {
		switch {
		case !g.Answers && slices.Contains(s.Unseen, g.Node):
		case !g.Answers:
			s.object("the gateway of %s (%s) does not run on the new plan", g.Name, g.Node)
		case g.Group == nil:
			s.object("the gateway of %s (%s) cannot read it", g.Name, g.Node)
		case *g.Group != g.Default:
			s.object("%s is on group %d, and not on its new default, %d: has it been loaded?", g.Name, *g.Group, g.Default)
		}
	})
	return errors.Join(err, s.sites(ctx, s.Sites, func(site Site, standing *control.Standing) {
		if standing == nil && !slices.Contains(s.Unseen, site.Node) {
			s.object("the node of %s (%s) does not run on the new plan", site.Name, site.Node)
		}
	}))
}

func (s *survey) gateways(ctx context.Context, look func(control.Gateway)) error {
	return each(s.zones, func(z control.Summary) error {
		zone, err := get[control.Gateways](ctx, s, "zones/"+url.PathEscape(z.Name)+"/gateways"+silence)
		for _, gateway := range zone.Gateways {
			look(gateway)
		}
		return err
	})
}

// sites asks each site that has a node under the API's plan. The standing of one that is silent is nil.
func (s *survey) sites(ctx context.Context, sites []Site, look func(Site, *control.Standing)) error {
	return each(sites, func(site Site) error {
		standing, err := get[control.Standing](ctx, s, site.Kind+"s/"+url.PathEscape(site.Name)+silence)
		switch refusal, refused := errors.AsType[*control.Refusal](err); {
		case err == nil:
			look(site, &standing)
		case refused && refusal.Code == control.Unreachable:
			look(site, nil)
		case refused && (refusal.Code == control.NotFound || refusal.Code == control.NotGoverned):
			if s.Needs == Restarted {
				look(site, nil)
			}
		default:
			return err
		}
		return nil
	})
}
