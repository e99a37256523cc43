// Package generate draws believable overhead distribution utilities from a seed.
package generate

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// Shape says what to generate. Zero values from Groups on stand for the defaults.
type Shape struct {
	// Feeders, Relays and Sites are totals, spread evenly.
	Feeders, Relays, Sites int
	Seed                   uint64

	Groups     int
	Agents     int
	SwitchTime time.Duration
	Control    string
	// NoTies leaves out ties and transfers, and changes nothing else.
	NoTies bool

	// Mixed chooses the mixed utility. FireRisk, Islands and Machines then replace its shares of feeders.
	Mixed                       bool
	FireRisk, Islands, Machines *float64
	// Fused chooses the fused utility, which is the mixed one with fuses on its laterals. It implies Mixed.
	Fused bool
}

const (
	nominalKV            = 12.47
	feedersPerSubstation = 4
	substationSpacingKm  = 18
)

// Conductors, in the order in which Utility lists them.
const (
	trunkWire = iota
	lateralWire
	spurWire
)

// Utility returns the same grid for the same shape. Its errors start with the key at fault.
func Utility(shape Shape) (*grid.Grid, error) {
	shape.Mixed = shape.Mixed || shape.Fused
	shape.Groups = cmp.Or(shape.Groups, 6)
	shape.Agents = cmp.Or(shape.Agents, 3)
	shape.SwitchTime = cmp.Or(shape.SwitchTime, 4*time.Millisecond)
	shape.Control = cmp.Or(shape.Control, grid.Permit)
	if err := shape.validate(); err != nil {
		return nil, err
	}
	b := &builder{shape: shape, grid: &grid.Grid{
		Name:   fmt.Sprintf("generated from seed %d", shape.Seed),
		Limits: grid.DefaultLimits(),
		Conductors: []grid.Conductor{
			trunkWire:   grid.Transposed("336 ACSR", 0.190+0.390i, 0.481+1.204i),
			lateralWire: grid.Transposed("4/0 ACSR", 0.369+0.460i, 0.660+1.270i),
			spurWire:    grid.Transposed("1/0 ACSR", 0.696+0.553i, 1.080+1.410i),
		},
	}}
	if shape.Mixed {
		b.mixed()
		return b.grid, nil
	}
	b.grid.Limits.ColdLoad, b.grid.Limits.Inrush = 1, 0
	substations := (shape.Feeders + feedersPerSubstation - 1) / feedersPerSubstation
	columns := int(math.Ceil(math.Sqrt(float64(substations))))
	for i := range substations {
		b.stream(uint64(i))
		place := complex(float64(i%columns), float64(i/columns)) * substationSpacingKm
		b.substation(fmt.Sprintf("S%d", i+1), place, share(shape.Feeders, substations, i))
	}
	return b.grid, nil
}

func (s *Shape) validate() error {
	switch {
	case s.Feeders < 1 || s.Feeders > 5000:
		return fmt.Errorf("feeders: %d is outside 1 to 5000", s.Feeders)
	case s.Relays < 3*s.Feeders || s.Relays > 60*s.Feeders:
		return fmt.Errorf("relays: %d is outside 3 to 60 a feeder, for %s", s.Relays, words.Count(s.Feeders, "feeder"))
	case s.Sites < 0 || s.Sites > 100*s.Feeders:
		return fmt.Errorf("sites: %d is outside 0 to 100 a feeder, for %s", s.Sites, words.Count(s.Feeders, "feeder"))
	case s.Groups < 1 || s.Groups > grid.MaxGroups:
		return fmt.Errorf("groups: %d is outside 1 to %d", s.Groups, grid.MaxGroups)
	case s.Agents != 3 && s.Agents != 5:
		return fmt.Errorf("agents: %d is neither 3 nor 5", s.Agents)
	case s.SwitchTime < 0:
		return fmt.Errorf("switch_time: %v is negative", s.SwitchTime)
	case !slices.Contains(grid.Controls(), s.Control):
		return fmt.Errorf("control: %q is none of %v", s.Control, grid.Controls())
	case s.Mixed && s.Groups > grid.DefaultType().Groups:
		return fmt.Errorf("groups: the mixed utility's relays have %d, not %d", grid.DefaultType().Groups, s.Groups)
	}
	for i, share := range []*float64{s.FireRisk, s.Islands, s.Machines} {
		switch key := []string{"fire_risk", "islands", "machines"}[i]; {
		case share == nil:
		case !s.Mixed:
			return fmt.Errorf(`%s: applies only with profile = "mixed" or "fused"`, key)
		case !(*share >= 0 && *share <= 1):
			return fmt.Errorf("%s: %g is outside 0 to 1", key, *share)
		}
	}
	return nil
}

// share is the i-th of n nearly equal shares of a total.
func share(total, n, i int) int { return total*(i+1)/n - total*i/n }

// builder appends to a grid. Places on the map are complex numbers, in km.
type builder struct {
	shape  Shape
	grid   *grid.Grid
	random *rand.Rand
}

func (b *builder) between(least, most float64) float64 {
	return least + (most-least)*b.random.Float64()
}

// round keeps files readable, and the grid the same on machines that fuse multiplications.
func round(value, perUnit float64) float64 { return math.Round(value*perUnit) / perUnit }

func (b *builder) bus(name string, place complex128) int {
	b.grid.Buses = append(b.grid.Buses, grid.Bus{
		Name: name, KV: nominalKV, X: round(real(place), 1000), Y: round(imag(place), 1000),
	})
	return len(b.grid.Buses) - 1
}

func (b *builder) place(bus int) complex128 {
	return complex(b.grid.Buses[bus].X, b.grid.Buses[bus].Y)
}

func (b *builder) line(line grid.Line) int {
	if line.LengthKm = round(line.LengthKm, 1000); line.Nodes == nil {
		line.Nodes = grid.ThreePhase()
	}
	b.grid.Lines = append(b.grid.Lines, line)
	return len(b.grid.Lines) - 1
}
