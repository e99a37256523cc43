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
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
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
//
// No site is disconnected when the agents stop. But for the first 13 s none may rise past its cap, and no transfer may start.
//
//reference:rollout During a change
const Quiet = plan.Promise + 2*time.Second

// TooEarly says why the running system is not ready for a step.
type TooEarly struct {
	// Step is 0 for the way back.
	Step   int
	Causes []string
	// Remaining is set if only time must pass.
	Remaining time.Duration
}

// First gives as many causes as a person will read, and counts the rest.
func (e *TooEarly) First() []string { return words.First(e.Causes, mostCauses) }

func (e *TooEarly) Error() string {
	refusal := fmt.Sprintf("it is too early for step %d", e.Step)
	if e.Step == 0 {
		refusal = "it cannot be abandoned, since a relay may have been loaded"
	}
	return refusal + ":\n  " + strings.Join(e.First(), "\n  ")
}

// Stage is what must be true of the running system before a step.
type Stage string

// The stages, in their order.
const (
	// Normal: every zone is live, and in normal or a mode that it may keep.
	Normal Stage = "normal"
	// Withdrawn: so it is, and the transfers that must not be in force are out of the API's reach.
	Withdrawn Stage = "withdrawn"
	// Stopped: nothing can move a relay, and the nodes of earlier steps are out of service.
	Stopped Stage = "stopped"
	// Restarted: every node but the agents runs the new plan.
	Restarted Stage = "restarted"
	// Unloaded is for the way back: every relay still holds the old plan.
	Unloaded Stage = "unloaded"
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
	// Turn is the API's under the new plan. It tells the two apart if their digests are the same.
	Turn int `json:"turn,omitempty"`
	// Fence is the number of the rollout's own, from its first step.
	Fence int `json:"fence,omitempty"`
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
	// Borne are the islands of Home that may be in force at this step after all.
	Borne []node.ID `json:"borne,omitempty"`
	// Unseen are those for whose silence the operator answers. Taken has the last earlier step that lists each node.
	Unseen []node.ID       `json:"unseen,omitempty"`
	Taken  map[node.ID]int `json:"taken,omitempty"`
	// Modes goes by the feeders' names.
	Modes map[string]Modes `json:"modes,omitempty"`
	// Loadings are those of earlier steps. Loaded are the relays of which the operator now says that they are loaded.
	Loadings map[node.ID]Loading `json:"loadings,omitempty"`
	Loaded   []node.ID           `json:"-"`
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
	zones []describe.Summary

	mu     sync.Mutex
	causes []string
	silent map[node.ID]string
	fences map[node.ID][]int
}

// Findings are what a check has learned, whether it passed or not.
type Findings struct {
	// Unseen are those of the gate's that it has had to take on trust, since silence shows nothing.
	Unseen []node.ID
	// Fences are those of other changes that stand at relays' nodes. The deployment's folder has lost those changes, as in a restore.
	Fences map[node.ID][]int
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

// Check asks the API whether the step before the gate's is done everywhere, and returns a *TooEarly if it is not.
func (g *Gate) Check(ctx context.Context, api API) (found Findings, err error) {
	s := &survey{Gate: g, api: api, silent: map[node.ID]string{}, fences: map[node.ID][]int{}}
	utility, err := get[struct {
		Plan, Deployment string
		Turn             int
		Zones            []describe.Summary
	}](ctx, s, "utility")
	if err != nil {
		return found, err
	}
	for _, summary := range utility.Zones {
		if g.Concerns(summary.Number) {
			s.zones = append(s.zones, summary)
			s.lastWord(summary.Number, &summary)
		}
	}
	if err := s.discount(ctx); err != nil {
		return found, err
	}
	early := &TooEarly{Step: g.Step}
	switch {
	case utility.Deployment != g.Deployment && utility.Deployment != "" && g.Deployment != "":
		s.object("the API that was asked is another deployment's: look at --api and EPOCHRELAY_API")
	case g.Needs == Restarted && utility.Plan == g.To && (g.From != g.To || utility.Turn >= g.Turn):
		err = s.restarted(ctx)
	case g.Needs == Restarted && utility.Plan == g.From:
		s.object("the API still has the old plan: restart it")
	case g.Needs == Restarted || utility.Plan != g.From:
		s.object("the API has plan %s, which is not this step's", utility.Plan)
	case g.Needs == Unloaded:
		err = s.unloaded(ctx)
	case g.Needs == Stopped:
		early.Remaining, err = s.stopped(ctx)
	default:
		err = s.running(ctx)
	}
	slices.Sort(s.causes)
	found = Findings{s.unanswered(), s.fences}
	if early.Causes = s.causes; err == nil && len(early.Causes) > 0 {
		err = early
	}
	return found, err
}

func (s *survey) gateways(ctx context.Context, look func(picture.Gateway)) error {
	return each(s.zones, func(z describe.Summary) error {
		zone, err := s.nodesOf(ctx, z.Name)
		for _, gateway := range zone.Gateways {
			look(gateway)
		}
		for _, gateway := range zone.Standbys {
			s.standby(gateway)
		}
		return err
	})
}

func (s *survey) gatewaysOf(ctx context.Context, name string) ([]picture.Gateway, error) {
	zone, err := s.nodesOf(ctx, name)
	return zone.Gateways, err
}

func (s *survey) nodesOf(ctx context.Context, name string) (picture.Gateways, error) {
	zone, err := s.askGateways(ctx, name)
	s.expectKept(name, zone.Gateways)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, gateway := range slices.Concat(zone.Gateways, zone.Standbys) {
		if s.hasLostFence(gateway) {
			s.fences[gateway.Node] = gateway.Fences
		}
	}
	return zone, err
}

func (g *Gate) hasLostFence(gateway picture.Gateway) bool {
	return slices.ContainsFunc(gateway.Fences, func(number int) bool { return number != g.Fence })
}

// sites asks each site that has a node under the API's plan. The standing of one that is silent is nil.
func (s *survey) sites(ctx context.Context, named []Site, look func(Site, *sites.Standing)) error {
	return each(named, func(site Site) error {
		standing, err := get[sites.Standing](ctx, s, site.Kind+"s/"+url.PathEscape(site.Name)+silence)
		switch refusal, refused := errors.AsType[*reply.Refusal](err); {
		case err == nil:
			look(site, &standing)
		case refused && refusal.Code == reply.Unreachable:
			look(site, nil)
		case refused && (refusal.Code == reply.NotFound || refusal.Code == reply.NotGoverned):
			if s.Needs == Restarted {
				look(site, nil)
			}
		default:
			return err
		}
		return nil
	})
}
