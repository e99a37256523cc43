package fleet

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/hosting/census"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// What stopping some machines would do to a zone that does not go on.
const (
	// wouldStop is for one that goes on by itself once they are back.
	wouldStop = "stops"
	// wouldWait is for one that would then still wait for another agent.
	wouldWait = "cannot_recover"
	// wouldStall is for one whose change of mode may need a gateway that goes.
	wouldStall = "stalls"
	// wouldMiss is for one that would lose a gateway, and has an order that is unmet or starts within the hour.
	wouldMiss = "misses_order"
	// wouldStrand is for one with a relay that would lose one of its two nodes, while the other does not answer.
	wouldStrand = "no_standby"
	// wouldLack is for one whose other agents have all yet to copy its record.
	wouldLack     = "lacks_record"
	effectUnknown = "unknown"
)

// Stopping says whether some machines can be stopped together, and started again.
type Stopping struct {
	Safe    bool   `json:"safe"`
	Message string `json:"message"`
	// Zones are those that make it unsafe.
	Zones []StoppedZone `json:"zones"`
	// LastAPI says that it stops an API, and leaves none that is known to work.
	LastAPI bool `json:"last_api"`
	// Relays and Sites name those that would have no gateway that is known to run.
	Relays []string `json:"relays"`
	Sites  []string `json:"sites"`
	// TakenOver names the relays that their other node would take over.
	TakenOver []string `json:"taken_over,omitempty"`
}

// StoppedZone is what would become of one zone.
type StoppedZone struct {
	Zone   string `json:"zone"`
	Effect string `json:"effect"`
	Why    string `json:"why"`
}

// outage is the nodes that would go, and what is asked to judge that.
type outage struct {
	goes  map[node.ID]bool
	zones []*picture.Zone
	began time.Time
	// apis is nil unless one goes.
	apis *spareAPIs
	// probing goes from the agents that stay to the relays, and linking to each other and to their own disks.
	probing, linking *census.Probing
	// checks say which of the paired nodes that stay have answered their leaders.
	checks map[*picture.Zone]*wire.NodeCheck
}

// CanStop counts only agents and APIs that answer after it began, in zones whose leaders a majority then confirms.
func (d *Client) CanStop(ctx context.Context, machines []string) (Stopping, error) {
	s := Stopping{Zones: []StoppedZone{}, Relays: []string{}, Sites: []string{}}
	o, err := d.planOutage(machines, &s)
	if err != nil {
		return s, err
	}
	checks := make(chan map[*picture.Zone]*wire.NodeCheck)
	go func() { checks <- d.checkNodes(ctx, o) }()
	d.hearSurvivors(ctx, o)
	read := d.watcher.Refresh(ctx, o.zones...)
	o.checks = <-checks
	d.watcher.Lock()
	defer d.watcher.Unlock()
	for _, z := range o.zones {
		s.Relays, s.TakenOver = append(s.Relays, o.relaysWith(z, unserved)...), append(s.TakenOver, o.relaysWith(z, takenOver)...)
		effect, why := d.effectOn(z, o, read)
		if effect == "" && o.isUnchecked(z) {
			effect, why = effectUnknown, "its leader has yet to hear the relays' other nodes: ask again with a longer wait"
		} else if effect == "" && o.strandsAny(z) {
			effect, why = wouldStrand, "a relay would lose one of its two nodes, and the other does not answer its leader"
		}
		if effect != "" {
			s.Zones = append(s.Zones, StoppedZone{z.Plan.Name, effect, why})
		}
	}
	for _, z := range d.watcher.Zones {
		listed := func(s StoppedZone) bool { return s.Zone == z.Title() }
		if o.takesRecord(z) && !slices.ContainsFunc(s.Zones, listed) {
			s.Zones = append(s.Zones, StoppedZone{z.Title(), wouldLack, "no agent that would stay is known to have copied all of its record"})
		}
	}
	s.LastAPI = o.apis.lacking()
	s.Safe = len(s.Zones) == 0 && !s.LastAPI
	s.Message = s.sumUp()
	return s, nil
}

