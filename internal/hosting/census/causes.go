package census

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/hail"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Cause is what is wrong with a machine. Programs rely on these, so none is ever renamed.
type Cause string

// The causes. Silent and FirewallOrFrozen each stand for several that cannot be told apart.
const (
	Dead             Cause = "dead"
	Silent           Cause = "silent"
	Stopped          Cause = "stopped"
	StaleKey         Cause = "stale_key"
	Firewall         Cause = "firewall"
	FirewallOrFrozen Cause = "firewall_or_frozen"
	OtherRelease     Cause = "other_release"
	OtherPlan        Cause = "other_plan"
	Disk             Cause = "disk"
	Clock            Cause = "clock"
	SecondNode       Cause = "second_node"
	Unknown          Cause = "unknown"
)

// ExplainsSilence reports whether a cause keeps a machine's nodes from being heard.
func (c Cause) ExplainsSilence() bool { return c != Disk && c != Clock && c != SecondNode }

// Trouble is one thing that is wrong with a machine. Its text follows the machine's name.
type Trouble struct {
	Cause Cause  `json:"cause"`
	Text  string `json:"text"`
	// Nodes are some that it concerns. It is empty if that is the whole machine.
	Nodes []node.ID `json:"nodes,omitempty"`
	// RunsOn names both machines of a SecondNode.
	RunsOn string `json:"runs_on,omitempty"`
}

// A hint counts for hintRounds. But a link refuses a peer only every 10 s, and kernels ration ICMP.
const hintRounds, refusalRounds, obstacleRounds = 4, 12, 60

// blindAnswers is how many an API may give while it starts.
const blindAnswers = 2

const (
	copyFolders      = "Copy the newest folders, and reload"
	lacksKeys        = "lacks a key that one of its peers uses: a rotation or a revocation has not reached every machine. " + copyFolders
	runsOtherRelease = "runs another release of epochrelay than this API, and they refuse each other"
)

// explainSilence says why some of a machine's nodes have long left hails unanswered, by the best evidence that there is.
func (c *Census) explainSilence(now time.Time, m *machine, lost []*member) (Cause, string) {
	since := lost[0].since
	within := func(round, rounds int) bool { return round > 0 && m.round-round < min(rounds, lost[0].unanswered) }
	met := func(why host.Obstacle) bool { return m.obstacle == why && within(m.obstructed, obstacleRounds) }
	stands := func(k call) bool { return k.at.After(since) && now.Before(k.lapses) }
	vouched := func(n *member) bool { return c.outside.Account(now, n.id).Vouched.After(n.since) }
	sharesPort := func(n *member) bool { return n.at == lost[0].at && within(n.answered, hintRounds) }
	switch {
	case within(m.refused, refusalRounds):
		return OtherRelease, runsOtherRelease
	case within(m.rebuffed, hintRounds):
		return StaleKey, "runs, but its keys do not match this API's: one of the two has missed a rotation, or has a revoked key. " + copyFolders
	case stands(m.called):
		return Firewall, "runs and can send, but receives nothing: a firewall or a route drops what is sent to it"
	case slices.ContainsFunc(lost, vouched):
		return Firewall, "is heard by its zones, but not by this API: a firewall or a route parts the two, or its api.peers is old"
	case met(host.Prohibited):
		return Firewall, "is behind a firewall that rejects what is sent to it"
	case slices.ContainsFunc(m.members, sharesPort):
		return Stopped, "is up, but some of its nodes are not running. See its log"
	case met(host.PortClosed):
		return Stopped, "is up, but its port is closed: the process is not running, unless a firewall answers for it. See its log"
	case met(host.NoHost) && m.long():
		return Dead, "cannot be found on the network: it is dead, or its link is"
	case m.hostUp || !m.long():
		return FirewallOrFrozen, "is up, but gives no answer: a firewall drops its datagrams, or the process is frozen or has ended unreported. These cannot be told apart from here"
	case m.dialsOut && stands(m.strangeCall):
		return StaleKey, "seems to dial out with keys that do not match this API's, unless another sends in its name. " + copyFolders
	case m.dialsOut:
		return Silent, "does not dial out: it is dead or stopped, or its link or a firewall drops what it sends. These cannot be told apart from here"
	}
	return Silent, "gives no sign of life: it is dead, or its link or a firewall drops all that it sends. These cannot be told apart from here"
}

// difference says what in a node's answer keeps it from working with the rest, if it does.
func (c *Census) difference(answer *hail.Word) Cause {
	switch digest := c.outside.PlanOf(answer.From); {
	case answer.Version != link.Version:
		return OtherRelease
	case answer.Plan != hail.Print(digest[:]):
		return OtherPlan
	case answer.Contact == hail.OtherKey:
		return StaleKey
	}
	return ""
}

// ownTroubles are those that a machine's own words and silences show.
func (c *Census) ownTroubles(now time.Time, m *machine) (troubles []Trouble) {
	var lost []*member
	having := map[Cause][]*member{}
	for _, n := range m.members {
		switch {
		case n.long():
			lost = append(lost, n)
		case m.long():
		case n.differs != "":
			having[n.differs] = append(having[n.differs], n)
		case n.blindAlone > blindAnswers:
			having[Firewall] = append(having[Firewall], n)
		case n.id.Role() == node.RoleAgent && c.outside.Account(now, n.id).BadDisk:
			having[Disk] = append(having[Disk], n)
		}
	}
	if len(lost) > 0 {
		cause, text := c.explainSilence(now, m, lost)
		if m.long() {
			lost = nil
		}
		troubles = append(troubles, Trouble{Cause: cause, Text: text, Nodes: some(lost)})
	}
	for _, t := range []Trouble{
		{Cause: OtherRelease, Text: runsOtherRelease},
		{Cause: OtherPlan, Text: "runs another plan than this API. Unless a rollout is under way, copy the newest folders, and restart"},
		{Cause: StaleKey, Text: lacksKeys},
		{Cause: Firewall, Text: "has an API that hears too few of any zone's agents: a firewall or a route parts them, or their api.peers is old"},
		{Cause: Disk, Text: "has a disk that is full, failing or damaged"},
	} {
		t.Nodes = some(having[t.Cause])
		if t.Nodes != nil && !slices.ContainsFunc(troubles, func(had Trouble) bool { return had.Cause == t.Cause }) {
			troubles = append(troubles, t)
		}
	}
	return troubles
}

func some(members []*member) (ids []node.ID) {
	for _, n := range members[:min(len(members), mostSought)] {
		ids = append(ids, n.id)
	}
	return ids
}
