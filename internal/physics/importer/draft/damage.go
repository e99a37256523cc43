package draft

// Covering is what limits how hot a wire may get in a fault.
type Covering int

// Bare wire anneals from about 340 degrees. XLPE and EPR stand 250, and PVC 160.
const (
	Bare Covering = iota
	Polymer
	PVC
)

// WithstandKA is the current that damages a wire in one second, if no heat leaves it. That is the factor k of
// IEC 60949 times its area, and so k times its resistivity over its resistance. Copper and aluminium
// come within a tenth of each other in that product, so the lower serves for both.
func WithstandKA(ohmPerKm float64, covering Covering) float64 {
	const most = 1000
	if !(ohmPerKm > 0) {
		return 0
	}
	return Round(min(most, [...]float64{Bare: 3.5, Polymer: 2.45, PVC: 1.95}[covering]/ohmPerKm))
}
