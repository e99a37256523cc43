package generate

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// The mixed utility's shares. They were fixed before any plan existed, and are not to be tuned.
const (
	ruralShare    = 0.25
	machineShare  = 0.10
	tiedShare     = 0.70
	outwardShare  = 0.25 // of ties
	islandShare   = 0.05
	fireRiskShare = 0.30

	ruralTrunkKm = 20
	ruralFaultKA = 3.5
	ruralPeakKW  = 2000
)

// Each choice has its own stream of random numbers, so that replacing one share changes nothing else.
const (
	tieStream = 1<<32 + iota
	machineStream
	islandStream
	fireRiskStream
)

// station is a substation of the mixed utility, with the feeders from first on.
type station struct {
	first, count int
	rural        bool
}

func (b *builder) mixed() {
	b.grid.Name = fmt.Sprintf("mixed, generated from seed %d", b.shape.Seed)
	b.grid.Limits.GroundFaultOhm = 10
	if b.shape.Fused {
		b.grid.Name = fmt.Sprintf("fused, generated from seed %d", b.shape.Seed)
		b.grid.Limits.GroundFaultOhm = fusedGroundOhm
	}
	for _, wire := range []int{lateralWire, spurWire} {
		three := b.grid.Conductors[wire]
		b.grid.Conductors = append(b.grid.Conductors, grid.Conductor{
			Name: three.Name + ", one phase", ROhmPerKm: [][]float64{{three.ROhmPerKm[0][0]}}, XOhmPerKm: [][]float64{{three.XOhmPerKm[0][0]}},
		})
	}
	rural := int(math.Ceil(ruralShare*float64(b.shape.Feeders) - 0.5))
	stations := slices.Concat(stationsOf(0, b.shape.Feeders-rural, false), stationsOf(b.shape.Feeders-rural, rural, true))
	ties := b.chooseTies(stations)
	keepsTie := make([]bool, b.shape.Feeders)
	for _, tie := range ties {
		keepsTie[tie[0]] = true
	}

	var feeders []*feeder
	columns := 2 * int(math.Ceil(math.Sqrt(float64(len(stations)))/2))
	for i, s := range stations {
		b.stream(uint64(i))
		name, place := fmt.Sprintf("S%d", i+1), complex(float64(i%columns), float64(i/columns))*substationSpacingKm
		feeders = append(feeders, b.mixedSubstation(name, place, s, keepsTie)...)
	}
	for _, tie := range ties {
		keeper := feeders[tie[0]]
		keeper.protect(b.tie(keeper, feeders[tie[1]]), trunkCT)
	}
	b.addMachines(feeders)
	for rank, f := range b.choose(islandStream, feeders, b.shape.Islands, islandShare) {
		bus := []int{f.buses[0], f.end()}[rank%2]
		b.grid.Islands = append(b.grid.Islands, grid.NewIsland(f.name+".island", f.index, f.parting, bus, math.Ceil(2*f.peakKW/powerFactor), nominalKV))
	}
	slices.SortFunc(b.grid.Islands, func(x, y grid.Island) int { return x.Feeder - y.Feeder })
	for _, f := range b.choose(fireRiskStream, feeders, b.shape.FireRisk, fireRiskShare) {
		b.grid.Feeders[f.index].FireRisk = true
	}
}

func (b *builder) stream(number uint64) { b.random = rand.New(rand.NewPCG(b.shape.Seed, number)) }

func stationsOf(first, feeders int, rural bool) []station {
	stations := make([]station, (feeders+feedersPerSubstation-1)/feedersPerSubstation)
	for i := range stations {
		stations[i] = station{first, share(feeders, len(stations), i), rural}
		first += stations[i].count
	}
	return stations
}

// some draws a number of a list's items, or all that there are.
func some[T any](random *rand.Rand, list []T, count float64) []T {
	list = slices.Clone(list)
	random.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list[:min(len(list), int(math.Round(count)))]
}

// choose draws a share of the utility's feeders: the one asked for, or else the usual one.
func (b *builder) choose(stream uint64, among []*feeder, asked *float64, usual float64) []*feeder {
	if asked != nil {
		usual = *asked
	}
	b.stream(stream)
	return some(b.random, among, usual*float64(b.shape.Feeders))
}

// chooseTies pairs feeders off, the one that keeps the tie's recloser first. A substation is tied
// to one other at most, so that the utility can still be solved piece by piece.
//
// 70% of feeders have a tie, with a recloser that counts among the relays. Either feeder may be restored whole from the other. A
// quarter of the ties lead to another substation, and no substation is tied to more than one other.
//
//reference:generated The mixed utility
func (b *builder) chooseTies(stations []station) [][2]int {
	if b.shape.NoTies {
		return nil
	}
	b.stream(tieStream)
	offer := func(list *[][2]int, keeper, other int) {
		if share(b.shape.Relays, b.shape.Feeders, keeper) > trunkRelays {
			*list = append(*list, [2]int{keeper, other})
		}
	}
	var outward, inward [][2]int
	for i := 0; i+1 < len(stations); i++ {
		if one, other := stations[i], stations[i+1]; one.rural == other.rural {
			offer(&outward, one.first+one.count-1, other.first+other.count-1)
			i++
		}
	}
	total := math.Round(tiedShare * float64(b.shape.Feeders) / 2)
	outward = some(b.random, outward, outwardShare*total)
	taken := make([]bool, b.shape.Feeders)
	for _, tie := range outward {
		taken[tie[0]], taken[tie[1]] = true, true
	}
	for _, s := range stations {
		for f := s.first; f+1 < s.first+s.count; f += 2 {
			if !taken[f+1] {
				offer(&inward, f, f+1)
			}
		}
	}
	ties := append(outward, some(b.random, inward, total-float64(len(outward)))...)
	slices.SortFunc(ties, func(x, y [2]int) int { return x[0] - y[0] })
	return ties
}

// Sites are on three-phase buses. On 10% of feeders, one is a machine or a type-3 wind farm on the trunk: 2 to 5 MVA, behind 0.2 pu.
// Half of those are grounded through 0.6 pu.
//
//reference:generated The mixed utility
func (b *builder) addMachines(feeders []*feeder) {
	withSites := slices.DeleteFunc(slices.Clone(feeders), func(f *feeder) bool { return share(b.shape.Sites, b.shape.Feeders, f.index) == 0 })
	for rank, f := range b.choose(machineStream, withSites, b.shape.Machines, machineShare) {
		kind := []grid.Kind{grid.Machine, grid.Wind}[b.random.IntN(2)]
		b.grid.Sites[b.shape.Sites*f.index/b.shape.Feeders] = grid.Site{
			Name: fmt.Sprintf("%s.%s1", f.name, kind), Kind: kind, Bus: f.buses[b.random.IntN(f.trunkBuses)],
			KVA: math.Round(b.between(2000, 5000)), KV: nominalKV, Control: b.shape.Control,
			RPU: 0.01, XPU: 0.2, X0PU: []float64{0.6, 0}[rank%2],
		}
	}
}
