package wires

import (
	"cmp"
	"errors"
	"math"
	"math/cmplx"
	"slices"
)

const (
	mu0      = 4e-7 * math.Pi
	epsilon0 = 8.854e-12
)

// Wire is a conductor in its place. Height is negative underground.
type Wire struct {
	X, Height   float64
	Radius, GMR float64
	// CapacitiveRadius is that of a bundle, if it differs from Radius.
	CapacitiveRadius     float64
	DCOhmPerM, ACOhmPerM float64
	// Screen is set for a cable.
	Screen *Screen
}

// Screen is a cable's concentric neutral or tape shield, grounded at both ends, with the insulation inside it.
type Screen struct {
	// Strands is 0 for a tape.
	Strands              int
	Radius, GMR, OhmPerM float64
	FaradsPerM           float64
}

// Tape is a shield of copper tape, by its outer diameter.
func Tape(diameter, thickness, lapPercent, faradsPerM float64) *Screen {
	const copperOhmM = 2.3718e-8
	radius := (diameter - thickness) / 2
	return &Screen{Radius: radius, GMR: radius, OhmPerM: copperOhmM / (math.Pi * diameter * thickness * math.Sqrt(50/(100-lapPercent))), FaradsPerM: faradsPerM}
}

// Concentric is a neutral whose strands have their centres on a circle of some radius.
func Concentric(strands int, radius, strandGMR, strandOhmPerM, faradsPerM float64) *Screen {
	count := float64(strands)
	return &Screen{Strands: strands, Radius: radius, GMR: radius * math.Pow(strandGMR*count/radius, 1/count), OhmPerM: strandOhmPerM / count, FaradsPerM: faradsPerM}
}

// InsulationFaradsPerM is the capacitance of a tube of insulation.
func InsulationFaradsPerM(permittivity, outerRadius, thickness float64) float64 {
	return 2 * math.Pi * epsilon0 * permittivity / math.Log(outerRadius/(outerRadius-thickness))
}

// Earth is the return path.
type Earth struct {
	Model                        Model
	ResistivityOhmM, FrequencyHz float64
}

// Model is a way to account for the earth.
type Model int

// The earth models.
const (
	Carson     Model = iota // the first terms of Carson's series
	FullCarson              // the series to the fourth power
	Deri                    // a return plane at a complex depth, and skin effect from the DC resistance
)

// Constants returns the series impedance in ohms and the capacitance in farads, for one metre.
func (e Earth) Constants(wires []Wire) (z, c Matrix, err error) {
	var screened []int
	for i, w := range wires {
		if w.Screen != nil {
			screened = append(screened, i)
		}
		if slices.ContainsFunc(wires[:i], func(o Wire) bool { return distance(o, w) < o.Radius+w.Radius }) {
			return nil, nil, errors.New("two conductors are in the same place")
		}
	}
	if len(screened) == 0 && slices.ContainsFunc(wires, func(w Wire) bool { return w.Height <= 0 }) {
		return nil, nil, errors.New("an overhead conductor's height must be above zero")
	}
	// Each screen is one more conductor, after the wires.
	row := func(i int) (Wire, *Screen) {
		if i < len(wires) {
			return wires[i], nil
		}
		core := wires[screened[i-len(wires)]]
		return core, core.Screen
	}
	z = Fill(len(wires)+len(screened), func(i, j int) complex128 {
		a, screenA := row(max(i, j))
		b, screenB := row(min(i, j))
		ohm, spacing := 0.0, distance(a, b)
		switch {
		case i == j && screenA == nil:
			ohm, spacing = e.resistance(a), a.GMR
		case i == j:
			ohm, spacing = screenA.OhmPerM, screenA.GMR
		case screenA != nil && screenB == nil:
			spacing = screenA.distanceTo(spacing)
		}
		return complex(ohm, -e.FrequencyHz*mu0*math.Log(spacing)) + e.returnPath(a, b)
	})
	for len(z) > len(wires) {
		z = z.Kron(len(z) - 1)
	}
	return z, capacitance(wires, len(screened) > 0), nil
}

