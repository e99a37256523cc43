package opendss

import (
	"errors"
	"fmt"
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
)

// Settle leaves a draft with only its live network, valid, and with its regulators on their taps.
type Settle func(*draft.Draft) error

// meter is an energy meter on a line or on a transformer. The other is grid.None.
type meter struct {
	*script.Object
	line, transformer int
	// bus and phases are those of the terminal at which it measures.
	bus    int
	phases []grid.Node
	peakA  []float64
	// beyond are the element's other buses.
	beyond []int
}

// allocate scales each load that is given by its transformer's kVA or by its kWh, by its meter's peak over what that meter now reads.
func allocate(s *script.Script, supplied draft.Supplied, settle Settle) error {
	supplied.Snapshot = true
	b := newBuilder(s, supplied)
	if err := b.build(); err != nil {
		return err
	}
	names := map[*script.Object]string{}
	for o, at := range b.lines {
		names[o] = b.Lines[at.line].Name
	}
	for o, t := range b.banks {
		names[o] = b.Transformers[t.index].Name
	}
	if err := settle(b.Draft); err != nil {
		return err
	}
	b.Relays = nil
	meters, err := b.meters(names)
	if err != nil {
		return err
	}
	zones := b.zonesOf(meters)
	for _, part := range b.Parts() {
		flow := b.loadFlow(part)
		for _, i := range part.Loads {
			if load := &b.Loads[i]; zones[load.Bus] != nil && b.loadOf[load.Name] != nil {
				b.scale(b.loadOf[load.Name], zones[load.Bus].factor(b.Grid, flow, load))
			}
		}
	}
	return nil
}

// meters lists those on live elements, which are found by their names in the grid.
func (b *builder) meters(names map[*script.Object]string) (meters []*meter, err error) {
	for _, o := range b.script.Objects {
		switch {
		case o.Class != "sensor" && o.Class != "energymeter" || !o.Enabled():
			continue
		case o.Class == "sensor" || o.Word("zonelist", "") != "":
			return nil, fmt.Errorf("%s: sensors and lists of zones are not supported", o)
		}
		element, terminal, peakA := o.Metered()
		m := b.meterAt(element, names[element], terminal)
		if m == nil {
			b.script.Note("these meters are on no live line or transformer, and allocate nothing", o.Name)
			continue
		}
		if len(peakA) < len(m.phases) {
			b.script.Note(defaultsNote, o.String()+" (peakcurrent)")
		}
		m.Object, m.peakA = o, append(peakA, 400, 400, 400)
		if slices.Min(m.peakA) < 0 {
			return nil, fmt.Errorf("%s has a peak current below zero", o)
		}
		b.script.Note("loads given by xfkva or kwh are allocated from the peak currents of these meters, with capacitors as the script leaves them", o.Name)
		meters = append(meters, m)
	}
	if meters == nil {
		return nil, errors.New("no energy meter is on a live line or transformer")
	}
	return meters, nil
}

func (b *builder) meterAt(element *script.Object, name string, terminal int) *meter {
	m := &meter{line: grid.None, transformer: grid.None}
	if b.banks[element] == nil {
		m.line = slices.IndexFunc(b.Lines, func(l grid.Line) bool { return l.Name == name && !l.Open })
	} else {
		m.transformer = slices.IndexFunc(b.Transformers, func(t grid.Transformer) bool { return t.Name == name })
	}
	switch {
	case m.line >= 0 && terminal == 1:
		line := &b.Lines[m.line]
		m.bus, m.beyond, m.phases = line.From, []int{line.To}, line.Nodes
	case m.line >= 0 && terminal == 2:
		line := &b.Lines[m.line]
		m.bus, m.beyond, m.phases = line.To, []int{line.From}, line.NodesAtTo()
	case m.transformer >= 0:
		for i, w := range b.Transformers[m.transformer].Windings {
			if i+1 != terminal {
				m.beyond = append(m.beyond, w.Bus)
				continue
			}
			for _, leg := range w.Legs {
				m.bus, m.phases = w.Bus, append(m.phases, leg[0])
			}
		}
	}
	m.phases = slices.DeleteFunc(slices.Clone(m.phases), func(n grid.Node) bool { return !n.IsPhase() })
	if len(m.phases) == 0 {
		return nil
	}
	return m
}

