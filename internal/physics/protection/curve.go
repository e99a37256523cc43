package protection

import "math"

// Curve names a time-current characteristic.
type Curve string

// The curves.
const (
	IECStandard  Curve = "iec-si"
	IECVery      Curve = "iec-vi"
	IECExtreme   Curve = "iec-ei"
	IECLong      Curve = "iec-lti"
	IEEEModerate Curve = "ieee-mi"
	IEEEVery     Curve = "ieee-vi"
	IEEEExtreme  Curve = "ieee-ei"
	// Definite takes TMS seconds at any current above pickup.
	Definite Curve = "definite"
	// FuseK and FuseT approximate the melting of fast and slow links, with the pickup at twice
	// the link's rating: constant I²t, through 0.1 s at 7 and at 11.5 times pickup.
	FuseK Curve = "fuse-k"
	FuseT Curve = "fuse-t"
)

// MaxMultiple is the multiple of pickup above which a relay's curve is flat. A fuse's never is.
const MaxMultiple = 30

// Curves lists the inverse curves that a relay can be set to.
func Curves() []Curve {
	return []Curve{IECStandard, IECVery, IECExtreme, IECLong, IEEEModerate, IEEEVery, IEEEExtreme}
}

// Constants returns A, B and p of time = TMS * (A / (M^p - 1) + B), or zeros for an unknown curve.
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
	case Definite:
		return 0, 1, 1
	case FuseK:
		return 4.8, 0, 2
	case FuseT:
		return 13.125, 0, 2
	}
	return 0, 0, 0
}

// Known says whether the name is that of a curve.
func (c Curve) Known() bool {
	_, _, p := c.Constants()
	return p != 0
}

// Time is the operate time in seconds with a TMS of 1, at a multiple of pickup.
// It is +Inf up to pickup, and for an unknown curve.
func (c Curve) Time(multiple float64) float64 {
	a, b, p := c.Constants()
	if multiple <= 1 || p == 0 {
		return math.Inf(1)
	}
	if c != FuseK && c != FuseT {
		multiple = min(multiple, MaxMultiple)
	}
	switch p {
	case 1:
		return a/(multiple-1) + b
	case 2:
		return a/(multiple*multiple-1) + b
	}
	return a/math.Expm1(p*math.Log(multiple)) + b
}
