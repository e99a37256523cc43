package diary

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks that readings, metrics and health checks tell what is so.

// notice is how long the API has to show a failure or a switch. No alert waits for less.
const notice = 5 * time.Second

// An unwritable relay has turned down three writes of one kind over deniedFor, and the API has toShow to say so.
const deniedFor, toShow = 2100 * time.Millisecond, 1500 * time.Millisecond

// unheard is since when a relay has not answered when its zone asked. One that only takes no write does answer.
func (j *judge) unheard(node string) time.Duration {
	outage := maps.Clone(j.outage(node))
	delete(outage, "deny")
	if since := outage.Since(); since != spec.Never {
		return since + j.askedEvery[node]
	}
	return spec.Never
}

// unwritable reports whether a relay's gateway, with nothing else wrong, had found it so by some time, and it still is.
func (j *judge) unwritable(node string, by time.Duration) bool {
	since, denies := j.outage(node)["deny"]
	if !denies || len(j.outage(node)) > 1 {
		return false
	}
	since = max(since, j.healed[node], j.starts[node])
	tries := map[string][]time.Duration{}
	for _, e := range j.denied[node] {
		if since < e.T && e.T < by {
			tries[e.Op] = append(tries[e.Op], e.T)
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(tries)), func(at []time.Duration) bool { return len(at) >= 3 && at[len(at)-1]-at[0] >= deniedFor })
}

func (j *judge) judgeShownGroups(call Entry, answer *Answer) {
	for _, r := range answer.Relays {
		if j.late[call.ID] {
			j.check("readings true", !r.Stale, "%s is shown as stale, long after the last failure", r.Node)
		}
		if j.unwritable(r.Node, call.T-toShow) {
			j.check("unwritable shown", r.Unwritable || r.Stale, "%s has long turned its writes down, and is not shown as unwritable", r.Node)
		}
		if due := j.toldBy(answer.Name, call.T-spec.Patience); j.late[call.ID] && !r.Stale {
			j.check("epoch learned", r.Epoch >= due, "%s has epoch %d, long after %d", r.Node, r.Epoch, due)
		}
		if !r.Stale && r.Group > 0 {
			fresh := j.unheard(r.Node) > call.T-notice && j.leaderless(j.zone(answer.Name)) > call.T-notice
			j.check("readings true", fresh && slices.Contains(j.groupsBetween(r.Node, call.T-notice, j.now), r.Group), "%s is shown on group %d, and not as stale", r.Node, r.Group)
		}
	}
}

func (j *judge) readMonitor(call, reply Entry) {
	if j.late[call.ID] {
		j.check("health true", reply.Code == http.StatusOK, "%s gets %d, long after the last failure", call.Path, reply.Code)
	}
	var text string
	_ = json.Unmarshal(reply.Body, &text) // only documents are text
	switch {
	case reply.Code == 0:
	case call.Op == "healthz":
		j.check("health true", reply.Code == http.StatusOK, "%s gets %d", call.Path, reply.Code)
	case call.Op == "readyz":
		if !slices.ContainsFunc(j.plan.Zones, func(z *spec.Zone) bool { return j.leaderless(z) > call.T-notice }) {
			j.check("health true", reply.Code == http.StatusServiceUnavailable, "%s gets %d, and no zone has a majority", call.Path, reply.Code)
		}
	case call.Op == "alerts":
		j.alerted = seriesName.FindAllString(text, -1)
		j.check("metrics explained", len(j.alerted) > 0, "the alerts rest on no series")
	case reply.Code == http.StatusOK:
		for _, name := range j.alerted {
			j.check("metrics explained", strings.Contains(text, "# HELP "+name+" ") || !anyLive.MatchString(text), "an alert rests on %s, which is not explained", name)
		}
		for _, z := range j.plan.Zones {
			j.judgeMetrics(call, z, text)
		}
	}
}

