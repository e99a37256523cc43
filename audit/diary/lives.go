package diary

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file follows the processes, and checks their logs and what commands said.

const failDisk = "fail disk"

type lives struct {
	// zero is the wall clock at time 0.
	zero time.Time
	part string
	// ends has when each node was killed or paused, and starts its last start.
	ends   map[string][]time.Duration
	starts map[string]time.Duration
	// badDisks has since when an agent's writes fail.
	badDisks map[string]time.Duration
	// refusals has, for each node, those that have logged refusing it or being refused.
	refusals map[string][]string
	// unlogged are the orders that the API has answered, by call. warnings counts the wrong tokens and origins still to be seen.
	unlogged map[int]Entry
	warnings int
}

func newLives() lives {
	return lives{
		ends: map[string][]time.Duration{}, starts: map[string]time.Duration{},
		badDisks: map[string]time.Duration{}, refusals: map[string][]string{}, unlogged: map[int]Entry{},
	}
}

func (j *judge) follow(e Entry) {
	switch {
	case e.Kind == Header:
		j.part = e.Op
		j.zero, _ = time.Parse(time.RFC3339Nano, e.Path) // the audit wrote it
	case e.Kind == Started:
		j.starts[e.Node] = e.T
	case e.Kind == Killed, e.Kind == Fail && e.Op == "pause":
		j.ends[e.Node] = append(j.ends[e.Node], e.T)
	case e.Kind == Fail && e.Op == failDisk:
		j.badDisks[e.Node], j.ends[e.Node] = e.T, append(j.ends[e.Node], e.T)
	case e.Kind == Heal && e.Op == failDisk:
		delete(j.badDisks, e.Node)
	case e.Kind == Heal && e.Op == OtherPlan:
		by := j.refusals[e.Node]
		both := slices.Contains(by, e.Node) && slices.ContainsFunc(by, func(node string) bool { return node != e.Node })
		j.check("other plan refused", both, "%s has another plan, and only %v logged both digests", e.Node, by)
		delete(j.refusals, e.Node)
	case e.Kind == Ran:
		var output string
		_ = json.Unmarshal(e.Body, &output) // the audit wrote it
		j.check(e.Op, e.Value == e.Code && strings.Contains(output, e.Says), "%s ends with %d and %.300q, not with %d and %q", e.Path, e.Value, output, e.Code, e.Says)
	case e.Kind == Line:
		j.readLine(e)
	}
}

// interrupted reports whether a node was killed or paused, or its disk began to fail, in a span.
func (j *judge) interrupted(node string, from, to time.Duration) bool {
	return slices.ContainsFunc(j.ends[node], func(t time.Duration) bool { return from <= t && t <= to })
}

// diskless is since when no majority of a zone's agents has been able to answer and write.
func (j *judge) diskless(z *spec.Zone) time.Duration {
	agents := make([]spec.Outage, z.Agents)
	for i, node := range agentsOf(z) {
		agents[i] = spec.Outage{"any": j.outage(node).Since()}
		if since, bad := j.badDisks[node]; bad {
			agents[i][failDisk] = since
		}
	}
	return spec.Leaderless(agents)
}

func agentsOf(z *spec.Zone) (nodes []string) {
	for i := range z.Agents {
		nodes = append(nodes, fmt.Sprintf("a%d.%d", z.Index, i))
	}
	return nodes
}

func (j *judge) readLine(e Entry) {
	var line struct{ Level, Msg, Cause, Peer, Reason, From, Code string }
	_ = json.Unmarshal(e.Body, &line) // fields of other types are not needed
	// Each of these needs a datagram to have been accepted.
	heard := line.Cause == "grant" || slices.Contains([]string{"reported", "saved", "recovered", "elected", "certified"}, line.Msg)
	for how, name := range map[string]string{Replay: "replay ignored", OtherPlan: "other plan refused"} {
		if _, during := j.outage(e.Node)[how]; during {
			j.check(name, !heard, "%s acts on what it hears: %s", e.Node, e.Body)
		}
	}
	switch {
	case line.Msg == "peer refused" && strings.Contains(line.Reason, OtherDigest) && strings.Contains(line.Reason, j.plan.Digest[:len(OtherDigest)]):
		j.refusals[e.Node], j.refusals[line.Peer] = append(j.refusals[e.Node], e.Node), append(j.refusals[line.Peer], e.Node)
	case line.Msg == "request" && line.Level == "WARN" && line.From != "":
		j.warnings--
	case line.Msg == "request" && line.From != "":
		id, _ := strconv.Atoi(line.Reason) // 0 is no call's
		if reply, due := j.unlogged[id]; due {
			j.check("orders logged", (line.Code == "ok") == (reply.Code == http.StatusOK), "call %d got %d, and is logged as %s", id, reply.Code, line.Code)
			delete(j.unlogged, id)
		}
	}
}

func (j *judge) expectLine(call, reply Entry) {
	if reply.Code == http.StatusUnauthorized || reply.Code == http.StatusForbidden {
		j.warnings++
	} else if method, _, _ := strings.Cut(call.Path, " "); reply.Code != 0 && (method == "PUT" || method == "DELETE") {
		j.unlogged[reply.ID] = reply
	}
}

// judgeOrderLog is for a diary that has the API's log.
func (j *judge) judgeOrderLog() {
	if j.sheet.Score("orders logged").Made > 0 {
		j.check("orders logged", j.warnings <= 0, "%d requests with a wrong token or origin left no warning", j.warnings)
		for id := range j.unlogged {
			j.check("orders logged", false, "%s was answered, and is not in the log", j.calls[id].Path)
		}
	}
}
