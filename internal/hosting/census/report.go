package census

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Machine is how one stands.
type Machine struct {
	Name   string `json:"name"`
	Centre string `json:"centre,omitempty"`
	// Address is where it was last hailed.
	Address string `json:"address,omitempty"`
	Metered bool   `json:"metered,omitempty"`
	// Build is that of its node which answered last. LastWordS is the most time since this API or a leader heard it. Each is nil until then.
	Build     *string  `json:"build"`
	LastWordS *float64 `json:"last_word_s"`
	Agents    int      `json:"agents"`
	Gateways  int      `json:"gateways"`
	// StandingBy counts those of the gateways whose relay is served by its other node, and which could take it over.
	StandingBy int       `json:"standing_by,omitempty"`
	API        bool      `json:"api"`
	Troubles   []Trouble `json:"troubles"`
}

// findings has each machine's troubles.
type findings map[*machine][]Trouble

// Report says how every machine stands.
func (c *Census) Report(now time.Time) []Machine {
	found := findings{}
	for _, m := range c.machines {
		if troubles := c.ownTroubles(now, m); troubles != nil {
			found[m] = troubles
		}
	}
	c.blameOwn(found)
	c.findPartings(now, found)
	c.findBrokenPaths(found)
	c.findClocks(found)
	c.findDoubles(now, found)
	all := make([]Machine, len(c.machines))
	for i, m := range c.machines {
		all[i] = c.describe(now, m)
		all[i].Troubles = append([]Trouble{}, found[m]...)
	}
	return all
}

func (c *Census) describe(now time.Time, m *machine) Machine {
	d, build, lastWord := Machine{Name: m.Name, Centre: m.Centre, Metered: m.Metered}, m.build, m.lastWord
	if c.isOwn(m) {
		build, lastWord = cmp.Or(build, service.Build()), now
	}
	if build != "" {
		d.Build = &build
	}
	if !lastWord.IsZero() {
		d.LastWordS = new(float64(now.Sub(lastWord).Milliseconds()) / 1e3)
	}
	if m.address.IsValid() {
		d.Address = m.address.String()
	}
	d.Agents, d.API = m.count(node.RoleAgent), m.count(node.RoleOperator) > 0
	d.Gateways = m.count(node.RoleRelay) + m.count(node.RoleSite)
	for _, n := range m.members {
		if !n.long() && c.outside.Account(now, n.id).StandsBy {
			d.StandingBy++
		}
	}
	return d
}

func (m *machine) count(role node.Role) (count int) {
	for _, id := range m.Nodes {
		if id.Role() == role {
			count++
		}
	}
	return count
}

// blameOwn names this API's machine, and no other, if it can work with none of several others. Their causes then show little.
func (c *Census) blameOwn(found findings) {
	own := slices.IndexFunc(c.machines, c.isOwn)
	causes, alone := map[Cause]bool{}, c.aloneFor(patientRounds)
	for i, m := range c.machines {
		switch {
		case i == own:
		case len(found[m]) > 0:
			causes[found[m][0].Cause] = true
		case !alone: // or else it has not answered either, and is only slower to be missed
			return
		}
	}
	if own < 0 || len(c.machines) < 3 {
		return
	}
	only := func(allowed ...Cause) bool {
		return !slices.ContainsFunc(slices.Collect(maps.Keys(causes)), func(cause Cause) bool { return !slices.Contains(allowed, cause) })
	}
	var t Trouble
	switch {
	case causes[StaleKey] && only(StaleKey, Silent):
		t = Trouble{Cause: StaleKey, Text: "has an API whose keys match no other machine's. " + copyFolders}
	case causes[OtherRelease] && only(OtherRelease, Silent):
		t = Trouble{Cause: OtherRelease, Text: "has an API of another release than every other machine"}
	case causes[FirewallOrFrozen] && only(FirewallOrFrozen, Silent):
		t = Trouble{Cause: Firewall, Text: "has an API that hears no other machine, though they are up: a firewall drops its datagrams"}
	case only(Silent, Dead):
		t = Trouble{Cause: Silent, Text: "has an API that hears no other machine: it is cut off, or all of them are dead. These cannot be told apart from here"}
	default:
		return
	}
	for _, m := range c.machines {
		found[m] = []Trouble{{Cause: Unknown, Text: "cannot be judged by this API"}}
	}
	found[c.machines[own]] = []Trouble{t}
}

// findClocks compares the machines whose time of day is used. The middle one is taken to be right.
func (c *Census) findClocks(found findings) {
	var timed []*machine
	for _, m := range c.machines {
		answers := c.isOwn(m) || !m.long() && m.blur > 0
		if answers && m.count(node.RoleAgent)+m.count(node.RoleOperator) > 0 {
			timed = append(timed, m)
		}
	}
	slices.SortFunc(timed, func(a, b *machine) int { return cmp.Compare(a.skew, b.skew) })
	for _, m := range timed {
		// An even number has two in the middle. If those disagree, nothing says which side is right.
		for _, middle := range []*machine{timed[(len(timed)-1)/2], timed[len(timed)/2]} {
			if off := m.skew - middle.skew; off.Abs() > record.Tolerance+m.blur+middle.blur {
				side := map[bool]string{true: "ahead of", false: "behind"}[off > 0]
				found[m] = append(found[m], Trouble{Cause: Clock, Text: fmt.Sprintf("has a clock that is %.1f s %s that of %s", off.Abs().Seconds(), side, middle.Name)})
				break
			}
		}
	}
}
