package fault

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/physics/sparse"
)

// State is everything about a grid that can change.
type State struct {
	// Load is the share of peak load, and SourcePU the factor on the sources' voltages.
	Load, SourcePU float64
	// Outage is the weakest case: each source that has a spare transformer loses it, and conductors are hot.
	Outage bool
	// Sites is indexed as the grid's sites are. Nil leaves them all off.
	Sites []SiteState
	// Transfers are in force. On top of them, the lines in Opened are isolated and the ties in
	// Closed are in service.
	Transfers, Opened, Closed []int
	// Islands are formed: their boundaries are isolated, and their batteries are running. To stop
	// a battery, list its boundary in Opened instead.
	Islands []int
	// Tripped relays have their breakers open.
	Tripped []int
}

// SiteState is what a site is doing before a fault.
type SiteState struct {
	Connected bool
	// Output is a share of the rating, and negative while charging.
	Output float64
}

// ends says whether a line is connected at From and at To.
type ends [2]bool

// Solver solves one network, for one state at a time. It is not safe for concurrent use.
// Its answers depend on the state alone, never on what it solved before.
type Solver struct {
	*Network
	supply
	matrix *sparse.Matrix

	// What the matrix was factored for. The slices follow the part's lists.
	load      float64
	outage    bool
	connected []ends
	machines  []bool
	formed    []bool
	// fed is what OnGrid has found, or nil.
	fed []bool
	// idlePU is each machine's terminal voltage with no machine running and no breaker tripped.
	idlePU []complex128

	sites []SiteState
	// inverters lists the sites that are connected inverters.
	inverters []int
	// These are the currents beside the admittances of sources, machines and islands' batteries.
	sourceA, machineA, formerA []complex128
	// silent is the solution with no inverters, and flow that with them, once flowKnown.
	silent, flow, faulted Result
	flowKnown             bool
	// With the flow, locked says which inverters have a voltage to lock on to, and flowPU gives their voltages.
	locked []bool
	flowPU []complex128

	work Work

	responses
	gains                      gains
	point                      point
	linear                     Linear
	spareEnds                  []ends
	spareMachines, spareFormed []bool
	change                     []complex128
}

// NewSolver returns a solver. Call Set before anything else.
func (n *Network) NewSolver() *Solver {
	perSite := func() []complex128 { return make([]complex128, len(n.plants)) }
	s := &Solver{
		Network: n, supply: n.normal, matrix: n.pattern.NewMatrix(), load: -1,
		connected: make([]ends, len(n.part.Lines)), spareEnds: make([]ends, len(n.part.Lines)),
		machines: make([]bool, len(n.plants)), spareMachines: make([]bool, len(n.plants)),
		sites: make([]SiteState, len(n.plants)), sourceA: make([]complex128, len(n.part.Sources)),
		formed: make([]bool, len(n.formers)), spareFormed: make([]bool, len(n.formers)), formerA: make([]complex128, len(n.formers)),
		idlePU: perSite(), machineA: perSite(), change: perSite(), flowPU: perSite(), locked: make([]bool, len(n.plants)),
		gains: gains{sites: make([]siteGain, len(n.plants))},
		responses: responses{
			ofRow: make([]*field, n.ground+1), ofFormer: make([]*field, 2*len(n.formers)),
		},
	}
	for _, r := range []*Result{&s.silent, &s.flow, &s.faulted} {
		*r = Result{solver: s, unfaulted: &field{whole: n.vector()}, inverterA: perSite(), held: make([]held, len(n.formers)), before: r}
	}
	s.faulted.before = &s.flow
	return s
}

// Set changes the state, and keeps none of its slices. It factors the matrix again only if
// the load, the topology or the machines have changed.
func (s *Solver) Set(state State) {
	g := s.part.Grid
	s.inverters = s.inverters[:0]
	for i, index := range s.part.Sites {
		s.sites[i] = SiteState{}
		if state.Sites != nil {
			s.sites[i] = state.Sites[index]
		}
	}
	for i, island := range s.part.Islands {
		if s.spareFormed[i] = slices.Contains(state.Islands, island); s.spareFormed[i] && s.formers[i].site >= 0 {
			s.sites[s.formers[i].site] = SiteState{}
		}
	}
	for i, index := range s.part.Sites {
		s.spareMachines[i] = s.sites[i].Connected && g.Sites[index].Rotating()
		if s.sites[i].Connected && !s.spareMachines[i] {
			s.inverters = append(s.inverters, i)
		}
	}
	s.connect(s.spareEnds, &state, state.Tripped)
	if state.Load != s.load || state.Outage != s.outage || !slices.Equal(s.spareFormed, s.formed) ||
		!slices.Equal(s.spareEnds, s.connected) || !slices.Equal(s.spareMachines, s.machines) {
		s.refactor(&state)
	}

	s.driveSources(state.SourcePU)
	for i, running := range s.machines {
		s.machineA[i] = 0
		if idle := s.idlePU[i]; running && idle != 0 {
			outputA := s.sites[i].Output * g.Sites[s.part.Sites[i]].RatedA()
			s.machineA[i] = s.plants[i].shortCircuitA*scale(idle, state.SourcePU) + scale(idle, outputA/protection.Magnitude(idle))
		}
	}
	s.energise(&s.silent)
	s.flowKnown = false
}

