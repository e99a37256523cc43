package api

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/fleet"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/studypage"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

type health struct {
	Status string `json:"status"`
}

func (s *Server) ready(*call) (any, error) {
	if !s.Client.Watcher.Hearing() {
		return nil, reply.Refuse(notReady, "no zone's leader answers")
	}
	return health{"ok"}, nil
}

// Utility is every zone at a glance.
type Utility struct {
	Heading
	control.Overview
}

// Heading is the part of a Utility that is written for each reader.
type Heading struct {
	Name string `json:"name"`
	Plan string `json:"plan"`
	// Deployment tells two that run one plan apart.
	Deployment string `json:"deployment,omitempty"`
	// Node is the API that answers.
	Node node.ID `json:"node"`
	// Others are where to go if it is lost.
	Others []fleet.OtherAPI `json:"other_apis,omitempty"`
	// Turn counts the changes of plan before the API started. One may leave the digest as it was.
	Turn int `json:"turn,omitempty"`
	// Access is that of the caller's token.
	Access string `json:"access"`
	// User is nil for a shared token.
	User   *Person  `json:"user,omitempty"`
	Drills []string `json:"drills"`
}

func (s *Server) utility(c *call) (any, error) {
	fold, err := c.flag("fold")
	if err != nil {
		return nil, err
	}
	recent, err := c.flag("recent")
	if err != nil {
		return nil, err
	}
	// The overview is megabytes long, so it is also encoded only once.
	overview, err := shared(s, c, func(ctx context.Context) []byte {
		text, _ := json.Marshal(s.Client.Overview(ctx, fold, recent)) // it is plain data
		return append(text, '\n')
	})
	if err != nil {
		return nil, err
	}
	heading, err := json.Marshal(Heading{
		s.Client.Grid.Name, s.Client.Plan.Digest, s.credentials.Load().deployment, s.node, s.Client.Fleet.OtherAPIs(), s.turn, c.access.String(), s.person(c.user), s.drills(),
	})
	return document("application/json", bytes.TrimSuffix(heading, []byte("}")), []byte(","), bytes.TrimPrefix(overview, []byte("{"))), err
}

// unlessSimulated refuses an order for a site or a switch of a simulated grid, which would at once give it another.
func (s *Server) unlessSimulated(order func(*call, int) (any, error)) func(*call, int) (any, error) {
	return func(c *call, site int) (any, error) {
		if s.Drills != nil {
			return nil, reply.Refuse(reply.HasDevice, "%s follows the scenario of this training cluster, and takes no order", s.Client.Plan.Sites[site].Name)
		}
		return order(c, site)
	}
}

func (s *Server) drills() []string {
	if s.Drills == nil {
		return []string{}
	}
	return s.Drills.Names()
}

func (s *Server) drill(c *call, zone int) (any, error) {
	name := c.request.PathValue("drill")
	if !slices.Contains(s.drills(), name) {
		return nil, reply.Refuse(reply.NotFound, "there is no drill %q; this grid has %v", name, s.drills())
	}
	s.Drills.Start(name, zone)
	return health{"started"}, nil
}

func (s *Server) zone(c *call, zone int) (any, error) {
	recent, err := c.flag("recent")
	if err != nil {
		return nil, err
	}
	return s.Client.Zone(c, zone, recent), nil
}

func (s *Server) study(_ *call, zone int) (any, error) {
	return s.atlas.Feeder(s.Client.Names.Place(zone))
}

// faults solves the study's faults for the groups and caps that a zone has now.
func (s *Server) faults(c *call, zone int) (any, error) {
	described := s.Client.Zone(c, zone, false)
	if described.Mode != nil && *described.Mode != plan.Normal || slices.ContainsFunc(described.Relays, func(r describe.Relay) bool { return r.Group != nil && *r.Group > r.Default }) {
		return nil, reply.Refuse(reply.ModeRefused, "faults are solved only while %s and all of its relays are in normal; the study has the other modes", described.Name)
	}
	now := studypage.Moment{Assumed: described.State != picture.Live, Caps: map[int]float64{}}
	planned := s.planned.Zones[s.Client.Names.Place(zone)]
	for i := 0; i < len(planned.Relays) && len(described.Relays) > 0; i++ {
		relay := described.Relays[slices.IndexFunc(described.Relays, func(r describe.Relay) bool { return r.Name == planned.Relays[i].Name })]
		now.Assumed = now.Assumed || !relay.Fuse && (relay.Stale || relay.Group == nil || *relay.Group == plan.Inactive)
		if relay.Group == nil || relay.Stale && relay.LeaseS == 0 && *relay.Group < relay.Default {
			relay.Group = &relay.Default
		}
		now.Groups = append(now.Groups, *relay.Group)
	}
	for i, site := range described.Sites {
		now.Caps[planned.Sites[i].Index] = site.Cap
	}
	return s.atlas.Solve(planned.Index, now)
}

func (s *Server) recorded(c *call, relays []node.ID) (any, error) {
	at, err := c.time("at")
	if err != nil {
		return nil, err
	}
	if now := time.Now(); at.Sub(now) > record.Tolerance {
		return nil, reply.Refuse(badRequest, "at is in the future: it is now %s", now.UTC().Format(time.RFC3339))
	}
	return s.Client.Archive.RecordedOfAny(c, relays, at)
}

func (s *Server) search(c *call) (any, error) {
	if c.query.Get("q") == "" {
		return nil, reply.Refuse(badRequest, "q must be part of a name")
	}
	return s.Client.Names.Search(c.query.Get("q")), nil
}

// Pass is the body that logs a relay's pass.
type Pass struct {
	// Digest is that of its device and settings, as 16 hexadecimal digits.
	Digest string `json:"digest"`
}

func (s *Server) pass(c *call, relay node.ID) (any, error) {
	var body Pass
	if err := c.decode(&body); err != nil {
		return nil, err
	}
	digest, err := strconv.ParseUint(body.Digest, 16, 64)
	if err != nil || digest == 0 || len(body.Digest) != 16 {
		return nil, reply.Refuse(badRequest, "digest must be 16 hexadecimal digits, not all of them 0")
	}
	return s.Client.Pass(c, relay, digest)
}

func (s *Server) removePass(c *call, relay node.ID) (any, error) { return s.Client.Pass(c, relay, 0) }

// Status is the body that gives a site its status. Output is a share of nameplate.
type Status struct {
	Connected *bool    `json:"connected"`
	Output    *float64 `json:"output,omitempty"`
}

type giver func(context.Context, int, plan.Status) (sites.Standing, error)

func (give giver) status(c *call, site int) (any, error) {
	var body Status
	switch err := c.decode(&body); {
	case err != nil:
		return nil, err
	case body.Connected == nil:
		return nil, reply.Refuse(badRequest, "connected is missing")
	case !*body.Connected && body.Output != nil && *body.Output != 0:
		return nil, reply.Refuse(badRequest, "a site that is not connected has no output")
	case !*body.Connected:
		return give(c, site, plan.Status{})
	case body.Output == nil || math.Abs(*body.Output) > 1:
		return nil, reply.Refuse(badRequest, "output must be a share of nameplate, from -1 (charging) to 1")
	}
	// Rounded away from zero, so that no site is taken to give less than it does.
	size := math.Ceil(math.Abs(*body.Output)*plan.FullOutput - 1e-9)
	return give(c, site, plan.Status{Connected: true, Output: int16(math.Copysign(size, *body.Output))})
}
