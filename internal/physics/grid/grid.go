// Package grid is the model of a utility: its network, and the relays, sites and transfers
// on it. It is plain data. Things refer to each other by index, and by name in the file.
package grid

// Grid is a whole utility.
type Grid struct {
	Name   string
	Limits Limits

	Buses        []Bus
	Conductors   []Conductor
	Lines        []Line
	Transformers []Transformer
	Sources      []Source
	Loads        []Load
	Shunts       []Shunt

	Feeders   []Feeder
	Relays    []Relay
	Sites     []Site
	Transfers []Transfer
}

// Limits are the conditions under which a plan must hold.
type Limits struct {
	// PhaseFaultOhm and GroundFaultOhm are the highest fault resistances to be cleared in time.
	PhaseFaultOhm  float64 `toml:"phase_fault_ohm"`
	GroundFaultOhm float64 `toml:"ground_fault_ohm"`
	// PrimaryS and BackupS are the longest operate times allowed.
	PrimaryS float64 `toml:"primary_s"`
	BackupS  float64 `toml:"backup_s"`
	// MinLoad and MaxLoad bound the load, as a share of peak.
	MinLoad float64 `toml:"min_load"`
	MaxLoad float64 `toml:"max_load"`
	// MinSourcePU and MaxSourcePU bound the factor on the sources' voltages.
	MinSourcePU float64 `toml:"min_source_pu"`
	MaxSourcePU float64 `toml:"max_source_pu"`
}

// DefaultLimits are usual for overhead distribution.
func DefaultLimits() Limits {
	return Limits{
		PhaseFaultOhm: 2, GroundFaultOhm: 20,
		PrimaryS: 2, BackupS: 3,
		MinLoad: 0.3, MaxLoad: 1,
		MinSourcePU: 0.95, MaxSourcePU: 1.05,
	}
}