// zonesOf gives each bus's meter. A zone starts at the far end of a meter's element, and ends at the next meter.
func (b *builder) zonesOf(meters []*meter) []*meter {
	neighbours := make([][]int, len(b.Buses))
	join := func(one, other int) {
		neighbours[one], neighbours[other] = append(neighbours[one], other), append(neighbours[other], one)
	}
	for i, line := range b.Lines {
		if !line.Open && !slices.ContainsFunc(meters, func(m *meter) bool { return m.line == i }) {
			join(line.From, line.To)
		}
	}
	for i, t := range b.Transformers {
		for _, w := range t.Windings[1:] {
			if !slices.ContainsFunc(meters, func(m *meter) bool { return m.transformer == i }) {
				join(t.Windings[0].Bus, w.Bus)
			}
		}
	}
	zones := make([]*meter, len(b.Buses))
	for _, m := range meters {
		for queue := slices.Clone(m.beyond); len(queue) > 0; queue = queue[1:] {
			if bus := queue[0]; zones[bus] == nil {
				zones[bus], queue = m, append(queue, neighbours[bus]...)
			}
		}
	}
	return zones
}

// factor is that of a single-phase load's first phase, and the mean for any other load.
func (m *meter) factor(g *grid.Grid, flow *fault.Result, load *grid.Load) (mean float64) {
	var amps [3]complex128
	switch {
	case m.line == grid.None:
		amps = flow.Leads(m.transformer, m.bus)
	case g.Lines[m.line].From == m.bus:
		amps = flow.Line(m.line)
	default:
		amps = flow.LineAtTo(m.line)
	}
	for i, phase := range m.phases {
		factor := 1.0
		if reads := cmplx.Abs(amps[phase-grid.A]); reads > 0 {
			factor = m.peakA[i] / reads
		}
		if len(load.Legs) == 1 && load.Legs[0][0] == phase {
			return factor
		}
		mean += factor / float64(len(m.phases))
	}
	return mean
}

func (b *builder) scale(o *script.Object, factor float64) {
	switch d := b.demandOf(o); d.by {
	case "xfkva":
		o.Assign("allocationfactor", d.allocation*factor)
	case "kwh":
		o.Assign("cfactor", d.peaks*factor)
	}
}

// loadFlow solves a part with its sites at their stated output. It alters each load's impedance until that draws what its model does.
func (b *builder) loadFlow(part *grid.Part) (flow *fault.Result) {
	const rounds = 8
	state, rated := fault.State{Load: 1, SourcePU: 1}, slices.Clone(b.Loads)
	for _, site := range b.Sites {
		state.Sites = append(state.Sites, fault.SiteState{Connected: true, Output: statedOutput(b.siteOf[site.Name])})
	}
	for range rounds {
		solver := fault.NewNetwork(part).NewSolver()
		solver.Set(state)
		flow = solver.Flow()
		for _, i := range part.Loads {
			if load, o := &b.Loads[i], b.loadOf[b.Loads[i].Name]; o != nil {
				active, reactive := drawnAt(o, voltageOf(load, flow))
				load.KW, load.KVAr = active*rated[i].KW, reactive*rated[i].KVAr
			}
		}
	}
	return flow
}

// voltageOf is the mean over a load's legs, per unit.
func voltageOf(load *grid.Load, flow *fault.Result) (pu float64) {
	var volts [grid.LastNode + 1]complex128
	phases := flow.Voltage(load.Bus)
	copy(volts[grid.A:], phases[:])
	for _, leg := range load.Legs {
		pu += cmplx.Abs(volts[leg[0]]-volts[leg[1]]) / (1000 * load.LegKV * float64(len(load.Legs)))
	}
	return pu
}

// drawnAt gives a load's admittances at a voltage, over those at its rating. Outside its range it is an impedance.
func drawnAt(o *script.Object, pu float64) (active, reactive float64) {
	var exponents [2]float64 // of the voltage, in its kW and its kvar
	switch o.Int("model", 1, 8) {
	case 2:
		exponents = [2]float64{2, 2}
	case 3, 7:
		exponents = [2]float64{0, 2}
	case 4:
		exponents = [2]float64{o.Number("cvrwatts", 1), o.Number("cvrvars", 2)}
	case 5, 8: // a mixture is near to a constant current
		exponents = [2]float64{1, 1}
	}
	const leastPU = 0.5
	pu = max(min(pu, o.Number("vmaxpu", 1.05)), o.Number("vminpu", 0.95), leastPU)
	return math.Pow(pu, exponents[0]-2), math.Pow(pu, exponents[1]-2)
}

// statedOutput is the share of its rating that a site gives. One that stands for a negative load has no object.
func statedOutput(o *script.Object) float64 {
	var kw float64
	switch {
	case o == nil:
		return 1
	case o.Class == "pvsystem":
		kw = o.Number("pmpp", 500) * o.Number("irradiance", 1)
	case o.Class == "storage":
		kw = o.Number("kw", 0)
	case o.Class != "indmach012": // which is a load too
		kw = o.Number("kw", 1000)
	}
	return min(max(kw/ratingOf(o), 0), 1)
}
