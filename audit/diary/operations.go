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
	Lapse    = "lapse"    // the watchdog of the relay Node ran out while it was off its default
	Steady   = "steady"   // Value is 1 from when nothing is to be disturbed by Op, and then 0
	Signers  = "signers"  // from now on, the agents' only public Keys; with none, they are changing
	Rollout  = "rollout"  // Body is a Change
	Load     = "load"     // the relay Node is given the ladder in Body, from groups.csv, with the default active
	Amended  = "amended"  // the grid becomes that of the Change
	Finished = "finished" // the last step of an amendment is done
	Stopping = "stopping" // Node is about to be stopped. Its clients may notice before the Fail that follows
	Outcome  = "outcome"  // for the check Op, Path gave Value, and Code was due
)

// Banned is the failure of a node whose peers should no longer accept its key.
const Banned = "ban"

// Withdrawn is the call that asks for a transfer which a rollout has taken away.
const Withdrawn = "withdrawn"

// OperationChecks are those that a whole run of the operator must have made.
var OperationChecks = []string{
	"undisturbed", "reloads", "new keys sign", "old keys refused", "service resumes", "stops cleanly", "missteps refused", "log format",
	"groups.csv", "stamps", "rollout margin", "rollout on defaults", "rollout withdraws", "rollout finished", "hold assigned", "person wins", "leases end", "local shown", "inverters follow",
	"plant left alone", "owner wins", "pass revoked", "unwritable freed", "unwritable shown",
}

// AmendmentChecks are those that a whole run of an amendment must have made.
var AmendmentChecks = []string{"amend lists", "others left alone", "others run on", "amendment finished", "rollout margin", "rollout on defaults", "rollout finished", "missteps refused"}

// Change is the plan that is rolled out, and the currents by which mixed pairs are judged.
type Change struct {
	Plan     *spec.Plan
	Zones    []*spec.Zone
	Currents spec.Grading
	// Concerned are the zones of an amendment. The others run on.
	Concerned []int
}

type operations struct {
	// sun is what each inverter could give, and dimmest the least of that since its gateway started.
	sun, dimmest map[string]int
	steady       Entry
	// lapses has when each relay's timer ran out while its node was failing.
	lapses map[string][]lapse
	// leased is set once a relay is off its default: in a steady spell, or under the new plan.
	leased bool
	// amending lasts from the stop of some zones' agents to the last step. adapting is set if another zone gives a lease meanwhile.
	amending, adapting bool
	signers            Entry
	change             *Change
	// settings are the defaults that the relays really have, and waiting counts those still to be loaded.
	settings map[string]*spec.Settings
	waiting  int
	// restarted is when a site's node or the API last came back, and replanned when the last relay was loaded.
	restarted, replanned time.Duration
	past                 []pastPlan
}

// pastPlan is one that the relays held until some time.
type pastPlan struct {
	*spec.Plan
	until time.Duration
}

// planAt is the plan that gave the groups their numbers at some time.
func (j *judge) planAt(at time.Duration) *spec.Plan {
	if i := slices.IndexFunc(j.past, func(p pastPlan) bool { return at < p.until }); i >= 0 {
		return j.past[i].Plan
	}
	return j.plan
}

func (j *judge) mixed() bool { return j.waiting > 0 && j.waiting < len(j.settings) }

// changing reports whether a zone takes part in the change of plan.
func (j *judge) changing(zone int) bool {
	return j.change == nil || j.change.Concerned == nil || slices.Contains(j.change.Concerned, zone)
}

// judgeOthers wants an amendment to cost no lease outside its zones.
func (j *judge) judgeOthers(e Entry) {
	switch e.Kind {
	case Group, Lapse:
		if zone, _, _ := j.relay(e.Node); j.amending && !j.changing(zone) {
			j.adapting = j.adapting || e.Kind == Group && !j.onDefault(e.Node, e.Value)
			j.check("others run on", e.Kind == Group, "%s loses its lease during an amendment elsewhere", e.Node)
		}
	case Finished:
		j.amending = false
		j.check("others run on", j.adapting, "no other zone gave a lease during the amendment")
	}
}

// waived reports whether the documents suspend a check's promise just now.
func (j *judge) waived(check string) bool {
	switch check {
	case "P1 table":
		return j.unasked()
	case "fastest allowed", "hold assigned":
		// Until it restarts, the API shows what it last heard under the old plan.
		return j.mixed() || j.starts["o0"] < j.replanned
	case "P6 permits", "P6 permits" + InTime:
		// A new life honours what the last may have promised.
		return j.change != nil && j.now-j.restarted < spec.Release
	}
	return false
}

func (j *judge) onDefault(node string, group int) bool {
	_, _, relay := j.relay(node)
	return !relay.Leased(group)
}

