package diary

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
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
	values                map[string][]Entry
	picked                map[string]bool
	denied                map[string][]Entry
	outages               map[string]spec.Outage
	judged, healed        map[string]time.Duration
	visits                map[string]visit
	passed, off, bypassed map[string]bool
	nearby                map[int][]*spec.Zone
	// failed is set once the diary has had a failure.
	failed    bool
	lastStall Entry
	settled   bool
	settledAt time.Duration
	// due are the checks that a whole run must have made.
	due []string
	// alerted are the series that the alert rules name.
	alerted []string
	clients
	lives
	events
	operations
	modes
	switchgear
	restraint
	centres
}

// Checks are those that a whole audit must have made, besides those that count only failures.
var Checks = []string{
	"P1 table", "P2 every zone", "P2 one log", "P2 never lost", "P2 majority", "P3 signatures", "P3 one content", "P3 epoch rises",
	"P3 group named", "P4 fallback", "P5 pickup", "P6 release", "P6 permits", "convergence", "five agents", "fastest allowed", "dwell", "daily switches",
	"hold kept", "hold shown", "one transfer", "record true", "record held", "record copied", "retention", "readings true", "metrics true",
	"metrics explained", "health true", "events true", "events whole", "events told", "orders logged", "bad requests refused", "answers readable",
	"tls and tokens", "ctl", "start refused", "replay ignored", "other plan refused", "secrets",
	"epoch learned", "P7 current", "P7 unknown", "commissioned", "broken relay fails", "sound relay passes", "waits to be begun", "begins held",
	"holds stand", "holds lifted", "4xx changes nothing",
}

