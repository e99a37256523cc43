package draft

// Flag is an option of the user's that acts only on some models.
type Flag string

// The flags, as the command line spells them.
const (
	SourceMVA        Flag = "--source-mva"
	SourceXR         Flag = "--source-xr"
	SourceZ0Z1       Flag = "--source-z0z1"
	LineZ0Z1         Flag = "--line-z0z1"
	VectorGroup      Flag = "--vector-group"
	InverterLimit    Flag = "--inverter-limit"
	MachineReactance Flag = "--machine-reactance"
	KeepSettings     Flag = "--keep-settings"
	Fuses            Flag = "--fuses"
	FixedTaps        Flag = "--fixed-taps"
	TypeFile         Flag = "--types"
	CurveList        Flag = "--curves"
	RelayType        Flag = "--relay-type"
	ProposeTransfers Flag = "--propose-transfers"
	MaxDepth         Flag = "--max-depth"
	MaxRelays        Flag = "--max-relays"
)

// Applies records that a flag acts on an item, or would if it were given.
func (d *Draft) Applies(flag Flag, item string) { d.applied[flag] = appendNew(d.applied[flag], item) }

// AppliedTo lists what a flag acts on.
func (d *Draft) AppliedTo(flag Flag) []string { return d.applied[flag] }

// appendNew adds an item, unless it is the last one again. An element is read once for each of a script's cases.
func appendNew(items []string, item string) []string {
	if len(items) > 0 && items[len(items)-1] == item {
		return items
	}
	return append(items, item)
}
