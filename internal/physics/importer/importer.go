// Package importer turns other tools' network models into grids, and equips them with relays and sites.
package importer

import (
	"fmt"
	"math"
	"path/filepath"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/opendss"
	"github.com/epochrelay/epochrelay/internal/physics/importer/pandapower"
)

// Options say what to add to a model. The zero value adds nothing but relays, where it has none.
type Options struct {
	draft.Supplied
	// The lists are paths of CSV files.
	RelayList, SiteList, TransferList string
	// MaxDepth and MaxRelays bound each feeder's proposed relays; 0 is the default.
	MaxDepth, MaxRelays int
	// PhaseFaultOhm and GroundFaultOhm set the grid's limits; nil chooses them from its load.
	PhaseFaultOhm, GroundFaultOhm *float64
	// ProposeTransfers allows a transfer each way over each tie between two feeders.
	ProposeTransfers bool
	// FixedTaps leaves regulators on the model's taps.
	FixedTaps bool
	// CurrentsOnly is for a study of currents: a device's curve need not be readable, and only feeders' heads get proposed relays.
	CurrentsOnly bool
}

// Handles reports whether a file's extension is that of a model that Read takes.
func Handles(path string) bool { return reader(path) != nil }

func reader(path string) func(string, draft.Supplied) (*draft.Draft, error) {
	switch strings.ToLower(filepath.Ext(path)) {
	case ".dss", ".txt":
		return opendss.Read
	case ".json":
		return pandapower.Read
	}
	return nil
}

// Read returns the valid grid for an OpenDSS master file or a pandapower JSON file,
// with notes on what was assumed or left out.
func Read(path string, options Options) (g *grid.Grid, notes []string, err error) {
	read := reader(path)
	if read == nil {
		return nil, nil, fmt.Errorf("%s: expected an OpenDSS master file (.dss) or a pandapower file (.json)", path)
	}
	if err := options.validate(); err != nil {
		return nil, nil, err
	}
	d, err := read(path, options.Supplied)
	if err != nil {
		return nil, nil, err
	}
	if len(d.Sources) == 0 {
		return nil, nil, fmt.Errorf("%s: no source or external grid is in service", path)
	}
	dropDead(d)
	devices := d.Relays
	d.Relays = nil // the network must be solved before they are complete
	if err := validate(path, d); err != nil {
		return nil, nil, err
	}
	if !options.FixedTaps {
		settleTaps(d)
	}
	d.Relays = devices
	if err := equip(d, options); err != nil {
		return nil, nil, err
	}
	if err := validate(path, d); err != nil {
		return nil, nil, err
	}
	noteIdealSources(d)
	return d.Grid, d.AllNotes(), nil
}

func validate(path string, d *draft.Draft) error {
	if err := d.Validate(); err != nil {
		return fmt.Errorf("%s does not make a valid grid: %w", path, err)
	}
	return nil
}

func (o Options) validate() error {
	for _, value := range []float64{o.SourceMVA, o.SourceXR, o.SourceZ0Z1, o.LineZ0Z1, o.InverterLimitPU, o.MachineXPU} {
		if !(value >= 0) || math.IsInf(value, 1) {
			return fmt.Errorf("supplied data must be above zero, not %g", value)
		}
	}
	for _, ohm := range []*float64{o.PhaseFaultOhm, o.GroundFaultOhm} {
		if ohm != nil && !(*ohm >= 0 && *ohm <= 1e6) {
			return fmt.Errorf("a fault resistance must be from 0 to a million ohms, not %g", *ohm)
		}
	}
	if o.MaxDepth < 0 || o.MaxDepth > deepest || o.MaxRelays < 0 || o.MaxRelays > zoneSize {
		return fmt.Errorf("--max-depth must be from 1 to %d, and --max-relays from 1 to %d", deepest, zoneSize)
	}
	return nil
}

// equip adds what the lists give, proposes what is still lacking, and forms the feeders.
func equip(d *draft.Draft, options Options) error {
	t := newTree(d.Grid)
	keepRadialDevices(d, t)
	if err := readSites(d, options); err != nil {
		return err
	}
	labels, err := readRelays(d, t, options.RelayList)
	if err != nil {
		return err
	}
	for _, relay := range d.Relays {
		if _, listed := labels[relay.Line]; d.Unset[relay.Name] != nil && !listed && !options.CurrentsOnly {
			return d.Unset[relay.Name]
		}
	}
	p := newProposal(d, t)
	if !options.CurrentsOnly {
		p.limitReach(options)
	}
	if options.RelayList == "" {
		p.placeRelays(options)
	}
	formFeeders(d, t, labels)
	if options.ProposeTransfers {
		proposeTransfers(d, t)
	}
	return readTransfers(d, t, options.TransferList)
}