func distance(a, b Wire) float64 { return math.Hypot(a.X-b.X, a.Height-b.Height) }

// distanceTo is the geometric mean distance to a conductor that lies centres away from the screen's axis.
func (s *Screen) distanceTo(centres float64) float64 {
	if centres <= s.Radius {
		return s.Radius
	}
	if s.Strands == 0 {
		return centres
	}
	strands := float64(s.Strands)
	return centres * math.Pow(1-math.Pow(s.Radius/centres, strands), 1/strands)
}

func capacitance(wires []Wire, underground bool) Matrix {
	if underground {
		return Fill(len(wires), func(i, j int) complex128 {
			if i != j || wires[i].Screen == nil {
				return 0
			}
			return complex(wires[i].Screen.FaradsPerM, 0)
		})
	}
	return Fill(len(wires), func(i, j int) complex128 {
		a, b := wires[i], wires[j]
		direct := distance(a, b)
		if i == j {
			direct = cmp.Or(a.CapacitiveRadius, a.Radius)
		}
		return complex(math.Log(math.Hypot(a.X-b.X, a.Height+b.Height)/direct)/(2*math.Pi*epsilon0), 0)
	}).Inverse()
}

func (e Earth) resistance(w Wire) float64 {
	if e.Model != Deri {
		return w.ACOhmPerM
	}
	// A solid round conductor: the ratio of the Bessel functions I0 and I1, by its continued fraction.
	x := complex(1, 1) * complex(math.Sqrt(e.FrequencyHz*mu0/w.DCOhmPerM), 0)
	var i1OverI0 complex128
	for n := 60.0; n >= 1; n-- {
		i1OverI0 = 1 / (complex(2*n, 0)/x + i1OverI0)
	}
	return w.DCOhmPerM * real(x/2/i1OverI0)
}

// returnPath is the part of two conductors' mutual impedance that depends on the earth.
func (e Earth) returnPath(a, b Wire) complex128 {
	omegaMu := 2 * math.Pi * e.FrequencyHz * mu0
	across, down := math.Abs(a.X-b.X), math.Abs(a.Height)+math.Abs(b.Height)
	switch e.Model {
	case Deri:
		toImage := complex(down, 0) + 2/cmplx.Sqrt(complex(0, omegaMu/e.ResistivityOhmM))
		return complex(0, omegaMu/(4*math.Pi)) * cmplx.Log(toImage*toImage+complex(across*across, 0))
	case FullCarson:
		toImage := math.Hypot(across, down)
		k := toImage * math.Sqrt(omegaMu/e.ResistivityOhmM)
		return complex(omegaMu/math.Pi, 0) * (carsonSeries(k, math.Atan2(across, down)) + complex(0, math.Log(toImage)/2))
	default:
		return complex(omegaMu/8, omegaMu/(2*math.Pi)*math.Log(658.5*math.Sqrt(e.ResistivityOhmM/e.FrequencyHz)))
	}
}

// carsonSeries returns Carson's P + jQ.
func carsonSeries(k, theta float64) complex128 {
	plain := func(n float64) float64 { return math.Pow(k, n) * math.Cos(n*theta) }
	logarithmic := func(n, c float64) float64 {
		return (c-math.Log(k))*plain(n) + math.Pow(k, n)*theta*math.Sin(n*theta)
	}
	first, third := plain(1)/(3*math.Sqrt2), plain(3)/(45*math.Sqrt2)
	return complex(
		math.Pi/8-first+logarithmic(2, 1.3659315)/16+third-math.Pi/1536*plain(4),
		math.Log(1.85138/k)/2+first-math.Pi/64*plain(2)+third-logarithmic(4, 1.7825982)/384,
	)
}
