package diary

import (
	"fmt"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
	"github.com/epochrelay/epochrelay/audit/verdict"
)

// This file checks what the devices were really on.

type judge struct {
	plan  *spec.Plan
	keys  spec.Keys
	sheet *verdict.Sheet
	now   time.Duration
	// values has each relay's groups and each site's caps so far.
	values    map[string][]Entry
	picked    map[string]bool
	pickedAt  map[string]time.Duration
	outages   map[string]spec.Outage
	judged    map[string]time.Duration
	lastStall Entry
	settled   bool
	settledAt time.Duration
	whole     bool
	// alerted are the series that the alert rules name.
	alerted []string
	clients
	lives
	events
	operations
}

// Checks are those that a whole audit must have made, besides those that count only failures.
var Checks = []string{
	"P1 table", "P2 every zone", "P2 one log", "P2 never lost", "P2 majority", "P3 signatures", "P3 one content", "P3 epoch rises",
	"P3 group named", "P4 fallback", "P5 pickup", "P6 release", "P6 permits", "convergence", "five agents", "fastest allowed", "dwell", "daily switches",
	"hold kept", "hold shown", "one transfer", "record true", "record held", "record copied", "retention", "readings true", "metrics true",
	"health true", "events true", "events whole", "events told", "orders logged", "bad requests refused", "answers readable",
	"tls and tokens", "ctl", "start refused", "replay ignored", "other plan refused", "secrets",
}

// Check judges a diary.
func Check(p *spec.Plan, entries []Entry) *verdict.Sheet {
	j := &judge{
		plan: p, sheet: new(verdict.Sheet), values: map[string][]Entry{}, picked: map[string]bool{}, pickedAt: map[string]time.Duration{},
		outages: map[string]spec.Outage{}, judged: map[string]time.Duration{}, clients: newClients(), lives: newLives(),
	}
	for _, e := range entries {
		j.now = e.T
		j.sweep()
		j.operate(e)
		j.take(e)
	}
	j.finish()
	return j.sheet
}

func (j *judge) check(name string, held bool, format string, args ...any) {
	if j.waived(name) {
		return
	}
	if !held {
		format = fmt.Sprintf("t=%.3f s: %s", j.now.Seconds(), format)
		if stall := j.lastStall; stall.Value > 0 && j.now-stall.T < spec.Release {
			format += fmt.Sprintf(" (the audit was starved for %d ms at t=%.3f s)", stall.Value, stall.T.Seconds())
		}
	}
	j.sheet.Check(name, held, format, args...)
}

func (j *judge) outage(node string) spec.Outage {
	if j.outages[node] == nil {
		j.outages[node] = spec.Outage{}
	}
	return j.outages[node]
}

func (j *judge) take(e Entry) {
	j.follow(e)
	switch e.Kind {
	case Event:
		j.streamed(e)
	case Days:
		j.judgeRetention(e)
	case Whole:
		j.whole = true
	case Keys:
		j.keys = e.Keys
	case Call:
		j.call(e)
	case Reply:
		j.reply(e)
	case Group, Cap:
		if e.Kind == Group {
			j.judgeWear(e)
		}
		j.values[e.Node] = append(j.values[e.Node], e)
		for _, z := range j.plan.Zones {
			conflict := z.Conflict(j)
			j.check("P1 table", conflict == "", "%s, once %s is at %d", conflict, e.Node, e.Value)
		}
		j.judgeHolds()
		j.judgeInterlock()
	case Pickup:
		j.picked[e.Node], j.pickedAt[e.Node] = e.Value == 1, e.T
	case Select:
		j.check("P5 pickup", e.Value == 0, "the gateway of %s read a pickup, and then wrote a group", e.Node)
	case Fail:
		if e.Op != failDisk {
			j.outage(e.Node)[e.Op] = e.T
		}
	case Heal:
		delete(j.outage(e.Node), e.Op)
	case Secret:
		j.check("secrets", e.Value == 0, "%s is open to others, or in a log", e.Path)
	case Exited:
		j.check("no crash", false, "%s ended by itself", e.Node)
	case Stall:
		j.lastStall = e
		j.sheet.Note("ms for which the audit was starved", float64(e.Value))
	case Settled:
		j.settled, j.settledAt = true, e.T
	}
}

func (j *judge) value(node string, initial int) int {
	if all := j.values[node]; len(all) > 0 {
		return all[len(all)-1].Value
	}
	return initial
}