var (
	seriesName = regexp.MustCompile(`epochrelay_\w+`)
	// What only a leader knows is left out until one has answered.
	anyLive    = regexp.MustCompile(`(?m)^epochrelay_zone_live\S* 1$`)
	zoneSample = regexp.MustCompile(`(?m)^epochrelay_(\w+)\{zone="([^"]*)"\} (.*)$`)
)

// judgeMetrics wants every failure of some standing to show, and none to once all is well.
func (j *judge) judgeMetrics(call Entry, z *spec.Zone, text string) {
	series := map[string]float64{}
	for _, match := range zoneSample.FindAllStringSubmatch(text, -1) {
		if value, err := strconv.ParseFloat(match[3], 64); err == nil && match[2] == z.Name {
			series[match[1]] = value
		}
	}
	within := func(name string, least, most int) {
		value, given := series[name]
		j.check("metrics true", given && float64(least) <= value && value < float64(most+1), "%s of %s is %v (given: %t), not %d to %d", name, z.Name, value, given, least, most)
	}
	t := j.tally(z, call.T)
	// upTo is the most that a count of failures may be.
	upTo := func(all int) int {
		if j.late[call.ID] {
			return 0
		}
		return all
	}
	within("agents", z.Agents, z.Agents)
	within("agents_ready", z.Agents-upTo(z.Agents), z.Agents-t.agentsOut-t.badDisks)
	within("agents_disk_failing", min(1, t.badDisks), upTo(z.Agents))
	if since := j.leaderless(z); since < call.T-notice {
		within("zone_live", 0, 0)
		within("zone_age_seconds", int((call.T - max(since, j.starts["o0"]) - notice).Seconds()), int(j.now.Seconds()))
	}
	if within("zone_live", 1-upTo(1), 1); series["zone_live"] == 0 {
		_, given := series["relays_adapted"]
		j.check("metrics true", !given, "%s is not live, and its leader's old figures are given", z.Name)
		return
	}
	within("relays_silent", t.relaysOut, upTo(len(z.Relays)))
	within("relays_inactive", 0, upTo(len(z.Relays)))
	within("relays_adapted", t.keptAdapted-upTo(t.keptAdapted), t.everAdapted)
	within("sites_unbound", t.sitesOut, len(z.Sites))
	within("zone_holds", t.holds, t.holds+t.unsureHolds)
}

// tally counts what has been so in a zone for long enough to be noticed.
type tally struct {
	agentsOut, badDisks, relaysOut, sitesOut int
	// keptAdapted were off their defaults all that time, and everAdapted for some of it.
	keptAdapted, everAdapted int
	holds, unsureHolds       int
}

func (j *judge) tally(z *spec.Zone, at time.Duration) (t tally) {
	count := func(n *int, so bool) {
		if so {
			*n++
		}
	}
	// free counts a subject's hold, and reports whether it surely has none.
	free := func(subject string) bool {
		o := j.inForce(subject, at, j.now)
		count(&t.unsureHolds, o == nil)
		count(&t.holds, o != nil && o.held)
		return o != nil && !o.held
	}
	t.holds, t.unsureHolds = j.countJobs(z, at)
	free(fmt.Sprint("z", z.Index))
	for _, node := range agentsOf(z) {
		since, bad := j.badDisks[node]
		count(&t.badDisks, bad && since < at-notice)
		count(&t.agentsOut, j.outage(node).Since() < at-notice)
	}
	for i := range z.Relays {
		node := relayNode(z.Index, i)
		groups := j.groupsBetween(node, at-notice, j.now)
		count(&t.keptAdapted, slices.Max(groups) < len(z.Relays[i].Ladder))
		count(&t.everAdapted, slices.Min(groups) < len(z.Relays[i].Ladder))
		count(&t.relaysOut, j.unheard(node) < at-notice)
		free(node)
	}
	for _, site := range z.Sites {
		node := fmt.Sprint("s", site.Index)
		outage := maps.Clone(j.outage(node))
		delete(outage, "deny") // its node then promises its nameplate
		count(&t.sitesOut, free(node) && site.Refused == "" && outage.Since() < at-spec.Release)
	}
	return t
}
