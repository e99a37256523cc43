package studypage

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Changes sets the devices' settings in service beside the plan's. It takes the proof's objections to them, by the devices' names.
//
// Where a device has `in_service`, the study names what the plan changes and why, beside its planned default and its fast trip.
//
//reference:planning The study
func Changes(g *grid.Grid, p *plan.Plan, objections map[string]string) Section {
	s := Section{Heading: "What the plan changes", Ahead: true, Rows: [][]string{{"Feeder", "Device", "Changes", "In service", "Planned default", "In fast trip"}}}
	var changed, turned []string
	for i := range g.Relays {
		relay := &g.Relays[i]
		if relay.InService == nil {
			continue
		}
		zone := p.Zones[relay.Feeder]
		planned := zone.RelayNamed(relay.Name)
		if planned == nil || planned.Default() == 0 {
			continue
		}
		settings := planned.Settings(planned.Default())
		text := describeChange(relay, settings, objections[relay.Name])
		if text == "direction" {
			turned = append(turned, relay.Name)
		} else if text != "" {
			changed = append(changed, relay.Name)
		}
		s.Rows = append(s.Rows, []string{zone.Name, relay.Name, cmp.Or(text, "nothing"), relay.InService.Describe(), settings.Describe(), inFastTrip(zone, planned)})
	}
	s.Text = fmt.Sprintf("The plan changes the settings of %d of %s in service", len(changed), words.Count(len(s.Rows)-1, "device"))
	if len(changed) > 0 {
		s.Text += ": " + words.List(changed, 5)
	}
	s.Text += "."
	if len(turned) > 0 {
		s.Text += " These keep theirs, but their sense of direction changes: " + words.List(turned, 5) + "."
	}
	return s
}

// describeChange is empty if a device stays as it is.
func describeChange(relay *grid.Relay, planned *protection.Settings, objection string) string {
	names := relay.InService.Changes(planned)
	isRegraded := slices.ContainsFunc(names, func(name string) bool { return name != "shots" && name != "direction" })
	switch {
	case relay.InService.IsFuse() && isRegraded:
		names = []string{"the link must be replaced"}
	case isRegraded && relay.Fixed == nil:
		objection = cmp.Or(objection, "it was planned afresh, or gave way to a backup, a transfer or a mode")
	}
	if isRegraded && objection != "" {
		return strings.Join(names, ", ") + ", since " + objection
	}
	return strings.Join(names, ", ")
}

func inFastTrip(zone *plan.Zone, relay *plan.Relay) string {
	number, found := zone.ModeNamed(plan.FastTrip)
	if !found {
		return "there is none"
	}
	text := "as its default"
	for _, move := range zone.Modes[number-1].Moves { // the last is where it ends
		if &zone.Relays[move.Relay] == relay {
			text = relay.Settings(move.To).Describe()
		}
	}
	return text
}
