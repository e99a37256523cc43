package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// timelineRoom is how many moves and marks a run's timelines hold between them.
//
// The checker writes nothing while it reads. It holds one minute of each stream, and at most 400,000 points of timeline, so its
// memory levels off.
//
//reference:report Checking a run
const timelineRoom = 400_000

// Until finishTimeline, a timeline's times count from the launch.

func (z *zone) startTimeline() {
	if !z.part.options.Timelines {
		return
	}
	z.room = max(timelineRoom/len(z.part.plan.Zones), 4*len(z.relays))
	z.timeline = &report.Timeline{Zone: z.Name, Relays: make([]report.Track, len(z.relays))}
	for i := range z.relays {
		z.timeline.Relays[i] = report.NewTrack(z.Zone, i)
	}
}

// drawn takes room in the timeline, if there is any.
func (z *zone) drawn() bool {
	if z.room == 0 {
		return false
	}
	z.room--
	z.timeline.UntilS = z.part.now.Seconds()
	return true
}

func (r *relay) trace() {
	z := r.zone
	if !z.drawn() {
		return
	}
	move := report.Move{AtS: z.part.now.Seconds()}
	if r.armed() && !r.bypassed.on {
		move.Group = int(r.group)
	}
	track := &z.timeline.Relays[r.index]
	if !z.part.began {
		track.Moves = track.Moves[:0]
	}
	track.Moves = append(track.Moves, move)
}

func (z *zone) mark(since time.Duration, m report.Mark) {
	if z.drawn() {
		m.FromS, m.ToS = since.Seconds(), z.part.now.Seconds()
		z.timeline.Marks = append(z.timeline.Marks, m)
	}
}

func (z *zone) markFault(f *fault) {
	if z.room == 0 {
		return
	}
	m := report.Mark{Kind: report.FaultMark, Relay: -1, Text: f.String()}
	if len(f.path) > 0 && f.path[0].zone == z {
		m.Relay = f.path[0].index
		m.Text += ", primary " + f.path[0].timing(f.path[0].operateS).String()
	}
	z.mark(f.at, m)
}

// markFailure draws a failure on each of the zone's relays that it names, and once for the rest.
func (z *zone) markFailure(f failure) {
	if z.room == 0 {
		return
	}
	if f.Kind == "network" || len(f.Nodes) == 0 {
		text := fmt.Sprintf("%s: delay %v, jitter %v, loss %g", f.Kind, f.Delay, f.Jitter, f.Loss)
		z.mark(f.since, report.Mark{Kind: report.FailureMark, Relay: -1, Text: text})
		return
	}
	var others []string
	for _, id := range f.Nodes {
		if _, zones := z.part.target(id); !slices.Contains(zones, z) {
			continue
		}
		if f.Kind == "bypass" { // its zone may allow none, so markBypass draws those that there were
			others = append(others, z.Relays[id.Index()].Name)
		} else if id.Role() == node.RoleRelay {
			z.mark(f.since, report.Mark{Kind: report.FailureMark, Relay: id.Index(), Text: f.Kind})
		} else {
			others = append(others, id.String())
		}
	}
	if f.Kind == "bypass" {
		f.Kind = "breakdown"
	}
	if len(others) > 0 {
		z.mark(f.since, report.Mark{Kind: report.FailureMark, Relay: -1, Text: f.Kind + " of " + strings.Join(others, ", ")})
	}
}

// markBypass draws the bypass that a relay has, if any, up to now.
func (r *relay) markBypass() {
	if r.bypassed.on {
		r.zone.mark(r.bypassed.edge, report.Mark{Kind: report.FailureMark, Relay: r.index, Text: "bypass"})
	}
}

func (z *zone) finishTimeline() *report.Timeline {
	for i := range z.relays {
		z.relays[i].markBypass()
	}
	t, zeroS := z.timeline, z.part.zero.Seconds()
	if z.room > 0 {
		t.UntilS = z.part.now.Seconds()
	}
	t.UntilS -= zeroS
	for _, track := range t.Relays {
		for i := range track.Moves {
			track.Moves[i].AtS = max(0, track.Moves[i].AtS-zeroS)
		}
	}
	for i := range t.Marks {
		t.Marks[i].FromS -= zeroS
		t.Marks[i].ToS -= zeroS
	}
	return t
}