// planOutage lists the sites whose gateways go, and hails the APIs that stay.
func (d *Client) planOutage(names []string, s *Stopping) (*outage, error) {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	if len(d.machines) == 0 {
		return nil, errNoMachines()
	}
	for _, name := range names {
		if !slices.ContainsFunc(d.machines, func(m nodeconfig.Machine) bool { return m.Name == name }) {
			return nil, reply.Refuse(reply.NotFound, "no machine %q runs any node", name)
		}
	}
	o := &outage{goes: map[node.ID]bool{}, began: time.Now()}
	var apis []node.ID
	for _, m := range d.machines {
		for _, id := range m.Nodes {
			o.goes[id] = slices.Contains(names, m.Name)
			if id.Role() == node.RoleOperator {
				apis = append(apis, id)
			}
		}
	}
	for _, z := range d.watcher.InService {
		if o.takesSite(z) || o.takesAny(z.RelayNodes()) || o.takesAny(z.IDs) {
			o.zones = append(o.zones, z)
		}
	}
	for i := range d.plan.Sites {
		if o.goes[node.Site(i)] {
			s.Sites = append(s.Sites, d.plan.Sites[i].Name)
		}
	}
	if o.takesAny(apis) {
		o.apis = d.askAPIs(o, apis)
	}
	o.probing, o.linking = d.census.ProbeAny(o.relaysToReach()), d.census.ProbeEach(o.fellowsToReach())
	return o, nil
}

// relaysToReach has, for each agent that stays in a zone that loses one, the relays' nodes that it would have to lead.
func (o *outage) relaysToReach() map[node.ID][]node.ID {
	relays := map[node.ID][]node.ID{}
	for _, z := range o.zones {
		if z.View == nil || !o.takesAny(z.IDs) {
			continue
		}
		heard := slices.DeleteFunc(z.RelayNodes(), func(id node.ID) bool { return o.goes[id] || id != z.Serving(id.Index()) || z.Words[id.Index()].Silent })
		heard = append(heard, o.survivors(z)...)
		for _, id := range z.IDs {
			if !o.goes[id] {
				relays[id] = heard
			}
		}
	}
	return relays
}

// fellowsToReach has, for each agent that stays in a zone that loses one, itself and the later ones of those.
func (o *outage) fellowsToReach() map[node.ID][]node.ID {
	fellows := map[node.ID][]node.ID{}
	for _, z := range o.zones {
		staying := o.staying(z.IDs)
		for i := 0; i < len(staying) && o.takesAny(z.IDs); i++ {
			fellows[staying[i]] = staying[i:]
		}
	}
	return fellows
}

func (o *outage) staying(ids []node.ID) []node.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id node.ID) bool { return o.goes[id] })
}

// following returns the most of some agents that one of them could lead: each has written its disk, and reaches that one.
func (o *outage) following(agents []node.ID) (most []node.ID) {
	agents = slices.DeleteFunc(slices.Clone(agents), func(id node.ID) bool { return !o.linking.Reached(id, id) })
	for _, leader := range agents {
		led := slices.DeleteFunc(slices.Clone(agents), func(id node.ID) bool { return !o.linking.Reached(min(leader, id), max(leader, id)) })
		if len(led) > len(most) {
			most = led
		}
	}
	return most
}

func (o *outage) takesAny(ids []node.ID) bool {
	return slices.ContainsFunc(ids, func(id node.ID) bool { return o.goes[id] })
}

func (o *outage) takesGateway(z *picture.Zone) bool {
	return o.takesSite(z) || o.relaysWith(z, unserved) != nil
}

func (o *outage) takesSite(z *picture.Zone) bool {
	for i := range z.Plan.Sites {
		if o.goes[node.Site(z.Plan.Sites[i].Index)] {
			return true
		}
	}
	return false
}

// takesRecord reports whether a zone would lose an agent, and all that stay and are heard are still copying.
func (o *outage) takesRecord(z *picture.Zone) bool {
	copying := false
	for i, id := range z.IDs {
		switch a := &z.Agents[i]; {
		case o.goes[id], a.HealthAt(time.Now()) == picture.AgentSilent:
		case a.Troubles.RecordBehind, a.Troubles.Uncompared:
			copying = true
		default:
			return false
		}
	}
	return copying && o.takesAny(z.IDs)
}

