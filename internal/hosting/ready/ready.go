// Package ready checks, through the API, whether the running system is ready for a step of a rollout.
package ready

import (
	"context"
	"errors"
	"fmt"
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
	// From and To are the plans' digests. Zones are those concerned, unless all are.
	From  string `json:"from"`
	To    string `json:"to"`
	Zones []int  `json:"zones,omitempty"`
	// Sites have nodes in those zones under the new plan, and Gone have none any more.
	Sites []Site `json:"sites,omitempty"`
	Gone  []Site `json:"gone,omitempty"`
	// Coming and Going are an amendment's relays and sites.
	Coming    []node.ID `json:"coming,omitempty"`
	Going     []node.ID `json:"going,omitempty"`
	Withdrawn []node.ID `json:"withdrawn,omitempty"`
	// Unseen did not answer before the agents stopped. Taken has the last earlier step that lists each node.
	Unseen []node.ID       `json:"unseen,omitempty"`
	Taken  map[node.ID]int `json:"taken,omitempty"`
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
	unseen []node.ID
}

func (s *survey) object(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.causes = append(s.causes, fmt.Sprintf(format, args...))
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
// not. Before the agents stop, it notes the nodes that the API cannot see, since their silence will show nothing.
func (g *Gate) Check(ctx context.Context, api API) (unseen []node.ID, err error) {
	s := &survey{Gate: g, api: api}
	utility, err := get[struct {
		Plan  string
		Zones []control.Summary
	}](ctx, s, "utility")
	if err != nil {
		return nil, err
	}
	for zone, summary := range utility.Zones {
		if g.Zones == nil || slices.Contains(g.Zones, zone) {
			s.zones = append(s.zones, summary)
		}
	}
	early := &TooEarly{Step: g.Step}
	switch {
	case g.Needs == Restarted && utility.Plan == g.From:
		s.object("the API still has the old plan: restart it")
	case g.Needs == Restarted && utility.Plan == g.To:
		err = s.restarted(ctx)
	case g.Needs == Restarted || utility.Plan != g.From:
		s.object("the API has plan %s, which is not this step's", utility.Plan)
	case g.Needs == Stopped:
		early.Remaining, err = s.stopped(ctx)
	default:
		err = s.running(ctx)
	}
	slices.Sort(s.causes)
	slices.Sort(s.unseen)
	if early.Causes = s.causes; err == nil && len(early.Causes) > 0 {
		err = early
	}
	return s.unseen, err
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
	case z.Tallies != nil && z.Local+z.Astray > 0:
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
	if err := s.leaving(ctx); err != nil || s.Needs == Normal || len(s.causes) > 0 {
		return err
	}
	miss := func(id node.ID) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unseen = append(s.unseen, id)
	}
	err := s.gateways(ctx, func(g control.Gateway) {
		if !g.Answers {
			miss(g.Node)
		}
	})
	return errors.Join(err, s.withdrawn(ctx), s.sites(ctx, func(site Site, answers bool) {
		switch withdrawn := slices.Contains(s.Withdrawn, site.Node); {
		case withdrawn && answers:
			s.object("the node of %s (%s) still has the old plan: restart it", site.Name, site.Node)
		case !withdrawn && !answers && !slices.Contains(s.Coming, site.Node):
			miss(site.Node)
		}
	}))
}

// leaving objects to a site that is to go and still gives, and to a hold that nobody could release afterwards.
func (s *survey) leaving(ctx context.Context) error {
	leaves := func(id node.ID) bool { return slices.Contains(s.Going, id) }
	if len(s.Going) == 0 {
		return nil
	}
	return each(s.zones, func(z control.Summary) error {
		zone, err := get[control.Zone](ctx, s, "zones/"+url.PathEscape(z.Name))
		for _, site := range zone.Sites {
			if leaves(site.Node) && site.Connected != nil && *site.Connected {
				s.object("%s last heard that %s is connected: disconnect it for good", z.Name, site.Name)
			}
			if leaves(site.Node) && site.Held {
				s.object("%s holds %s: release it", z.Name, site.Name)
			}
		}
		for _, relay := range zone.Relays {
			if leaves(relay.Node) && relay.Held {
				s.object("%s holds %s: release it", z.Name, relay.Name)
			}
		}
		return err
	})
}

// withdrawn objects to a transfer that must not be in force, and whose last word was that it is.
func (s *survey) withdrawn(ctx context.Context) error {
	if len(s.Withdrawn) == 0 {
		return nil
	}
	return each(s.zones, func(z control.Summary) error {
		zone, err := get[control.Zone](ctx, s, "zones/"+url.PathEscape(z.Name))
		for _, site := range zone.Sites {
			if slices.Contains(s.Withdrawn, site.Node) && site.Connected != nil && *site.Connected {
				s.object("%s last heard that %s is in force: it must be withdrawn before its node restarts", z.Name, site.Name)
			}
		}
		return err
	})
}

// stopped checks that nothing can move a relay, and that the waves before this step are out of service.
func (s *survey) stopped(ctx context.Context) (remaining time.Duration, err error) {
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
	for _, site := range s.Gone {
		if step := s.Taken[site.Node]; step > 0 {
			if answers, err := s.answers(ctx, site); err != nil {
				return 0, err
			} else if answers {
				s.object("the node of %s (%s) still runs, so step %d is not done", site.Name, site.Node, step)
			}
		}
	}
	return 0, s.gateways(ctx, func(g control.Gateway) {
		switch step := s.Taken[g.Node]; {
		case !g.Answers:
		case step > 0:
			s.object("the gateway of %s (%s) still runs, so step %d is not done", g.Name, g.Node, step)
		case g.Group == nil:
			s.object("the gateway of %s (%s) cannot read it: see that it is on its default, and then stop that gateway", g.Name, g.Node)
		case *g.Group != g.Default:
			s.object("%s is on group %d, and not on its default, %d", g.Name, *g.Group, g.Default)
		}
	})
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
	return errors.Join(err, s.sites(ctx, func(site Site, answers bool) {
		if !answers && !slices.Contains(s.Unseen, site.Node) {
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

// sites looks at each site that has a node in the zones concerned.
func (s *survey) sites(ctx context.Context, look func(site Site, answers bool)) error {
	return each(s.Sites, func(site Site) error {
		answers, err := s.answers(ctx, site)
		if err == nil {
			look(site, answers)
		}
		return err
	})
}

// answers is false too for a site that has no node under the API's plan.
func (s *survey) answers(ctx context.Context, site Site) (bool, error) {
	_, err := get[control.Standing](ctx, s, site.Kind+"s/"+url.PathEscape(site.Name)+silence)
	if refusal, ok := errors.AsType[*control.Refusal](err); ok && slices.Contains([]control.Code{control.Unreachable, control.NotFound, control.NotGoverned}, refusal.Code) {
		return false, nil
	}
	return err == nil, err
}
