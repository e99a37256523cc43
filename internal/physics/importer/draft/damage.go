package draft

// Covering is what limits how hot a wire may get in a fault.
//
// A bare wire is taken to stand 340 °C, a cable above 1 kV 250 °C, and a pandapower cable up to 1 kV 160 °C. The kA for one second,
// times the ohms per km, is then 3.5, 2.45 and 1.95.
//
//reference:import Fault resistance and damage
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
