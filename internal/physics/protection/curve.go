package protection

import (
	"math"
	"slices"
	"strings"
)

// Curve names a time-current characteristic: one of those below, or a Table.
type Curve string

// The built-in curves.
const (
	IECStandard  Curve = "iec-si"
	IECVery      Curve = "iec-vi"
	IECExtreme   Curve = "iec-ei"
	IECLong      Curve = "iec-lti"
	IEEEModerate Curve = "ieee-mi"
	IEEEVery     Curve = "ieee-vi"
	IEEEExtreme  Curve = "ieee-ei"
	U1           Curve = "u1"
	U2           Curve = "u2"
	U3           Curve = "u3"
	U4           Curve = "u4"
	U5           Curve = "u5"
	// Definite takes TMS seconds at any current above pickup.
	Definite Curve = "definite"
	// FuseK and FuseT approximate the minimum melt of fast and slow links, with the pickup at
	// about twice the link's rating: constant I²t, through 0.1 s at 7 and at 11.5 times pickup.
	FuseK Curve = "fuse-k"
	FuseT Curve = "fuse-t"
)

// A relay's curve goes flat at some multiple of pickup. A fuse's never does.
const (
	// MaxMultiple is that multiple for an element that states none.
	MaxMultiple = 30
	// LeastFlat and MostFlat bound it among the relays that are made.
	LeastFlat = 20
	MostFlat  = 50
)

// Curves lists the IEC and IEEE inverse curves.
func Curves() []Curve {
	return []Curve{IECStandard, IECVery, IECExtreme, IECLong, IEEEModerate, IEEEVery, IEEEExtreme}
}

// USCurves lists U1 to U5.
func USCurves() []Curve { return []Curve{U1, U2, U3, U4, U5} }

// BuiltIn lists every curve that needs no table.
func BuiltIn() []Curve { return slices.Concat(Curves(), USCurves(), []Curve{Definite, FuseK, FuseT}) }

// ParseCurve finds a built-in curve by its name, in any letter case.
func ParseCurve(name string) (Curve, bool) {
	c := Curve(strings.ToLower(name))
	return c, c.Known()
}

// Constants returns A, B and p of time = TMS * (A / (M^p - 1) + B), or zeros if it is not built in.
func (c Curve) Constants() (a, b, p float64) {
	switch c {
	case IECStandard:
		return 0.14, 0, 0.02
	case IECVery:
		return 13.5, 0, 1
	case IECExtreme:
		return 80, 0, 2
	case IECLong:
		return 120, 0, 1
	case IEEEModerate:
		return 0.0515, 0.114, 0.02
	case IEEEVery:
		return 19.61, 0.491, 2
	case IEEEExtreme:
		return 28.2, 0.1217, 2
	case U1:
		return 0.0104, 0.0226, 0.02
	case U2:
		return 5.95, 0.18, 2
	case U3:
		return 3.88, 0.0963, 2
	case U4:
		return 5.67, 0.0352, 2
	case U5:
		return 0.00342, 0.00262, 0.02
	case Definite:
		return 0, 1, 1
	case FuseK:
		return 4.8, 0, 2
	case FuseT:
		return 13.125, 0, 2
	}
	return 0, 0, 0
}

// diskS is how long a disk takes to run back from a trip with no current, at a TMS of 1.
func (c Curve) diskS() float64 {
	switch c {
	case IECStandard:
		return 13.5
	case IECVery:
		return 47.3
	case IECExtreme:
		return 80
	case IECLong:
		return 120
	case IEEEModerate:
		return 4.85
	case IEEEVery:
		return 21.6
	case IEEEExtreme:
		return 29.1
	case U1:
		return 1.08
	case U5:
		return 0.323
	case U2, U3, U4:
		a, _, _ := c.Constants()
		return a
	case Definite:
		return 0
	default: // no constant is published, so it is taken to be as slow as the slowest
		return 120
	}
}

// Known says whether the curve is built in.
func (c Curve) Known() bool {
	_, _, p := c.Constants()
	return p != 0
}

func (c Curve) melts() bool { return c == FuseK || c == FuseT }

// Time is Formula for a curve that goes flat at MaxMultiple.
func (c Curve) Time(multiple float64) float64 {
	if !c.melts() {
		multiple = min(multiple, MaxMultiple)
	}
	return c.Formula(multiple)
}

// Formula is the operate time in seconds with a TMS of 1, at a multiple of pickup, if the curve
// never went flat. It is +Inf up to pickup, and for a curve that is not built in.
func (c Curve) Formula(multiple float64) float64 {
	a, b, p := c.Constants()
	if multiple <= 1 || p == 0 {
		return math.Inf(1)
	}
	switch p {
	case 1:
		return a/(multiple-1) + b
	case 2:
		return a/(multiple*multiple-1) + b
	}
	return a/math.Expm1(p*math.Log(multiple)) + b
}

// multiple inverts Formula, for a time that it reaches.
func (c Curve) multiple(seconds float64) float64 {
	a, b, p := c.Constants()
	if a == 0 {
		return 1
	}
	x := a/max(seconds-b, 0) + 1
	switch p {
	case 1:
		return x
	case 2:
		return math.Sqrt(x)
	}
	return math.Exp(math.Log(x) / p)
}
