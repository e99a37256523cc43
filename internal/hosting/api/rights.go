package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
)

// This file keeps a named person to their own name, role and zones.

// Person is who a token belongs to.
type Person struct {
	Name string `json:"name"`
	// By is that name as the record has it.
	By   string     `json:"by"`
	Role users.Role `json:"role"`
	// Zones are the feeders in which they may give orders.
	Zones []string `json:"zones"`
}

func (s *Server) person(u *users.User) *Person {
	if u == nil {
		return nil
	}
	return &Person{u.Name, u.Recorded(), u.Role, slices.DeleteFunc(s.everyFeeder(), func(name string) bool { return !u.Has(name) })}
}

func (s *Server) everyFeeder() []string {
	names := make([]string, len(s.planned.Zones))
	for i, zone := range s.planned.Zones {
		names[i] = zone.Name
	}
	return names
}

// signature is the name that the record gets, where the request says by.
func (b bearer) signature(by string) (string, error) {
	switch {
	case b.user == nil:
		return b.others.Unchecked(by), nil
	case by != "" && !b.user.IsCalled(by):
		return "", reply.Refuse(forbidden, "nothing was done, since this is the token of %s, who cannot act as %q; leave by out", b.user.Name, by)
	}
	return b.user.Recorded(), nil
}

// reach is what an order would act on.
type reach struct {
	feeders []string
	// reserved says what it does that only a supervisor may, if anything.
	reserved string
}

// authorise refuses an order that its giver has no right to.
func (s *Server) authorise(rt route, c *call) error {
	if c.user == nil || rt.access < Operate {
		return nil
	}
	r, err := s.reachOf(rt, c)
	if err != nil {
		return err
	}
	if anyones, _ := c.flag("anyones"); anyones { // a bad one is refused later
		r.reserved = "undo another person's order or hold"
	}
	if despite, _ := c.flag(despiteHolds); despite {
		r.reserved = "restore reclosing despite holds"
	}
	if r.reserved != "" && c.user.Role != users.Supervisor {
		return reply.Refuse(forbidden, "nothing was done, since only a supervisor may %s, and %s is not one", r.reserved, c.user.Name)
	}
	if r.reserved != "" {
		c.user, c.supervising = c.user.AsSupervisor(), true
	}
	return c.mayActIn(r.feeders)
}

// reachOf takes a kind of order that it does not know to reach every feeder.
func (s *Server) reachOf(rt route, c *call) (reach, error) {
	d := s.Client
	ofSite := func(site int, err error) (reach, error) {
		if err != nil {
			return reach{}, err
		}
		return reach{feeders: d.Names.Touched(site)}, nil
	}
	switch strings.Split(rt.path, "/")[2] {
	case "zones":
		_, err := d.Names.FindZone(c.name)
		r := reach{feeders: []string{c.name}}
		if id := c.query.Get("id"); ledger.IsReserved(id) {
			r.reserved = "place or release " + id
		}
		return r, err
	case "relays":
		relay, err := d.Names.FindRelay(c.name)
		if err != nil {
			return reach{}, err
		}
		return reach{feeders: []string{d.Plan.Zones[relay.Zone()].Name}}, nil
	case "sites":
		return ofSite(d.Names.FindSite(c.name))
	case "transfers":
		return ofSite(d.Names.FindTransfer(c.name))
	case "islands":
		return ofSite(d.Names.FindIsland(c.name))
	case "abnormal":
		return s.listedIn(c), nil
	case "begin":
		return reach{s.listedIn(c).feeders, "begin a zone"}, nil
	case "mode", "orders":
		if rt.method == http.MethodDelete {
			return reach{}, nil // cancelOrder checks the list, once the logs have been read
		}
		return s.listedIn(c), nil
	}
	return reach{feeders: s.everyFeeder()}, nil
}

// listedIn reads a body that lists zones. With no list it is for all. The order itself refuses a bad body, and reports names that the plan lacks.
func (s *Server) listedIn(c *call) (r reach) {
	var body Order
	_ = json.Unmarshal(c.body, &body)
	if body.ForRollout {
		r.reserved = "waive orders for a rollout"
	}
	if len(body.Zones) == 0 {
		body.Zones = s.everyFeeder()
	}
	r.feeders = slices.DeleteFunc(body.Zones, func(name string) bool {
		_, err := s.Client.Names.FindZone(name)
		return err != nil
	})
	return r
}

func (b bearer) mayActIn(feeders []string) error {
	if b.user == nil {
		return nil
	}
	outside := slices.Compact(slices.DeleteFunc(slices.Sorted(slices.Values(feeders)), b.user.Has))
	if len(outside) == 0 {
		return nil
	}
	where := strings.Join(outside, ", ")
	if b.supervising {
		where += "; it needs them as a supervisor there"
	}
	return reply.Refuse(forbidden, "nothing was done, since that reaches outside the zones of %s, to %s", b.user.Name, where)
}

// credit gives an event with a person's name to those of their orders for which a zone's log keeps none.
func (s *Server) credit(rt route, c *call) {
	if c.user == nil || rt.access < Operate {
		return
	}
	e := picture.Event{Kind: "ordered", By: c.author.By, Reason: c.author.Reason, Notable: true}
	switch kind := path.Base(rt.path); {
	case kind == "begin":
		e.Text = "an operator asks for the zone to be begun"
	case kind == "pass" && rt.method == http.MethodDelete:
		e.Relay, e.Text = c.name, "an operator removes the pass of "+c.name
	case kind == "pass":
		e.Relay, e.Text = c.name, "an operator gives a pass to "+c.name
	case kind == "status", kind == "permit":
		e.Site, e.Text, e.Notable = c.name, "an operator gives a status to "+c.name, false
	default:
		return
	}
	r, _ := s.reachOf(rt, c) // it has been authorised
	s.Client.Watcher.Announce(r.feeders, e)
}

// mayHaveActed reports whether an order that ended so was carried out, or may yet be.
func mayHaveActed(err error) bool {
	refusal, refused := errors.AsType[*reply.Refusal](err)
	return !refused || len(refusal.Zones) > 0 || StatusOf(refusal.Code) == http.StatusGatewayTimeout
}
