package planner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/wiring"
)

// ChangeKind is a way to alter a grid's protection.
type ChangeKind string

// The kinds of change.
const (
	AddRelay        ChangeKind = "add-relay"
	RemoveRelay     ChangeKind = "remove-relay"
	MakeDirectional ChangeKind = "make-directional"
	// DropDirection frees a ground element from the residual voltage, which many single-phase inverters blur.
	DropDirection ChangeKind = "drop-direction"
	// FreeSettings lets the planner set a relay whose settings the grid fixes.
	FreeSettings ChangeKind = "free-settings"
	// LargerCT gives a relay CTs of four times the ratio, for pickups beyond its range.
	LargerCT ChangeKind = "larger-ct"
	// OtherLink puts another size of link in a line's fuse.
	OtherLink ChangeKind = "other-link"
	// SmallerLink gives a service transformer the least link that carries its load and its inrush.
	SmallerLink    ChangeKind = "smaller-link"
	AcceptNoBackup ChangeKind = "accept-no-backup"
	// AddGrounding puts a grounding bank before a relay, on a network whose ground faults draw nothing.
	AddGrounding ChangeKind = "add-grounding"
	// AcceptTrips lets line relays trip for faults behind a transformer too large for its link to beat them.
	AcceptTrips ChangeKind = "accept-trips"
)

// GivesUp says whether the change gives up some protection. Such a one is tried only where nothing else will do.
//
// Taking out a fuse, accepting a missing backup, and accepting trips for a large transformer's faults are suggested only if no other
// change will do.
//
//reference:planning Refusals
func (c Change) GivesUp() bool {
	return c.Kind == AcceptNoBackup || c.Kind == AcceptTrips || c.Fuse
}

// Change is one alteration. It names the Line of a new relay, a Transformer, or else the Relay.
type Change struct {
	Kind        ChangeKind      `json:"kind"`
	Relay       string          `json:"relay,omitempty"`
	Line        string          `json:"line,omitempty"`
	Transformer string          `json:"transformer,omitempty"`
	Link        protection.Link `json:"link,omitempty"`
	// Fuse is set if the device that is taken out is one.
	Fuse bool `json:"fuse,omitempty"`
	// Lines is set if the transformer has some behind it, which AcceptTrips leaves unprotected.
	Lines bool `json:"lines,omitempty"`
}

func (c Change) String() string {
	switch c.Kind {
	case AddRelay:
		return "add a relay on line " + c.Line
	case RemoveRelay:
		return "take out " + c.Relay
	case MakeDirectional:
		return "make " + c.Relay + " directional"
	case DropDirection:
		return "make " + c.Relay + " non-directional"
	case AddGrounding:
		return fmt.Sprintf("add a grounding bank of %g ohm in zero sequence on the bus before %s, since the network is ungrounded", usualBankOhm, c.Relay)
	case SmallerLink:
		return fmt.Sprintf("give transformer %s a %s link", c.Transformer, c.Link)
	case OtherLink:
		return fmt.Sprintf("give %s a %s link", c.Relay, c.Link)
	case AcceptTrips:
		text := fmt.Sprintf("accept that faults behind transformer %s trip line relays, with service = false", c.Transformer)
		if c.Lines {
			text += `, and unprotected = "the reason" on each line behind it`
		}
		return text
	case LargerCT:
		return "give " + c.Relay + " CTs of four times the ratio"
	case FreeSettings:
		return "let the planner set " + c.Relay
	default:
		return fmt.Sprintf("accept that no relay backs up %s, with no_backup", c.Relay)
	}
}

// usualCTRatio is that of a 600/5 transformer.
const usualCTRatio = 120

// usualBankOhm is the reactance of a grounding bank that gives a few thousand amps.
const usualBankOhm = 3.0

// Apply makes the change in a grid, which must have what it names. It replaces the list that it
// alters, so a copy of the grid keeps its own.
func (c Change) Apply(g *grid.Grid) {
	if c.Transformer != "" {
		c.alterTransformer(g, slices.IndexFunc(g.Transformers, func(t grid.Transformer) bool { return t.Name == c.Transformer }))
		return
	}
	g.Relays = slices.Clone(g.Relays)
	if c.Kind == AddRelay {
		g.Relays = append(g.Relays, newRelay(g, slices.IndexFunc(g.Lines, func(l grid.Line) bool { return l.Name == c.Line })))
		return
	}
	index := slices.IndexFunc(g.Relays, func(r grid.Relay) bool { return r.Name == c.Relay })
	switch r := &g.Relays[index]; c.Kind {
	case RemoveRelay:
		g.Relays = slices.Delete(g.Relays, index, index+1)
	case MakeDirectional:
		if r.NonDirectional = false; !r.Spec().Directional {
			r.Type, r.Groups = nil, min(r.Groups, grid.DefaultType().Groups)
		}
	case AddGrounding:
		bus, _ := g.Ends(index)
		g.Groundings = append(slices.Clip(g.Groundings), grid.Grounding{Name: r.Name, Bus: bus, R0Ohm: usualBankOhm / 10, X0Ohm: usualBankOhm})
	case DropDirection:
		r.NonDirectional = true
	case OtherLink:
		r.Fixed, _ = c.Link.Settings() // a standard one
	case LargerCT:
		r.CTRatio *= 4
	case FreeSettings:
		r.Fixed, r.Groups, r.CTRatio, r.Fuses = nil, 1, cmp.Or(r.CTRatio, usualCTRatio), ""
	default:
		r.NoBackup = "no settings let the relay before it see all of its faults"
	}
}

func (c Change) alterTransformer(g *grid.Grid, index int) {
	g.Transformers = slices.Clone(g.Transformers)
	if g.Transformers[index].Link = c.Link; c.Kind == SmallerLink {
		return
	}
	g.Lines = slices.Clone(g.Lines)
	for _, part := range g.Parts() {
		for _, service := range part.Services() {
			for i := 0; i < len(service.Lines) && service.Transformer == index; i++ {
				g.Lines[service.Lines[i]].Unprotected = "it is the secondary of transformer " + c.Transformer
			}
		}
	}
	g.Transformers[index].Service = new(false)
}

// newRelay is like the relay that covers the line now, if the planner sets that one.
func newRelay(g *grid.Grid, line int) grid.Relay {
	usual := grid.DefaultType()
	relay := grid.Relay{Name: g.Lines[line].Name, Line: line, CTRatio: usualCTRatio, Groups: usual.Groups, SwitchTime: usual.Blind}
	for slices.ContainsFunc(g.Relays, func(r grid.Relay) bool { return r.Name == relay.Name }) {
		relay.Name += "+"
	}
	for _, part := range g.Parts() {
		tree, err := part.Tree()
		if err != nil || grid.Local(part.Lines, line) < 0 || len(part.Feeders) == 0 {
			continue
		}
		relay.AtTo, relay.Feeder = wiring.Trace(part).Beyond(line) == g.Lines[line].From, part.Feeders[0]
		if index := tree.Sections[tree.OfLine(line)].Relay; index != grid.None {
			like := &g.Relays[index]
			if relay.Feeder = like.Feeder; like.Fixed == nil {
				relay.Type, relay.CTRatio, relay.Groups, relay.SwitchTime, relay.Gateway = like.Type, like.CTRatio, like.Groups, like.SwitchTime, like.Gateway
			}
		}
	}
	return relay
}