// Check judges a diary.
func Check(p *spec.Plan, entries []Entry) *verdict.Sheet {
	j := &judge{
		plan: p, sheet: new(verdict.Sheet), values: map[string][]Entry{}, picked: map[string]bool{}, denied: map[string][]Entry{},
		outages: map[string]spec.Outage{}, judged: map[string]time.Duration{}, clients: newClients(), lives: newLives(), centres: newCentres(),
		modes:      modes{positions: map[int]Entry{}, ordered: map[int]*spec.Mode{}, asked: map[int]int{}, out: map[int]Entry{}, declared: map[string]*declaration{}},
		switchgear: switchgear{requests: map[string]Entry{}, moves: map[string][]Entry{}},
		restraint:  restraint{barred: map[string][]string{}, unstated: map[int]bool{}},
		operations: operations{lapses: map[string][]lapse{}, sun: map[string]int{}, dimmest: map[string]int{}},
		healed:     map[string]time.Duration{}, visits: map[string]visit{}, passed: map[string]bool{}, off: map[string]bool{}, bypassed: map[string]bool{}, nearby: map[int][]*spec.Zone{},
	}
	for node := range j.names() {
		if node[0] == 'r' {
			j.values[node] = []Entry{{T: -time.Hour, Value: j.kept(node)}} // a rollout may give its default another number
		}
	}
	for _, e := range entries {
		j.now = e.T
		if j.failed = j.failed || e.Kind == Fail || e.Kind == Power || e.Kind == Local; j.failed {
			j.sweep()
		}
		j.operate(e)
		j.judgeRestraint(e)
		j.judgeCentres(e)
		j.take(e)
		j.judgeCrews(e)
		j.judgeModes(e)
		j.judgeSwitchgear(e)
		j.judgeBypasses(e)
		j.judgeAbnormal(e)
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
	j.judgePerson(e)
	j.judgeCommissioning(e)
	switch e.Kind {
	case Event:
		j.streamed(e)
	case Days:
		j.judgeRetention(e)
	case Whole:
		j.due = map[string][]string{"": Checks, "live": Checks, "modes": ModeChecks, "switchgear": SwitchgearChecks, "amendments": AmendmentChecks, "centres": CentreChecks, "standbys": standbyChecks, "machines": machineChecks}[e.Op]
	case Bypass:
		j.bypassed[e.Node], j.firstBypass = e.Value == 1, cmp.Or(j.firstBypass, e.T)
	case Passed:
		j.passed[e.Node] = true
	case Lost:
		j.forget()
	case Moved:
		j.followForcing(e)
		j.positions[j.site(e.Node).Index] = e
		j.take(Entry{T: e.T, Kind: Cap, Node: e.Node, Value: map[bool]int{true: 1000, false: Off}[e.Value == spec.Away]})
	case Keys:
		j.keys = e.Keys
	case Call:
		j.call(e)
	case Reply:
		j.reply(e)
	case Group, Cap, Power:
		if e.Kind == Power {
			if j.off[e.Node] = e.Value == 0; j.off[e.Node] {
				j.outage(e.Node)[Power] = e.T
				return
			}
			e.dark = j.outage(e.Node)[Power]
			delete(j.outage(e.Node), Power)
			j.healed[e.Node] = e.T
		}
		if e.Kind == Group {
			j.judgeWear(e)
		}
		j.values[e.Node] = append(j.values[e.Node], e)
		for _, z := range j.near(e.Node) {
			if !j.mixed() || !j.changing(z.Index) {
				conflict := z.Conflict(j)
				j.check("P1 table", conflict == "", "%s, once %s is at %d", conflict, e.Node, e.Value)
			}
		}
		j.judgeHolds(j.near(e.Node))
		if site := j.site(e.Node); site != nil && site.Transfer {
			j.judgeInterlock()
		}
	case Pickup:
		j.picked[e.Node] = e.Value == 1
	case Denied:
		j.denied[e.Node] = append(j.denied[e.Node], e)
	case Select:
		j.judgeSelection("P5 pickup", e.Node, "a pickup", e.Value)
	case Fail:
		if e.Op != failDisk {
			j.outage(e.Node)[e.Op] = e.T
		}
	case Heal:
		delete(j.outage(e.Node), e.Op)
		j.healed[e.Node] = e.T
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

func (j *judge) judgeSelection(name, node, signal string, defiance int) {
	j.check(name, defiance != Again, "the gateway of %s read %s, and then wrote a group twice", node, signal)
	j.check(name+InTime, defiance != Late, "the gateway of %s read %s, and wrote a group over a write bound later", node, signal)
}

// near lists the zones that a node bears on. All are judged at each step, unless they are too many.
func (j *judge) near(node string) []*spec.Zone {
	if len(j.plan.Zones) <= 8 {
		return j.plan.Zones
	}
	if site := j.site(node); site != nil {
		return slices.DeleteFunc(slices.Clone(j.plan.Zones), func(z *spec.Zone) bool { return !slices.Contains(site.Zones, z.Index) })
	}
	zone, _, _ := j.relay(node)
	if j.nearby[zone] == nil {
		j.nearby[zone] = slices.DeleteFunc(slices.Clone(j.plan.Zones), func(z *spec.Zone) bool {
			return z.Index != zone && !slices.ContainsFunc(z.Pairs, func(pair spec.Pair) bool { return pair.PrimaryZone == zone })
		})
	}
	return j.nearby[zone]
}

func (j *judge) value(node string, initial int) int {
	if all := j.values[node]; len(all) > 0 {
		return all[len(all)-1].Value
	}
	return initial
}

// Level is the band of a site's cap.
func (j *judge) Level(site int) int {
	if limit := j.value("s"+strconv.Itoa(site), Off); limit != Off {
		return j.plan.Sites[site].Level(limit)
	}
	return 0
}

// Group is the one in force in the relay, if it can trip and the promises hold for it.
func (j *judge) Group(zone, relay int) int {
	if node := relayNode(zone, relay); !j.off[node] && !j.bypassed[node] && !j.excused(node) {
		return j.kept(node)
	}
	return 0
}

// kept is the last group that a relay had.
func (j *judge) kept(node string) int {
	_, _, relay := j.relay(node)
	return j.value(node, len(relay.Ladder))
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
			if node := relayNode(z.Index, i); !j.picked[node] {
				due("P4 fallback", node, min(leaderless, j.outage(node).Since()), spec.Fallback, !z.Relays[i].Leased(j.Group(z.Index, i)))
			}
		}
	}
	j.judgeLeases()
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
	if relay.Dwell == 0 && relay.Budget == 0 {
		return
	}
	last, byHand, switches := Entry{T: -relay.Dwell, Value: len(relay.Ladder)}, false, 0
	for _, earlier := range j.values[e.Node] {
		if earlier.Kind == Power && earlier.Value == last.Value {
			continue
		} else if earlier.Kind == Power {
			earlier.T = earlier.dark // when it left its group
		}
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

func relayNode(zone, relay int) string { return "r" + strconv.Itoa(zone) + "." + strconv.Itoa(relay) }

func (j *judge) relay(node string) (zone, index int, planned *spec.Relay) {
	before, after, _ := strings.Cut(node[1:], ".") // the audit wrote the name
	zone, _ = strconv.Atoi(before)
	index, _ = strconv.Atoi(after)
	return zone, index, &j.plan.Zones[zone].Relays[index]
}

// judgeInterlock allows each feeder one transfer at a time.
func (j *judge) judgeInterlock() {
	for _, z := range j.plan.Zones {
		var moved []string
		for _, site := range j.plan.Sites {
			if site.Transfer && slices.Contains(site.Zones, z.Index) && j.Level(site.Index) > 0 {
				moved = append(moved, site.Name)
			}
		}
		if len(moved) > 0 {
			j.check("one transfer", len(moved) == 1, "%s are permitted together", strings.Join(moved, " and "))
		}
	}
}

// finish refuses a cluster that kept its promises by doing nothing.
func (j *judge) finish() {
	adapted := 0
	for _, z := range j.plan.Zones {
		for i := range z.Relays {
			for _, e := range j.values[relayNode(z.Index, i)] {
				if e.Value < len(z.Relays[i].Ladder) || e.Kind == Group && len(z.Modes) > 0 {
					adapted++
				}
			}
		}
	}
	j.check("adapts", adapted > 0, "no relay ever left its default")
	if j.part != "machines" && j.part != "amendments" { // whose clients read no events
		j.judgeEvents()
	}
	j.judgeOrderLog()
	for _, name := range j.due {
		j.check("every check made", j.sheet.Score(name).Made > 0, "nothing put %q to the test", name)
	}
}
