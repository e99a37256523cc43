package grid

import (
	"fmt"
	"os"

	"github.com/pelletier/go-toml/v2"

	"github.com/epochrelay/epochrelay/internal/files"
)

// Version is the version of the grid file's format.
const Version = 1

// MaxBytes is the size of the largest grid file: room for the largest generated utility.
const MaxBytes = 256 << 20

// file is a grid as it is stored. Each entry adds names to the embedded struct, in place of its indexes.
type file struct {
	Version int    `toml:"version"`
	Name    string `toml:"name,omitempty"`
	Limits  Limits `toml:"limits"`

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
}

type sourceEntry struct {
	Source
	BusName string `toml:"bus"`
}

type transferEntry struct {
	Transfer
	FromName  string `toml:"from"`
	ToName    string `toml:"to"`
	OpenName  string `toml:"open"`
	CloseName string `toml:"close"`
}

type relayEntry struct {
	Relay
	FeederName     string `toml:"feeder"`
	LineName       string `toml:"line"`
	SwitchTimeText string `toml:"switch_time"`
	DwellText      string `toml:"dwell,omitempty"`
}

type siteEntry struct {
	Site
	BusName string `toml:"bus"`
}

type lineEntry struct {
	Line
	FromName      string `toml:"from"`
	ToName        string `toml:"to"`
	ConductorName string `toml:"conductor"`
}

type transformerEntry struct {
	Transformer
	Entries []windingEntry `toml:"winding"`
}

type windingEntry struct {
	Winding
	BusName string `toml:"bus"`
}

type loadEntry struct {
	Load
	BusName string `toml:"bus"`
}

type shuntEntry struct {
	Shunt
	BusName string `toml:"bus"`
}

// ReadFile reads and validates a grid file.
func ReadFile(path string) (*Grid, error) {
	text, err := files.ReadTextUpTo(path, MaxBytes)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

// Parse reads and validates a grid file's text. Path names it in errors.
func Parse(path, text string) (*Grid, error) {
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
	g, err := f.grid()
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

// WriteFile stores a valid grid.
func (g *Grid) WriteFile(path string) error {
	text, err := g.Text()
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return os.WriteFile(path, text, files.Public)
}
