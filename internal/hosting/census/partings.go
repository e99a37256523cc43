package census

import (
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/protocol/hail"
)

// cut is a way between two machines on which nothing arrives.
type cut struct{ from, to *machine }

// findPartings explains the nodes that their zones miss, where no trouble at either end does.
//
// If only two machines are parted from each other, both are named.
//
//reference:deployment Finding a machine's trouble
func (c *Census) findPartings(now time.Time, found findings) {
	cuts, stale, unexplained := map[cut]bool{}, map[*machine]bool{}, map[*machine][]*member{}
	for _, m := range c.machines {
		for i := 0; i < len(m.members) && found[m] == nil; i++ {
			n := m.members[i]
			a := c.outside.Account(now, n.id)
			switch agent := c.members[a.MissedBy]; {
			case !a.Missed, agent != nil && agent.long():
			case agent == nil || n.parted <= patientRounds || n.unanswered > 2:
				unexplained[m] = append(unexplained[m], n)
			case n.outward == hail.OtherKey:
				stale[agent.machine] = true
			case n.inward == hail.Unreached:
				cuts[cut{agent.machine, m}] = true
			case n.outward == hail.Unreached:
				cuts[cut{m, agent.machine}] = true
			default:
				unexplained[m] = append(unexplained[m], n)
			}
		}
	}
	for m, missed := range unexplained {
		text := "has nodes that take no part, and the cause is not known yet"
		if !slices.ContainsFunc(missed, func(n *member) bool { return !c.outside.Account(now, n.id).Spare }) {
			text = "has standbys that do not answer their leaders, and so would not take over. If its folder or the agents' is an old one, copy the newest, and reload"
		}
		found[m] = []Trouble{{Cause: Unknown, Text: text, Nodes: some(missed)}}
	}
	found.addCuts(cuts)
	for m := range stale {
		found.add(m, Trouble{Cause: StaleKey, Text: lacksKeys})
	}
}

// addCuts blames each cut on the end that has more of them, or else on both.
func (found findings) addCuts(cuts map[cut]bool) {
	ends := map[*machine]int{}
	for k := range cuts {
		ends[k.from]++
		ends[k.to]++
	}
	deafTo, muteTo := map[*machine][]string{}, map[*machine][]string{}
	for k := range cuts {
		if ends[k.to] >= ends[k.from] {
			deafTo[k.to] = append(deafTo[k.to], k.from.Name)
		}
		if ends[k.from] >= ends[k.to] {
			muteTo[k.from] = append(muteTo[k.from], k.to.Name)
		}
	}
	for m := range ends {
		ways := slices.Concat(way("what it is sent from ", deafTo[m]), way("what it sends to ", muteTo[m]))
		if len(ways) > 0 {
			found.add(m, Trouble{Cause: Firewall, Text: "answers this API, but a firewall or a route drops " + strings.Join(ways, ", and ")})
		}
	}
}

func way(what string, machines []string) []string {
	if len(machines) == 0 {
		return nil
	}
	return []string{what + words.List(slices.Sorted(slices.Values(machines)), 5)}
}

// add gives a machine a trouble, in place of one of the same cause or of none that is known.
func (found findings) add(m *machine, t Trouble) {
	found[m] = append(slices.DeleteFunc(found[m], func(had Trouble) bool { return had.Cause == t.Cause || had.Cause == Unknown }), t)
}
