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
	// Outage takes a transformer from each source that has a spare.
	Outage bool
	// Sites is indexed as the grid's sites are. Nil leaves them all off.
	Sites []SiteState
	// Transfers are in force. On top of them, the lines in Opened are isolated and the ties in
	// Closed are in service.
	Transfers, Opened, Closed []int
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
	matrix *sparse.Matrix

	// What the matrix was factored for. The slices follow the part's lists.
	load      float64
	outage    bool
	connected []ends
	machines  []bool
	// idlePU is each machine's terminal voltage with no machine running and no breaker tripped.
	idlePU []complex128

	sites []SiteState
	// inverters lists the sites that are connected inverters.
	inverters []int
	// sourceA and machineA are the currents beside the admittances of sources and machines.
	sourceA, machineA []complex128
	// silent is the solution with no inverters, and flow that with them, once flowKnown.
	silent, flow, faulted Result
	flowKnown             bool

	responses
	point         point
	linear        Linear
	spareEnds     []ends
	spareMachines []bool
	change        []complex128
}

// NewSolver returns a solver. Call Set before anything else.
func (n *Network) NewSolver() *Solver {
	perSite := func() []complex128 { return make([]complex128, len(n.plants)) }
	s := &Solver{
		Network: n, matrix: n.pattern.NewMatrix(), load: -1,
		connected: make([]ends, len(n.lines)), spareEnds: make([]ends, len(n.lines)),
		machines: make([]bool, len(n.plants)), spareMachines: make([]bool, len(n.plants)),
		sites: make([]SiteState, len(n.plants)), sourceA: make([]complex128, len(n.sources)),
		idlePU: perSite(), machineA: perSite(), change: perSite(),
		responses: responses{ofRow: make([][]complex128, n.ground+1), ofSite: make([][]complex128, len(n.plants))},
	}
	for _, r := range []*Result{&s.silent, &s.flow, &s.faulted} {
		*r = Result{solver: s, unfaulted: n.vector(), inverterA: perSite(), before: r}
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
		s.spareMachines[i] = s.sites[i].Connected && g.Sites[index].Kind == grid.Machine
		if s.sites[i].Connected && !s.spareMachines[i] {
			s.inverters = append(s.inverters, i)
		}
	}
	s.connect(s.spareEnds, &state, state.Tripped)
	if state.Load != s.load || state.Outage != s.outage ||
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
		s.sources[i].stamp.addTo(values, s.strength(i))
	}
	for i, running := range s.machines {
		if running {
			s.plants[i].stamp.addTo(values, 1)
		}
	}
	s.matrix.Factor()
	s.forget()
}

// strength is the factor on a source's admittance.
func (s *Solver) strength(source int) float64 {
	if factor := s.part.Grid.Sources[s.part.Sources[source]].OutageFactor; s.outage && factor > 0 {
		return 1 / factor
	}
	return 1
}

func (s *Solver) driveSources(pu float64) {
	for i := range s.sources {
		s.sourceA[i] = scale(s.sources[i].shortCircuitA, pu*s.strength(i))
	}
}

// energise finds a result's voltages without the fault, for its inverters' currents.
func (s *Solver) energise(r *Result) {
	v := r.unfaulted
	clear(v)
	for i := range s.sources {
		s.sources[i].inject(v, s.sourceA[i])
	}
	for i := range s.sites {
		s.plants[i].inject(v, s.machineA[i]+r.inverterA[i])
	}
	s.solve(v)
}

func (s *Solver) solve(v []complex128) {
	s.matrix.Solve(v)
	v[s.ground] = 0
}

// Flow returns the solution with no fault. It is valid until the next Set.
func (s *Solver) Flow() *Result {
	if !s.flowKnown {
		s.flowKnown = true
		copy(s.flow.unfaulted, s.silent.unfaulted)
		clear(s.flow.inverterA)
		s.settle(&s.flow, s.beforeFault)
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
		s.settle(r, s.inFault)
	}
	return r
}

// atInception is the solution with the inverters still giving what they gave before the fault.
func (s *Solver) atInception(p *point) *Result {
	r := &s.faulted
	copy(r.unfaulted, s.Flow().unfaulted)
	copy(r.inverterA, s.flow.inverterA)
	r.point, r.Fault = p, [3]complex128{}
	r.draw()
	return r
}