// awaits reports whether an agent that would stay has yet to show all that is asked of it, and is not silent.
func (o *outage) awaits(z *picture.Zone) bool {
	heard := slices.DeleteFunc(o.staying(z.IDs), func(id node.ID) bool { return isSilent(z, id) })
	unproven := func(id node.ID) bool {
		a := &z.Agents[id.Index()]
		return a.Spoke.Before(o.began) || a.MayBeBehind() || o.probing.Awaits(id)
	}
	return o.takesAny(z.IDs) && (slices.ContainsFunc(heard, unproven) || len(o.following(heard)) < len(heard))
}

func isSilent(z *picture.Zone, agent node.ID) bool {
	return z.Agents[agent.Index()].HealthAt(time.Now()) == picture.AgentSilent
}

// hearSurvivors waits for a word from each that would stay, unless it is silent already. It leaves half of the wait for the leaders.
func (d *Client) hearSurvivors(ctx context.Context, o *outage) {
	patience := picture.AbsentAfter
	if deadline, set := ctx.Deadline(); set {
		patience = min(patience, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	probings := append(o.apis.probings(), o.probing, o.linking)
	probe := func(node.Time) {
		d.watcher.Lock()
		defer d.watcher.Unlock()
		for _, p := range probings {
			p.Send(time.Now())
		}
	}
	d.watcher.Lock()
	defer d.watcher.Unlock()
	d.rollCalls = append(d.rollCalls, probings...)
	for ctx.Err() == nil && (o.apis.awaited() || slices.ContainsFunc(o.zones, o.awaits)) {
		d.watcher.Unlock()
		d.node.Post(probe)
		time.Sleep(picture.FirstRetry)
		d.watcher.Lock()
	}
	d.rollCalls = slices.DeleteFunc(d.rollCalls, func(p *census.Probing) bool { return slices.Contains(probings, p) })
}

// effectOn is empty if a zone would go on. Its agents that restart then recover from the majority that has run on.
func (d *Client) effectOn(z *picture.Zone, o *outage, read uint64) (effect, why string) {
	now := time.Now()
	if state := z.State(now, read); state != picture.Live {
		return effectUnknown, "it is " + state + ", so nothing is confirmed"
	}
	var flaws []string
	var left, unconfirmed int
	waits := false
	for i, flaw := range flawsOf(z, now, o) {
		id := z.IDs[i]
		switch {
		case o.goes[id]:
			continue
		case flaw == "":
			left++
			continue
		case flaw == notConfirmed, flaw == reachesNoRelay, flaw == reachesNoFellow, flaw == notWritten:
			unconfirmed++
		case flaw == picture.AgentSilent, flaw == picture.AgentCutOff:
			waits = true // without a running majority, an agent that restarts must hear every other that is not out
		}
		flaws = append(flaws, fmt.Sprintf("; %s on %s is %s", id, d.census.MachineOf(id), strings.ReplaceAll(flaw, "_", " ")))
	}
	needed := node.Majority(len(z.IDs))
	why = fmt.Sprintf("it needs %d of its %d agents, and would have %d%s", needed, len(z.IDs), left, strings.Join(flaws, ""))
	switch goesOn := left >= needed || !o.takesAny(z.IDs); {
	case goesOn && o.takesGateway(z):
		return d.effectOnOrders(now, z, read)
	case goesOn:
		return "", ""
	case left+unconfirmed >= needed:
		return effectUnknown, why
	case waits:
		return wouldWait, why + ". Those that restart would wait until they hear every other agent"
	}
	return wouldStop, why
}

// effectOnOrders is effectOn for a live zone that would go on, but lose a gateway.
func (d *Client) effectOnOrders(now time.Time, z *picture.Zone, read uint64) (effect, why string) {
	const needsGateway = ", which may need a gateway that would go"
	if z.Change(now) != nil {
		return wouldStall, "it is changing its mode" + needsGateway
	}
	for _, order := range d.standing.OrdersOf(z, read) {
		switch {
		case order.State == describe.OrderUnmet:
			return wouldMiss, fmt.Sprintf("it has yet to meet the order %s for %s%s", order.ID, order.Mode, needsGateway)
		case order.IsDue(now):
			return wouldMiss, fmt.Sprintf("at %s it starts the order %s for %s%s", reply.Instant(order.At.UnixMilli()), order.ID, order.Mode, needsGateway)
		}
	}
	if ordered := z.View.Modes.Ordered; ordered != 0 && !z.Kept() { // the order may have no id, and then it is in no list
		var outcome reply.Ordered
		describe.FollowMoves(z, time.Now(), &outcome)
		if outcome.Outcome != reply.OutcomeFinished {
			return wouldMiss, "it has yet to meet its order for " + z.Plan.OrderOf(ordered) + needsGateway
		}
	}
	return "", ""
}

const (
	notConfirmed    = "not answering"
	reachesNoFellow = "not reaching enough of the agents that would stay"
	notWritten      = "unable to write its disk in time"
	reachesNoRelay  = "not reaching any relay, as when a firewall or an old key parts them"
)

// flawsOf has one for each agent, which is empty for those that would go on together.
func flawsOf(z *picture.Zone, now time.Time, o *outage) []string {
	flaws := make([]string, len(z.IDs))
	for i := range flaws {
		flaws[i] = flawOf(z, now, i, o)
	}
	sound := slices.DeleteFunc(o.staying(z.IDs), func(id node.ID) bool { return flaws[id.Index()] != "" })
	together := o.following(sound)
	for _, id := range sound {
		if !slices.Contains(together, id) {
			flaws[id.Index()] = reachesNoFellow
		}
	}
	return flaws
}

// flawOf says why an agent cannot be counted on, if it cannot.
func flawOf(z *picture.Zone, now time.Time, i int, o *outage) string {
	a := &z.Agents[i]
	switch health := a.HealthAt(now); {
	case z.View.Absent == z.IDs[i]:
		return "out"
	case health == picture.AgentDiskFailing, health == picture.AgentReady && a.Troubles.RecordFailing: // an idle agent writes only its record
		return "unable to write its disk"
	case health != picture.AgentReady:
		return health
	case a.Spoke.Before(o.began):
		return notConfirmed
	case o.probing.Awaits(z.IDs[i]):
		return reachesNoRelay
	case !o.linking.Reached(z.IDs[i], z.IDs[i]):
		return notWritten
	}
	return ""
}

func (s *Stopping) sumUp() string {
	var harms []string
	for _, effect := range [][2]string{
		{wouldStop, "would stop"}, {wouldWait, "would stop, and could not recover"}, {wouldStall, "would stall in a change of mode"},
		{wouldMiss, "could miss an order that is unmet, or due within an hour"}, {wouldStrand, "would have relays that no standby takes over"},
		{wouldLack, "would lack part of the record"}, {effectUnknown, "cannot be confirmed"},
	} {
		var names []string
		for _, z := range s.Zones {
			if z.Effect == effect[0] {
				names = append(names, z.Zone)
			}
		}
		if names != nil {
			harms = append(harms, CountedZones(names)+" "+effect[1])
		}
	}
	if s.LastAPI {
		harms = append(harms, "no API that is known to work would be left, so no order could be given")
	}
	text := "it is safe: no zone would stop"
	if !s.Safe {
		text = "it is not safe: " + strings.Join(harms, "; ")
	}
	if len(s.Relays)+len(s.Sites) > 0 {
		text += fmt.Sprintf(". The gateways of %s and %s would go, and follow no order until they are back", words.Count(len(s.Relays), "relay"), words.Count(len(s.Sites), "site"))
	}
	if len(s.TakenOver) > 0 {
		text += fmt.Sprintf(". Within seconds, %s would be taken over by another machine", words.Count(len(s.TakenOver), "relay"))
	}
	return text
}
