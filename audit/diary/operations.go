package diary

import (
	"cmp"
	"encoding/json"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks what an operator was promised, and what devices that misbehave were.

// The kinds of entry that an operator's run adds.
const (
	Lapse   = "lapse"   // the watchdog of the relay Node ran out while it was off its default
	Panel   = "panel"   // somebody put the relay Node on group Value by hand
	Steady  = "steady"  // Value is 1 from when nothing is to be disturbed by Op, and then 0
	Signers = "signers" // from now on, the agents' only public Keys; with none, they are changing
	Rollout = "rollout" // Body is a Change
	Load    = "load"    // the relay Node is given the ladder in Body, from groups.csv, with the default active
	Outcome = "outcome" // for the check Op, Path gave Value, and Code was due
)

// Banned is the failure of a node whose peers should no longer accept its key.
const Banned = "ban"

// Withdrawn is the call that asks for a transfer which a rollout has taken away.
const Withdrawn = "withdrawn"

// OperationChecks are those that a whole run of the operator must have made.
var OperationChecks = []string{
	"undisturbed", "reloads", "new keys sign", "old keys refused", "service resumes", "stops cleanly", "missteps refused", "log format",
	"groups.csv", "rollout margin", "rollout on defaults", "rollout withdraws", "rollout finished", "hold assigned", "panel undone", "inverters follow",
	"plant left alone",
}

// undoing is the time that a gateway has to undo a change at the panel, with no pickup in its way.
const undoing = time.Second

// Change is the plan that is rolled out, and the currents by which mixed pairs are judged.
type Change struct {
	Plan     *spec.Plan
	Zones    []*spec.Zone
	Currents spec.Grading
}

type operations struct {
	// byHand has, for each relay that is on a group from its panel, since when it could have been moved.
	byHand map[string]time.Duration
	steady Entry
	// leased is set once a relay is off its default: in a steady spell, or under the new plan.
	leased  bool
	signers Entry
	change  *Change
	// settings are the defaults that the relays really have, and waiting counts those still to be loaded.
	settings map[string]*spec.Settings
	waiting  int
	// restarted is when a site's node or the API last came back, and replanned when the last relay was loaded.
	restarted, replanned time.Duration
}

func (j *judge) mixed() bool { return j.waiting > 0 && j.waiting < len(j.settings) }

// waived reports whether the documents suspend a check's promise just now.
func (j *judge) waived(check string) bool {
	switch check {
	case "P1 table":
		return len(j.byHand) > 0 || j.mixed()
	case "fastest allowed", "hold assigned":
		// Until it restarts, the API shows what it last heard under the old plan.
		return j.mixed() || j.starts["o0"] < j.replanned
	case "hold kept":
		return len(j.byHand) > 0
	case "P6 permits":
		// A new life honours what the last may have promised.
		return j.change != nil && j.now-j.restarted < spec.Release
	}
	return false
}

func (j *judge) onDefault(node string, group int) bool {
	_, _, relay := j.relay(node)
	return group == len(relay.Ladder)
}

// operate sees each entry before the other checks do.
func (j *judge) operate(e Entry) {
	j.judgePanels(e)
	switch e.Kind {
	case Group:
		j.leased = j.leased || !j.onDefault(e.Node, e.Value)
		if j.mixed() {
			j.check("rollout on defaults", j.onDefault(e.Node, e.Value), "%s goes to group %d while relays are being loaded", e.Node, e.Value)
		}
	case Cap, Started:
		j.judgeRestart(e)
	case Lapse:
		if j.steady.Value == 1 {
			j.check("undisturbed", false, "%s loses its lease during %s", e.Node, j.steady.Op)
		}
	case Steady:
		if j.steady = e; e.Value == 0 {
			j.check("undisturbed", j.leased, "no relay took a lease during %s", e.Op)
		}
		j.leased = false
	case Fail, Heal:
		if strings.HasPrefix(e.Node, "s") || strings.HasPrefix(e.Node, "o") {
			j.restarted = e.T
		}
	case Reply:
		j.judgeReply(j.calls[e.ID], e)
	case Signers:
		j.signers = e
	case Rollout:
		j.change = new(Change)
		_ = json.Unmarshal(e.Body, j.change) // the audit wrote it
		j.change.Plan.Zones, j.change.Plan.Former = j.change.Zones, j.plan.Digest
		j.settings = j.plan.Defaults()
		j.waiting = len(j.settings)
	case Load:
		j.load(e)
	case Outcome:
		j.check(e.Op, e.Value == e.Code, "%s: %d, not %d", e.Path, e.Value, e.Code)
	case Settled:
		if j.change != nil {
			j.check("rollout finished", j.waiting == 0 && j.leased, "no relay has left its default under the new plan")
			for _, name := range OperationChecks {
				j.check("every check made", j.sheet.Score(name).Made > 0, "nothing put %q to the test", name)
			}
		}
	}
}

// judgeRestart wants a gateway that starts to leave the limit that it finds for as long as a promise lasts.
func (j *judge) judgeRestart(e Entry) {
	const promise, inFlight = 12800 * time.Millisecond, 600 * time.Millisecond
	all := j.values[e.Node]
	if len(all) == 0 || all[0].Op != "inverter" || all[len(all)-1].Value == Unrestricted {
		return
	}
	found, age := all[len(all)-1], e.T-j.starts[e.Node]
	if e.Kind == Started || found.T < j.starts[e.Node] && inFlight < age && age < promise {
		j.check("plant left alone", e.Kind == Started || e.Value > found.Value, "%s is cut from %d to %d, %v after its gateway started", e.Node, found.Value, e.Value, age)
	}
}

// judgePanels lets a group stand only if the table allows it, since the zone may have come to want it.
func (j *judge) judgePanels(e Entry) {
	for node, since := range j.byHand {
		switch {
		case j.picked[node]:
			j.byHand[node] = j.now
		case j.now-since > undoing:
			delete(j.byHand, node)
			zone, _, _ := j.relay(node)
			conflict := j.plan.Zones[zone].Conflict(j)
			j.check("panel undone", conflict == "", "%s, %v after a change at the panel of %s", conflict, j.now-since, node)
		case e.Kind == Group && e.Node == node:
			j.check("panel undone", true, "")
			j.sheet.Note("ms to undo a change at the panel", 1000*(j.now-since).Seconds())
		}
	}
	switch e.Kind {
	case Group:
		delete(j.byHand, e.Node)
	case Panel:
		if j.byHand == nil {
			j.byHand = map[string]time.Duration{}
		}
		j.byHand[e.Node], j.values[e.Node] = j.now, append(j.values[e.Node], e)
	}
}

func (j *judge) judgeReply(call, reply Entry) {
	if since, banned := j.outages[call.Node][Banned]; banned && call.T > since && slices.Contains([]string{"status", "permit", "transfer", "withdraw"}, call.Op) {
		j.check("old keys refused", reply.Code != http.StatusOK, "%s answers with a key that was taken away: %s", call.Node, reply.Body)
	}
	if call.Op == Withdrawn && reply.Code != 0 {
		j.check("rollout withdraws", reply.Code != http.StatusOK, "%s is permitted in mid-rollout: %s", call.Path, reply.Body)
	}
	if j.steady.Value == 1 && call.T > j.steady.T && call.Op == "status" {
		j.check("undisturbed", reply.Code == http.StatusOK, "%s gets %d during %s: %s", call.Path, reply.Code, j.steady.Op, reply.Body)
	}
	// An epoch that a reader first sees this long after the change was certified after it.
	const lately = 2 * time.Second
	var answer Answer
	if j.signers.Keys == nil || call.Op != "zone" || call.T-j.signers.T < lately || json.Unmarshal(reply.Body, &answer) != nil {
		return
	}
	if c := answer.Certificate; c != nil && c.Epoch > j.epochs[answer.Name] {
		j.check("new keys sign", c.decoded().Verify(j.plan, j.zone(answer.Name).Index, j.signers.Keys), "epoch %d of %s is not signed with the present keys", c.Epoch, answer.Name)
	}
}

// load takes a relay's settings from the sheet that was typed into it, and not from the plan.
func (j *judge) load(e Entry) {
	var ladder []spec.Settings
	_ = json.Unmarshal(e.Body, &ladder) // an empty one differs from the plan's
	zone, index, _ := j.relay(e.Node)
	meant := cmp.Or(j.change, &Change{Zones: j.plan.Zones}).Zones[zone].Relays[index]
	same := reflect.DeepEqual(ladder, meant.Ladder)
	if j.check("groups.csv", same, "%s has other settings in groups.csv than in the plan", e.Node); len(ladder) == 0 {
		return
	}
	if j.change != nil {
		for node := range j.settings {
			group := j.groupsBetween(node, j.now+1, j.now)[0]
			j.check("rollout on defaults", j.onDefault(node, group), "%s is on group %d as %s is loaded", node, group, e.Node)
		}
		j.settings[e.Node] = &ladder[len(ladder)-1]
		j.change.Currents.Judge(e.Node, j.settings, j.sheet)
		j.replan(zone, index, meant)
	}
	j.values[e.Node] = append(j.values[e.Node], Entry{T: e.T, Value: len(ladder)})
}

// replan copies what it changes, since the caller's plan may serve again.
func (j *judge) replan(zone, index int, relay spec.Relay) {
	plan, z := *j.plan, *j.plan.Zones[zone]
	plan.Zones, z.Relays = slices.Clone(plan.Zones), slices.Clone(z.Relays)
	j.plan, plan.Zones[zone], z.Relays[index] = &plan, &z, relay
	if j.waiting--; j.waiting == 0 {
		j.plan, j.leased, j.replanned = j.change.Plan, false, j.now
	}
}