// operate sees each entry before the other checks do.
func (j *judge) operate(e Entry) {
	switch j.judgeOthers(e); e.Kind {
	case Group:
		zone, _, _ := j.relay(e.Node)
		if j.leased = j.leased || j.changing(zone) && !j.onDefault(e.Node, e.Value); j.mixed() && j.changing(zone) {
			j.check("rollout on defaults", j.onDefault(e.Node, e.Value), "%s goes to group %d while relays are being loaded", e.Node, e.Value)
		}
	case Cap, Started, Sun:
		j.judgeRestart(e)
	case Lapse:
		if len(j.outage(e.Node)) > 0 {
			j.lapses[e.Node] = append(j.lapses[e.Node], j.lapseOf(e))
		}
		if j.steady.Value == 1 {
			j.check("undisturbed", false, "%s loses its lease during %s", e.Node, j.steady.Op)
		}
	case Steady:
		if j.steady = e; e.Value == 0 {
			j.check("undisturbed", j.leased, "no relay took a lease during %s", e.Op)
		}
		j.leased = false
	case Stopping, Fail, Heal:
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
		j.change.Plan.Zones, j.change.Plan.Former = j.change.Zones, j.plan
		j.settings = j.plan.Defaults()
		j.waiting, j.amending = len(j.settings), j.change.Concerned != nil
	case Amended:
		j.finishLoading()
	case Load:
		j.load(e)
	case Outcome:
		j.check(e.Op, e.Value == e.Code, "%s: %d, not %d", e.Path, e.Value, e.Code)
	case Settled:
		if j.change != nil && j.part != "centres" { // whose relays have no leases
			j.check("rollout finished", j.waiting == 0 && j.leased, "no relay has left its default under the new plan")
			j.due = OperationChecks
		}
	}
}

// judgeRestart wants a gateway that starts to leave the limit that it finds for as long as a promise lasts,
// but for following a sun that has been lower.
func (j *judge) judgeRestart(e Entry) {
	const promise, inFlight = 12800 * time.Millisecond, 600 * time.Millisecond
	all := j.values[e.Node]
	if len(all) == 0 || all[0].Op != "inverter" {
		return
	}
	found, age := all[len(all)-1], e.T-j.starts[e.Node]
	switch {
	case e.Kind == Sun:
		j.sun[e.Node], j.dimmest[e.Node] = e.Value, min(j.dimmest[e.Node], e.Value)
	case e.Kind == Started:
		j.dimmest[e.Node] = j.sun[e.Node]
		if found.Value != Unrestricted {
			j.check("plant left alone", true, "")
		}
	case found.Value != Unrestricted && found.T < j.starts[e.Node] && inFlight < age && age < promise:
		j.check("plant left alone", e.Value >= min(found.Value, j.dimmest[e.Node]), "%s is cut from %d to %d, %v after its gateway started", e.Node, found.Value, e.Value, age)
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
	zone, index, was := j.relay(e.Node)
	meant := cmp.Or(j.change, &Change{Zones: j.plan.Zones}).Zones[zone].Relays[index]
	j.check("stamps", e.Value != 0 && e.Value == meant.Stamp, "%s has the stamp %d in groups.csv, and %d in the plan", e.Node, e.Value, meant.Stamp)
	j.check("stamps", was.SetLike(&meant) || e.Value != was.Stamp, "%s has new settings, and keeps the stamp %d", e.Node, e.Value)
	same := reflect.DeepEqual(ladder, spec.Typed(meant.Groups()))
	if j.check("groups.csv", same, "%s has other settings in groups.csv than in the plan", e.Node); len(ladder) == 0 {
		return
	}
	if j.waiting > 0 {
		for node := range j.settings {
			if zone, _, _ := j.relay(node); j.changing(zone) {
				group := j.groupsBetween(node, j.now+1, j.now)[0]
				j.check("rollout on defaults", j.onDefault(node, group), "%s is on group %d as %s is loaded", node, group, e.Node)
			}
		}
		if !was.SetLike(&meant) {
			delete(j.passed, e.Node)
		}
		j.settings[e.Node] = ladder[min(len(ladder), len(meant.Ladder))-1].On(&meant.Ladder[0])
		j.change.Currents.Judge(e.Node, j.settings, j.sheet)
		j.replan(zone, index, meant)
		j.values[e.Node] = append(j.values[e.Node], Entry{T: e.T, Value: len(meant.Ladder)})
	}
}

// replan copies what it changes, since the caller's plan may serve again.
func (j *judge) replan(zone, index int, relay spec.Relay) {
	j.past = append(j.past, pastPlan{j.plan, j.now})
	plan, z := *j.plan, *j.plan.Zones[zone]
	plan.Zones, z.Relays = slices.Clone(plan.Zones), slices.Clone(z.Relays)
	j.plan, plan.Zones[zone], z.Relays[index] = &plan, &z, relay
	if j.waiting--; j.waiting == 0 {
		j.finishLoading()
	}
}

func (j *judge) finishLoading() {
	j.past = append(j.past, pastPlan{j.plan, j.now})
	j.plan, j.waiting, j.leased, j.replanned = j.change.Plan, 0, false, j.now
}