func (s *Solver) connect(connected []ends, state *State, tripped []int) {
	g := s.part.Grid
	for i, index := range s.part.Lines {
		closed := (g.InService(index, state.Transfers) || slices.Contains(state.Closed, index)) && !slices.Contains(state.Opened, index)
		closed = closed && !g.IsBoundary(index, state.Islands)
		connected[i] = ends{closed, closed}
	}
	for _, relay := range tripped {
		if i, end := s.seat(relay); i >= 0 {
			connected[i][end] = false
		}
	}
}

// seat gives a relay's line among the part's, and its end.
func (n *Network) seat(relay int) (line, end int) {
	r := &n.part.Grid.Relays[relay]
	if r.AtTo {
		end = 1
	}
	return grid.Local(n.part.Lines, r.Line), end
}

func (s *Solver) refactor(state *State) {
	s.load, s.outage = state.Load, state.Outage
	copy(s.formed, s.spareFormed)
	s.fed = nil
	if s.supply = s.normal; s.outage {
		s.supply = s.weak
	}
	if slices.Contains(s.spareMachines, true) {
		// A machine is synchronised to the voltage that it finds, and keeps that through a trip.
		s.connect(s.connected, state, nil)
		clear(s.machines)
		clear(s.machineA)
		s.factor()
		s.driveSources(1)
		s.energise(&s.silent)
		for i := range s.idlePU {
			s.idlePU[i] = s.silent.terminalPU(i)
		}
	}
	copy(s.connected, s.spareEnds)
	copy(s.machines, s.spareMachines)
	s.factor()
}

func (s *Solver) factor() {
	values := s.matrix.Values
	clear(values)
	s.transformers.addTo(values, 1)
	s.shunts.addTo(values, 1)
	s.loads.addTo(values, s.load)
	for i := range s.lines {
		if s.connected[i] == (ends{true, true}) {
			s.lines[i].stamp.addTo(values, 1)
		}
	}
	for i := range s.sources {
		s.sources[i].stamp.addTo(values, 1)
	}
	for i, running := range s.machines {
		if running {
			s.plants[i].stamp.addTo(values, 1)
		}
	}
	for i, formed := range s.formed {
		if formed {
			s.formers[i].stamp.addTo(values, 1)
		}
	}
	s.matrix.Factor()
	s.work += rowWork * Work(s.ground)
	s.forget()
	s.gains.forget()
}

func (s *Solver) driveSources(pu float64) {
	for i := range s.sources {
		s.sourceA[i] = scale(s.sources[i].shortCircuitA, pu)
	}
	for i, formed := range s.formed {
		if s.formerA[i] = 0; formed {
			s.formerA[i] = scale(s.formers[i].shortCircuitA, pu)
		}
	}
}

// energise solves a result for its inverters' currents.
func (s *Solver) energise(r *Result) {
	v := r.unfaulted.alter()
	clear(v)
	for i := range s.sources {
		s.sources[i].inject(v, s.sourceA[i])
	}
	for i := range s.sites {
		s.plants[i].inject(v, s.machineA[i]+r.inverterA[i])
	}
	for i := range s.formers {
		s.formers[i].inject(v, s.formerA[i])
	}
	s.solve(v)
	r.draw()
	s.limit(r)
}

func (s *Solver) solve(v []complex128) {
	s.matrix.Solve(v)
	v[s.ground] = 0
}

// Flow returns the solution with no fault. It is valid until the next Set.
func (s *Solver) Flow() *Result {
	if !s.flowKnown {
		s.flowKnown = true
		copy(s.flow.unfaulted.alter(), s.silent.unfaulted.whole)
		copy(s.flow.held, s.silent.held)
		clear(s.flow.inverterA)
		for _, i := range s.inverters {
			s.locked[i] = squared(s.silent.terminalPU(i)) > livePU*livePU
		}
		s.settle(&s.flow, s.beforeFault)
		for _, i := range s.inverters {
			s.flowPU[i] = s.flow.terminalPU(i)
		}
	}
	return &s.flow
}

// Solve returns the currents at a fault's inception. They are valid until the solver's next call.
// A fault on a dead line, or on phases that the line lacks, draws nothing.
func (s *Solver) Solve(f Fault) *Result {
	s.locate(f)
	return s.solvePoint()
}

// SolveBus is Solve for a fault on a bus.
func (s *Solver) SolveBus(bus int, t Type, ohm float64) *Result {
	s.locateBus(bus, t, ohm)
	return s.solvePoint()
}

func (s *Solver) solvePoint() *Result {
	r := s.atInception(&s.point)
	if r.Fault != [3]complex128{} {
		s.settle(r, s.ifReached)
	}
	return r
}

// atInception is the solution with the inverters still giving what they gave before the fault.
func (s *Solver) atInception(p *point) *Result {
	r := &s.faulted
	copy(r.unfaulted.alter(), s.Flow().unfaulted.whole)
	copy(r.inverterA, s.flow.inverterA)
	r.point, r.Fault = p, [3]complex128{}
	if s.islanded() {
		s.energise(r)
	} else {
		clear(r.held)
		r.draw()
	}
	return r
}

func (s *Solver) islanded() bool {
	return slices.Contains(s.formed, true)
}
