package search

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// StoryFile is where Tell puts a story.
const StoryFile = "story.txt"

// narrator puts a history into words, and leaves out its routine.
type narrator struct {
	plan *plan.Plan
	zero time.Duration
	// failures has each one's description, and modes each zone's as last told.
	failures map[int]string
	modes    map[int]node.Modes
	lines    []storyLine
}

type storyLine struct {
	atS  float64
	text string
}

// Tell writes what happened in a recorded run, from time zero to its first breach.
func Tell(dir string, r *report.Report) error {
	h, err := history.ReadHeader(dir)
	if err != nil {
		return err
	}
	n := narrator{failures: map[int]string{}, modes: map[int]node.Modes{}}
	if n.plan, err = plan.Load(filepath.Join(dir, history.PlanFile)); err != nil {
		return err
	}
	for part := range h.Parts {
		n.zero = node.Never
		if err := history.Read(history.StreamFile(dir, part), n.take); err != nil {
			return err
		}
	}
	if finding, first := firstBreach(r); finding != "" {
		n.lines = slices.DeleteFunc(n.lines, func(l storyLine) bool { return l.atS > first.AtS+1e-6 })
		n.lines = append(n.lines, storyLine{first.AtS + 1e-6, fmt.Sprintf("%s BREAKS in %s: %s", finding, first.Zone, first.What)})
	}
	slices.SortStableFunc(n.lines, func(a, b storyLine) int { return cmp.Compare(a.atS, b.atS) })
	var text strings.Builder
	for _, l := range n.lines {
		fmt.Fprintf(&text, "%8.3f s  %s\n", l.atS, l.text)
	}
	return files.Replace(filepath.Join(dir, StoryFile), []byte(text.String()), files.Public)
}

func (n *narrator) take(r *history.Record) error {
	if r.Kind == history.Begin {
		n.zero = r.At
	}
	if text := n.words(r); text != "" && r.At >= n.zero {
		n.lines = append(n.lines, storyLine{(r.At - n.zero).Seconds(), text})
	}
	return nil
}

// plainly has the records that need only their subject.
var plainly = map[history.Kind]string{
	history.Elected: "%s is elected", history.PowerOff: "%s loses power", history.Overran: "a write to %s lands late", history.Trip: "%s trips", history.Released: "the operator releases %s",
	history.Bypassed: "%s is bypassed", history.InService: "%s is back in service", history.Replanned: "%s takes the next plan",
}

func (n *narrator) words(r *history.Record) string {
	if format := plainly[r.Kind]; format != "" {
		return fmt.Sprintf(format, r.Node)
	}
	zone := n.plan.Zones[r.Zone].Name
	switch r.Kind {
	case history.Inject:
		n.failures[r.ID] = r.Failure.Kind
		if r.Failure.Kind != "network" {
			n.failures[r.ID] += " of " + strings.Trim(fmt.Sprint(r.Failure.Nodes), "[]")
		}
		return strings.TrimSpace(n.failures[r.ID] + " begins " + r.Failure.Mode + r.Failure.Direction)
	case history.Heal:
		return n.failures[r.ID] + " ends"
	case history.Active:
		return fmt.Sprintf("%s goes to group %d (%s)", r.Node, r.Group, r.Cause)
	case history.Fault:
		return fmt.Sprintf("a fault strikes %s on %s", zone, r.ShortCircuit.Line)
	case history.Begun:
		return "the operator begins " + zone + pick(r.Text != "", " in "+r.Text, "")
	case history.Ordered:
		return fmt.Sprintf("the operator orders %s to %s", zone, r.Text)
	case history.Stands:
		return fmt.Sprintf("the operator gives %s the standing order %d for %s", zone, r.ID, r.Text)
	case history.Cancel:
		return fmt.Sprintf("the operator cancels the standing order %d", r.ID)
	case history.Hold, history.Lift:
		subject := pick(r.Node == 0, zone, pick(r.Node.Role() == node.RoleAgent, "the abnormal "+zone, r.Node.String()))
		return fmt.Sprintf("order %d %s the hold of %s on %s", r.ID, pick(r.Kind == history.Hold, "places", "lifts"), r.Text, subject)
	case history.Answered:
		return fmt.Sprintf("order %d is answered%s", r.ID, pick(r.Position == plan.Away, ": a switch had closed", ""))
	case history.Declined:
		return fmt.Sprintf("%s refuses: %s", zone, r.Text)
	case history.Change:
		if site := &n.plan.Sites[r.Node.Index()]; site.Transfer {
			return fmt.Sprintf("%s [%s] %s", site.Name, r.Node, pick(r.Status.Connected, "asks to close away", "asks to go home"))
		}
	case history.Moved:
		return fmt.Sprintf("%s is %s%s", r.Node, [...]string{"home", "open", "away"}[r.Position], pick(r.ByHand, ", with no permit", ""))
	case history.Certified:
		if index := r.Node.Zone(); n.modes[index] != r.Certificate.Modes {
			n.modes[index] = r.Certificate.Modes
			return fmt.Sprintf("%s logs %s", r.Node, describe(n.plan.Zones[index], r.Certificate.Modes))
		}
	default:
	}
	return ""
}

func describe(zone *plan.Zone, m node.Modes) string {
	text := [...]string{"in ", "entering ", "leaving "}[m.Phase] + zone.ModeName(m.In)
	return pick(m.Unknown, "an unknown mode", text) +
		pick(m.Ordered != m.In, ", ordered to "+zone.ModeName(m.Ordered), "") +
		pick(m.Serves != 0, ", serving "+m.Serves.String(), "") +
		pick(m.Away, ", with a permit", "") +
		pick(m.Locked, ", locked out", "") +
		pick(m.Out != 0, ", without "+m.Out.String(), "")
}

func pick(first bool, a, b string) string {
	if first {
		return a
	}
	return b
}
