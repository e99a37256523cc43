// Package grid is the model of a utility: its network, and the relays, sites and transfers
// on it. It is plain data. Things refer to each other by index, and by name in the file.
package grid

// ImportVersion counts the releases that have mended an import which could misread a model unseen.
const ImportVersion = 1

// HasOutdatedImport says whether the grid was imported before the last of those.
func (g *Grid) HasOutdatedImport() bool { return g.Marks != "" && g.ImportVersion < ImportVersion }

// Grid is a whole utility.
type Grid struct {
	Name   string
	Limits Limits
	// LeftOut names what the grid's origin held and the grid does not, so that a proof can say so.
	LeftOut []string
	// Assumed says what the grid has that its origin did not state, or stated in a way that cannot be trusted. A proof repeats it.
	Assumed []string
	// Marks are digests of what an import wrote, by which the next one tells a user's edits. Nothing else reads them.
	Marks string
	// ImportVersion is that of the import which left the marks.
	ImportVersion int
	// DefaultType is set only in an import, whose relays are yet to take it. Parse gives it to them, and leaves this empty.
	DefaultType string

	Buses        []Bus
	Conductors   []Conductor
	Lines        []Line
	Transformers []Transformer
	Sources      []Source
	Loads        []Load
	Shunts       []Shunt
	Groundings   []Grounding

	Feeders   []Feeder
	Relays    []Relay
	Sites     []Site
	Transfers []Transfer
	Islands   []Island

	// RelayTypes and Curves are those that the file declares. Writing it adds any others that relays use.
	RelayTypes []*RelayType
	Curves     []NamedCurve
}

// Limits are the conditions under which a plan must hold.
type Limits struct {
	// PhaseFaultOhm and GroundFaultOhm are the highest fault resistances to be cleared in time.
	PhaseFaultOhm  float64 `toml:"phase_fault_ohm"`
	GroundFaultOhm float64 `toml:"ground_fault_ohm"`
	// PrimaryS and BackupS are the longest operate times allowed, for the nearest device and for its backup.
	PrimaryS float64 `toml:"primary_s"`
	BackupS  float64 `toml:"backup_s"`
	// MinLoad and MaxLoad bound the load, as a share of peak.
	MinLoad float64 `toml:"min_load"`
	MaxLoad float64 `toml:"max_load"`
	// ProfileSpread is the most by which the loads of two profiles differ at one time, as shares of their peaks. If it is 0 or left out,
	// it is 1.
	ProfileSpread float64 `toml:"profile_spread,omitempty"`
	// MinSourcePU and MaxSourcePU bound the factor on the sources' voltages.
	MinSourcePU float64 `toml:"min_source_pu"`
	MaxSourcePU float64 `toml:"max_source_pu"`
	// ColdLoad is the multiple of MaxLoad that is drawn after an outage. No pickup may see it.
	ColdLoad float64 `toml:"cold_load"`
	// Inrush is the multiple of their rated current that transformers draw for InrushS when energised.
	Inrush  float64 `toml:"inrush"`
	InrushS float64 `toml:"inrush_s"`
}

// No limits reach beyond these.
const (
	MostLoad      = 10
	LeastSourcePU = 0.5
	MostSourcePU  = 1.5
)

// DefaultLimits are usual for overhead distribution.
func DefaultLimits() Limits {
	return Limits{
		PhaseFaultOhm: 2, GroundFaultOhm: 20,
		PrimaryS: 2, BackupS: 3,
		MinLoad: 0.3, MaxLoad: 1,
		MinSourcePU: 0.95, MaxSourcePU: 1.05,
		ColdLoad: 2, Inrush: 12, InrushS: 0.1,
	}
}
