package grid

import (
	"fmt"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Version is the version of the grid file's format.
const Version = 1

// MaxBytes is the size of the largest grid file: room for the largest generated utility.
const MaxBytes = 256 << 20

// file is a grid as it is stored. Each entry adds names to the embedded struct, in place of its indexes.
// Pairs are read as lists, since the decoder would cut or pad them in silence.
type file struct {
	// Version must be 1.
	Version int `toml:"version"`
	// Name is a label.
	Name string `toml:"name,omitempty"`
	// LeftOut lists what the grid's origin held and the grid does not, and Assumed what an import had to assume. Neither changes the
	// plan, but each proof repeats both.
	LeftOut []string `toml:"left_out,omitempty,multiline"`
	Assumed []string `toml:"assumed,omitempty,multiline"`
	// DefaultType is the type of each relay that names none. A fixed device with no `ct_ratio` takes from it only where curves go flat,
	// and any lack of direction. A fuse takes nothing.
	DefaultType string `toml:"default_type,omitempty"`
	Limits      Limits `toml:"limits"`

	Curves       []curveEntry       `toml:"curve,omitempty"`
	RelayTypes   []typeEntry        `toml:"relay_type,omitempty"`
	Islands      []islandEntry      `toml:"island,omitempty"`
	Feeders      []Feeder           `toml:"feeder,omitempty"`
	Sources      []sourceEntry      `toml:"source,omitempty"`
	Conductors   []Conductor        `toml:"conductor,omitempty"`
	Transfers    []transferEntry    `toml:"transfer,omitempty"`
	Relays       []relayEntry       `toml:"relay,omitempty"`
	Sites        []siteEntry        `toml:"site,omitempty"`
	Buses        []Bus              `toml:"bus,omitempty"`
	Lines        []lineEntry        `toml:"line,omitempty"`
	Transformers []transformerEntry `toml:"transformer,omitempty"`
	Loads        []loadEntry        `toml:"load,omitempty"`
	Shunts       []shuntEntry       `toml:"shunt,omitempty"`
	Groundings   []groundingEntry   `toml:"grounding,omitempty"`
	// Imported lets the next import tell a user's edits from its own values. It changes no setting.
	Imported imported `toml:"imported,omitempty"`
}

// imported is a table so that it comes last, out of a reader's way.
type imported struct {
	Marks string `toml:"marks" comment:"By these, the next import tells your edits from its own values. Leave them as they are."`
	// Version is that of the import.
	Version int `toml:"version,omitempty"`
}

type islandEntry struct {
	Island
	// FeederName is the feeder that it is part of.
	FeederName string `toml:"feeder"`
	// BoundaryName is the line that is isolated while the island is formed.
	BoundaryName string `toml:"boundary"`
	// BusName is where the battery connects.
	BusName string `toml:"bus"`
}

type groundingEntry struct {
	Grounding
	// BusName is where it connects.
	BusName string `toml:"bus"`
}

type sourceEntry struct {
	Source
	// BusName is where it connects.
	BusName string `toml:"bus"`
}

type transferEntry struct {
	Transfer
	// FromName is the feeder that gives up the load, and ToName the one that takes it.
	FromName string `toml:"from"`
	ToName   string `toml:"to"`
	// OpenName is the line that is isolated first, and CloseName the tie that is then put in service.
	OpenName  string `toml:"open"`
	CloseName string `toml:"close"`
}

type relayEntry struct {
	Relay
	// FeederName and LineName say where it is. One on a tie counts in the transfers that close that tie.
	FeederName string `toml:"feeder"`
	LineName   string `toml:"line"`
	// TypeName is its relay type. Without one it has the file's `default_type`, or else `default`.
	TypeName string `toml:"type,omitempty"`
	// Directional is false if it cannot tell direction although its type could.
	Directional *bool `toml:"directional,omitempty"`
	// Link makes it a fuse, such as "65T".
	Link protection.Link `toml:"link,omitempty"`
	// SwitchTimeText is how long it is blind when it changes group, such as "4ms". It outranks its type's `blind`.
	// With a `type` or a `default_type`, or in an imported grid, it may be left out.
	SwitchTimeText string `toml:"switch_time,omitempty"`
	// DwellText is how long it must have been on its group, and its node have run, before it goes to a faster one. It then goes from one
	// leased group to another only while its lease is sure to outlast the write.
	DwellText string `toml:"dwell,omitempty"`
}

type siteEntry struct {
	Site
	// LegNodes makes it single-phase, between these two nodes.
	LegNodes []Node `toml:"leg,omitempty"`
	// BusName is where it connects.
	BusName string `toml:"bus"`
}

type lineEntry struct {
	Line
	// FromName and ToName are the buses at its ends.
	FromName string `toml:"from"`
	ToName   string `toml:"to"`
	// ConductorName is what it is made of.
	ConductorName string `toml:"conductor"`
}

type transformerEntry struct {
	Transformer
	// Entries are its two or three windings.
	Entries []windingEntry `toml:"winding"`
}

type windingEntry struct {
	Winding
	// LegNodes has one leg for each unit of the bank. Their order and sense set the vector group. A centre tap is two windings,
	// `[[1,0]]` and `[[0,2]]`.
	LegNodes [][]Node `toml:"legs"`
	// BusName is where it connects.
	BusName string `toml:"bus"`
}

type loadEntry struct {
	Load
	// LegNodes are the pairs of nodes that share it evenly.
	LegNodes [][]Node `toml:"legs"`
	// GivenKW is the active power that it draws in all, at peak.
	GivenKW *float64 `toml:"kw"`
	// BusName is where it connects.
	BusName string `toml:"bus"`
}

type shuntEntry struct {
	Shunt
	// LegNodes are the pairs of nodes that each have the impedance between them.
	LegNodes [][]Node `toml:"legs"`
	// BusName is where it connects.
	BusName string `toml:"bus"`
}

// ReadFile reads and validates a grid file.
func ReadFile(path string) (*Grid, error) { return readFile(path, false) }

// ReadAsWritten is ReadFile for a grid that is only to be written again. It keeps its DefaultType apart from its relays.
func ReadAsWritten(path string) (*Grid, error) { return readFile(path, true) }

func readFile(path string, asWritten bool) (*Grid, error) {
	text, err := files.ReadTextUpTo(path, MaxBytes)
	if err != nil {
		return nil, err
	}
	return parse(path, text, asWritten)
}

// Parse reads and validates a grid file's text. Path names it in errors.
func Parse(path, text string) (*Grid, error) { return parse(path, text, false) }

func parse(path, text string, asWritten bool) (*Grid, error) {
	f := file{Limits: DefaultLimits()}
	err := files.DecodeTOML(path, text, &f)
	// Another version's keys are not mistakes, so the version is named first.
	if f.Version == 0 && err == nil {
		return nil, fmt.Errorf("%s: version: missing; a grid file starts with version = %d, and a scenario has a [grid]", path, Version)
	}
	if f.Version != Version && f.Version != 0 {
		return nil, fmt.Errorf("%s: version: must be %d, not %d", path, Version, f.Version)
	}
	if err != nil {
		return nil, err
	}
	g, err := f.grid(filepath.Dir(path), asWritten)
	if err == nil {
		err = g.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return g, nil
}

// Text returns the file of a valid grid.
func (g *Grid) Text() ([]byte, error) { return toml.Marshal(g.file()) }

// Stored is the file of a valid grid. An imported one leaves out each blind time that is only its type's,
// which would otherwise outrank a type that is given or corrected later.
func (g *Grid) Stored() ([]byte, error) {
	f := g.file()
	for i, r := range g.Relays {
		if g.Marks != "" && r.SwitchTime == g.TypeOf(&r).Blind {
			f.Relays[i].SwitchTimeText = ""
		}
	}
	return toml.Marshal(f)
}

// WriteFile stores a valid grid.
func (g *Grid) WriteFile(path string) error {
	text, err := g.Stored()
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return files.Replace(path, text, files.Public)
}

// ReadTypes gives the grid the relay types and curves of a file that holds nothing else.
func (g *Grid) ReadTypes(path string) error {
	text, err := files.ReadText(path)
	if err != nil {
		return err
	}
	var f struct {
		Version    int          `toml:"version"`
		Curves     []curveEntry `toml:"curve"`
		RelayTypes []typeEntry  `toml:"relay_type"`
	}
	if err := files.DecodeTOML(path, text, &f); err != nil {
		return err
	}
	r := &resolver{}
	r.needf(f.Version == Version, "version", "must be %d", Version)
	r.declare(&file{Curves: f.Curves, RelayTypes: f.RelayTypes}, filepath.Dir(path))
	checkEach(&r.checker, g, r.declared.Curves, (*checker).curve)
	checkEach(&r.checker, g, r.declared.RelayTypes, (*checker).relayType)
	if r.err != nil {
		return fmt.Errorf("%s: %w", path, r.err)
	}
	g.Curves, g.RelayTypes = append(g.Curves, r.declared.Curves...), append(g.RelayTypes, r.declared.RelayTypes...)
	return nil
}
