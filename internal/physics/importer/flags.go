package importer

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
)

// givenFlag is a flag as the user gave it.
type givenFlag struct {
	name  draft.Flag
	value any
	// does says what it does, unless the grid shows that. idle says why it may find nothing to act on.
	does, idle string
}

func (o Options) flags() []givenFlag {
	const noProposal = "bounds only the fitting, as the model's own relays leave none to propose along its feeders"
	return []givenFlag{
		{draft.SourceMVA, o.SourceMVA, "gives the strength of", "has no effect, as no source is in service"},
		{draft.SourceXR, o.SourceXR, "gives the X/R of", "has no effect, as every source has its own X/R"},
		{draft.SourceZ0Z1, o.SourceZ0Z1, "gives the zero sequence of", "has no effect, as every source has its own zero sequence"},
		{draft.LineZ0Z1, o.LineZ0Z1, "gives the zero sequence of", "has no effect, as no line lacks a zero sequence"},
		{draft.VectorGroup, o.VectorGroup, "gives the connection of", "has no effect, as no transformer lacks a connection"},
		{draft.InverterLimit, o.InverterLimitPU, "gives the fault current of", "has no effect, as no inverter lacks a limit"},
		{draft.MachineReactance, o.MachineXPU, "gives the reactance of", "has no effect, as no machine lacks a reactance"},
		{draft.Fuses, o.Fuses, "gives the purpose of the fast shots of", "has no effect, as no recloser has fast shots that leave it open"},
		{draft.KeepSettings, o.KeepSettings, "", "keeps nothing, as the model has no relay or recloser in service"},
		{draft.FixedTaps, o.FixedTaps, "", "has no effect, as no regulator's control would move a tap"},
		{draft.TypeFile, o.TypeFile, "", "sets no relay, as neither --relay-type nor a row of --relays names a type or a curve of it"},
		{draft.CurveList, o.CurveList, "gives the curves", "has no effect, as no device names a curve of it"},
		{draft.RelayType, o.RelayType, "", "sets no relay, as each names its own type or has fixed settings"},
		{draft.ProposeTransfers, o.ProposeTransfers, "", "has no effect, as no three-phase tie can move a section to another feeder"},
		{draft.MaxDepth, o.MaxDepth, "bounds the relays proposed for", noProposal},
		{draft.MaxRelays, o.MaxRelays, "bounds the relays proposed for", noProposal},
	}
}

// A flag that supplies data gets a note of what it was used for. One that finds nothing to act on gets a note that says why.
//
//reference:import Errors and notes
func noteFlags(d *draft.Draft, options Options) {
	for _, entry := range options.LeaveOut {
		if !slices.Contains(d.AppliedTo(omit.Flag), entry) {
			d.Notes = append(d.Notes, fmt.Sprint(omit.List{entry}, " has no effect, as it names nothing more that can be left out"))
		}
	}
	for _, flag := range options.flags() {
		switch flag.value {
		case 0.0, 0, "", false:
			continue
		}
		if items := d.AppliedTo(flag.name); len(items) == 0 {
			d.Notes = append(d.Notes, fmt.Sprint(flag.name, " ", flag.idle))
		} else if flag.does != "" {
			d.Notes = append(d.Notes, fmt.Sprintf("%s %v %s %s", flag.name, flag.value, flag.does, draft.Some(items)))
		}
	}
}