// Level is the band of a site's cap.
func (j *judge) Level(site int) int {
	if limit := j.value(fmt.Sprint("s", site), Off); limit != Off {
		return j.plan.Sites[site].Level(limit)
	}
	return 0
}

// Group is the one in force in the relay.
func (j *judge) Group(zone, relay int) int {
	return j.value(fmt.Sprintf("r%d.%d", zone, relay), len(j.plan.Zones[zone].Relays[relay].Ladder))
}

func (j *judge) leaderless(z *spec.Zone) time.Duration {
	agents := make([]spec.Outage, z.Agents)
	for i := range agents {
		agents[i] = j.outage(fmt.Sprintf("a%d.%d", z.Index, i))
	}
	return spec.Leaderless(agents)
}

// abandoned is since when none of a site's zones has had a coordinator.
func (j *judge) abandoned(site *spec.Site) (since time.Duration) {
	for _, zone := range site.Zones {
		since = max(since, j.leaderless(j.plan.Zones[zone]))
	}
	return since
}

// sweep checks the deadlines that have passed, with the devices as they were up to now.
func (j *judge) sweep() {
	due := func(name, node string, since, limit time.Duration, done bool) {
		if since != spec.Never && j.now-since > limit && (j.judged[node] != since || !done) {
			j.judged[node] = since
			j.check(name, done, "%s is still at %d, %v after losing contact", node, j.value(node, 0), j.now-since)
		}
	}
	for _, z := range j.plan.Zones {
		leaderless := j.leaderless(z)
		for i := range z.Relays {
			if node := fmt.Sprintf("r%d.%d", z.Index, i); !j.picked[node] {
				due("P4 fallback", node, min(leaderless, j.outage(node).Since()), spec.Fallback, j.Group(z.Index, i) == len(z.Relays[i].Ladder))
			}
		}
	}
	for i := range j.plan.Sites {
		node := fmt.Sprint("s", i)
		if all := j.values[node]; len(all) > 0 && all[0].Op == "inverter" {
			due("P6 release", node, min(j.abandoned(&j.plan.Sites[i]), j.outage(node).Since()), spec.Release, j.value(node, Off) == Unrestricted)
		}
	}
}

// judgeWear lets a relay speed up only after its dwell time, and counts its switches since its gateway started.
// Neither a change at the panel nor a return to the group before it is the zone's switch.
func (j *judge) judgeWear(e Entry) {
	_, _, relay := j.relay(e.Node)
	last, byHand, switches := Entry{T: -relay.Dwell, Value: len(relay.Ladder)}, false, 0
	for _, earlier := range j.values[e.Node] {
		undone := byHand && earlier.Value == last.Value
		if byHand = earlier.Kind == Panel; byHand {
			continue
		}
		if last = earlier; !undone && earlier.T >= j.starts[e.Node] {
			switches++
		}
	}
	if byHand && e.Value == last.Value {
		return
	}
	if stay := e.T - last.T; relay.Dwell > 0 && e.Value < last.Value {
		j.check("dwell", stay >= relay.Dwell, "%s speeds up after %v", e.Node, stay)
	}
	if relay.Budget > 0 {
		j.check("daily switches", switches < relay.Budget, "%s makes switch %d", e.Node, switches+1)
	}
}

func (j *judge) relay(node string) (zone, index int, planned *spec.Relay) {
	_, _ = fmt.Sscanf(node, "r%d.%d", &zone, &index) // the audit wrote the name
	return zone, index, &j.plan.Zones[zone].Relays[index]
}

// judgeInterlock allows one transfer at a time, since the audit's two feeders share them all.
func (j *judge) judgeInterlock() {
	var moved []string
	for i, site := range j.plan.Sites {
		if site.Transfer && j.Level(i) > 0 {
			moved = append(moved, site.Name)
		}
	}
	if len(moved) > 0 {
		j.check("one transfer", len(moved) == 1, "%s are permitted together", strings.Join(moved, " and "))
	}
}

// finish refuses a cluster that kept its promises by doing nothing.
func (j *judge) finish() {
	adapted := 0
	for _, z := range j.plan.Zones {
		for i := range z.Relays {
			for _, e := range j.values[fmt.Sprintf("r%d.%d", z.Index, i)] {
				if e.Value < len(z.Relays[i].Ladder) {
					adapted++
				}
			}
		}
	}
	j.check("adapts", adapted > 0, "no relay ever left its default")
	j.judgeEvents()
	j.judgeOrderLog()
	for _, name := range Checks {
		if j.whole {
			j.check("every check made", j.sheet.Score(name).Made > 0, "nothing put %q to the test", name)
		}
	}
}
