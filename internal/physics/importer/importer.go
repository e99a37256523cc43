// Package importer turns other tools' network models into grids, and equips them with relays and sites.
package importer

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/cim"
	"github.com/epochrelay/epochrelay/internal/physics/importer/cyme"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/opendss"
	"github.com/epochrelay/epochrelay/internal/physics/importer/pandapower"
)

// Options say what to add to a model. The zero value adds nothing but relays, where it has none.
type Options struct {
	draft.Supplied
	// The lists are paths of CSV files.
	RelayList, SiteList, TransferList, ServiceList, CurveList string
	// TypeFile is a TOML file of relay types and curves, for the relay list to name.
	TypeFile string
	// RelayType names the type of each relay that names none.
	RelayType string
	// FireRisk gives every feeder a fast trip, to which the Planner fits what is proposed.
	FireRisk bool
	// MaxDepth and MaxRelays bound each feeder's proposed relays; 0 is the default.
	MaxDepth, MaxRelays int
	// PhaseFaultOhm and GroundFaultOhm set the grid's limits; nil chooses them from its load.
	PhaseFaultOhm, GroundFaultOhm *float64
	// ProposeTransfers allows a transfer each way over each tie between two feeders.
	ProposeTransfers bool
	// FixedTaps leaves regulators on the model's taps.
	FixedTaps bool
	// CurrentsOnly is for a study of currents: loads are a snapshot, a device's curve need not be readable,
	// and only feeders' heads get proposed relays.
	CurrentsOnly bool
	// Planner, if set, has what is proposed altered until there is a plan.
	Planner Planner
	// Earlier, if set, is a grid whose user's own keys are kept. It comes from grid.ReadAsWritten.
	Earlier *grid.Grid
	// Progress, if set, is told of each stage, from any goroutine.
	Progress func(stage string)

	edits     *edits
	restraint restraint
}

// Handles reports whether a file's extension is that of a model that Read takes.
func Handles(path string) bool { return reader(path, Options{}) != nil }

func reader(path string, options Options) func(string, draft.Supplied) (*draft.Draft, error) {
	switch strings.ToLower(filepath.Ext(path)) {
	case ".dss", ".txt":
		return func(path string, supplied draft.Supplied) (*draft.Draft, error) {
			if cyme.Is(path) {
				return cyme.Read(path, supplied)
			}
			return opendss.Read(path, supplied, func(d *draft.Draft) error { return settle(path, d, options) })
		}
	case ".json":
		return pandapower.Read
	case ".xml", ".rdf":
		return cim.Read
	}
	return nil
}

// Read returns the valid grid for an OpenDSS master file, a CYME network file, a CIM file or a pandapower JSON file,
// with notes on what was assumed or left out. The grid keeps them too.
func Read(path string, options Options) (g *grid.Grid, notes []string, err error) {
	return ReadAll([]string{path}, options)
}

// ReadAll is Read for any number of models. If there are several, each may be given as NAME=PATH.
func ReadAll(paths []string, options Options) (g *grid.Grid, notes []string, err error) {
	if err := options.validate(); err != nil {
		return nil, nil, err
	}
	if options.Curves, err = readCurves(options.CurveList); err != nil {
		return nil, nil, err
	}
	isKeptForFire := !options.FireRisk && newEdits(options.Earlier).old[mark(markFireRisk)]
	options.FireRisk = options.FireRisk || isKeptForFire
	d, err := equipped(paths, options)
	if err != nil {
		return nil, nil, withFurtherObstacles(err, paths, options)
	}
	if options.FireRisk && options.Planner != nil {
		d = fitForFire(d, paths, options)
	}
	if options.FireRisk {
		d.edits.next[mark(markFireRisk)] = true
	}
	if isKeptForFire {
		d.Notes = append(d.Notes, "--fire-risk"+keptNote)
	}
	for _, note := range d.AllNotes() {
		d.Assumed = append(d.Assumed, strings.ToValidUTF8(note, "?")) // a path need not be
	}
	d.edits.keepRemarks(d.Draft)
	d.edits.restoreNames(d.Draft)
	d.Marks, d.ImportVersion = d.edits.marks(), grid.ImportVersion
	return d.Grid, d.Assumed, nil
}

// imported is a complete and checked grid, which may yet get more notes.
type imported struct {
	*draft.Draft
	edits *edits
}

func equipped(paths []string, options Options) (*imported, error) {
	options.Snapshot, options.edits = options.CurrentsOnly, newEdits(options.Earlier)
	d, err := readModels(paths, options)
	if err != nil {
		return nil, err
	}
	path := draft.Some(paths)
	options.edits.keepTypes(d, d.NameCurves(options.Curves))
	if err := takeRelayType(d, options.RelayType); err != nil {
		return nil, err
	}
	if err := equip(path, d, options); err != nil {
		return nil, err
	}
	options.edits.keepEquipment(d, options)
	if err := options.edits.refusal(); err != nil {
		return nil, err
	}
	options.edits.finish(d)
	if err := validate(path, d); err != nil {
		return nil, err
	}
	if err := fault.Check(d.Grid); err != nil {
		return nil, d.Located(path, err)
	}
	noteIdealSources(d)
	noteFlags(d, options)
	if !options.CurrentsOnly {
		options.edits.nameTheRest(d)
	}
	return &imported{d, options.edits}, nil
}

// readModel returns a model's live network, solved and checked, with its devices as it gives them.
func readModel(path string, options Options) (*draft.Draft, error) {
	read := reader(path, options)
	if read == nil {
		return nil, fmt.Errorf("%s: expected an OpenDSS master file (.dss), a CYME network file (.txt), a CIM file (.xml) or a pandapower file (.json)", path)
	}
	options.tell("reading %s", path)
	d, err := read(path, options.Supplied)
	if err != nil {
		return nil, err
	}
	if err := readTypes(d, options.TypeFile); err != nil {
		return nil, err
	}
	d.SetCurvesApart()
	if err := settle(path, d, options); err != nil {
		return nil, err
	}
	if d.HasStatedLoad && errors.Is(checkNetwork(d), grid.ErrCollapsed) {
		options.Overloaded = true
		return readModel(path, options)
	}
	return d, nil
}

// checkNetwork is fault.Check for a draft whose devices are not complete.
func checkNetwork(d *draft.Draft) error {
	network := *d.Grid
	network.Relays = nil
	return fault.Check(&network)
}

// settle leaves a draft with only its live network, valid, and with its regulators on their taps.
func settle(path string, d *draft.Draft, options Options) error {
	if len(d.Sources) == 0 {
		return fmt.Errorf("%s: no source or external grid is in service", path)
	}
	dropDead(d)
	devices := d.Relays
	d.Relays = nil // the network must be solved before they are complete
	if err := validate(path, d); err != nil {
		return err
	}
	for _, wire := range d.DropDeadWires() {
		d.Note("wires that nothing feeds are left out", wire)
		d.LeftOut = append(d.LeftOut, "some wires of "+wire+": "+unreached)
	}
	if err := d.Consistent(); err != nil {
		return d.Located(path, err)
	}
	if err := refuseBypasses(d, options.FixedTaps); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if err := refuseStrayPhases(d); err != nil {
		return d.Located(path, err)
	}
	if d.FreeAngles {
		alignSources(d)
	}
	if len(d.Regulators) > 0 {
		d.Applies(draft.FixedTaps, d.Name)
	}
	if !options.FixedTaps {
		settleTaps(d)
	}
	for _, name := range fault.Rerate(d.Grid) {
		d.Note("these are rated for another voltage than they get, and keep the impedance that the rating gives", name)
	}
	d.Relays = devices
	return nil
}

func (o Options) tell(format string, args ...any) {
	if o.Progress != nil {
		o.Progress(fmt.Sprintf(format, args...))
	}
}

func validate(path string, d *draft.Draft) error {
	return d.Located(path+" does not make a valid grid", d.Validate())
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
	if o.RelayList != "" && o.MaxDepth+o.MaxRelays > 0 {
		return errors.New("--max-depth and --max-relays bound proposed relays, and with --relays none is proposed")
	}
	if !slices.Contains([]string{"", grid.SaveFuses, grid.BlowFuses}, o.Fuses) {
		return fmt.Errorf("--fuses must be %s or %s, not %q", grid.SaveFuses, grid.BlowFuses, o.Fuses)
	}
	return nil
}

// equip adds what the lists give, proposes what is still lacking, and forms the feeders.
func equip(path string, d *draft.Draft, options Options) error {
	t := newTree(d.Grid)
	if seatDevices(d, t) {
		t = newTree(d.Grid)
	}
	takeServiceLinks(d, t)
	keepGradable(d, t)
	leaveSupplyLoops(d, t)
	modelled := d.Relays
	d.Relays = nil
	sitesErr := readSites(d, options)
	d.Relays = modelled
	rows, err := readRelays(d, t, options)
	if err := errors.Join(sitesErr, err, readServices(d, t, options.ServiceList)); err != nil {
		return err
	}
	options = options.edits.keepNetwork(d, options)
	var onTies []grid.Relay
	keep(&d.Relays, func(_ int, r *grid.Relay) bool {
		if d.Lines[r.Line].Open {
			onTies = append(onTies, *r)
		}
		return !d.Lines[r.Line].Open
	})
	p := newProposal(d, t)
	if !options.CurrentsOnly {
		// Fitting relays can take minutes, so whatever would refuse the grid comes first.
		if err := errors.Join(requireSettings(d, d.Relays), d.Located(path, checkNetwork(d))); err != nil {
			return err
		}
		p.limitReach(options)
	}
	t = p.propose(options)
	options.edits.keepPlaces(d, t, false)
	if err := formFeeders(d, t, rows); err != nil {
		return fmt.Errorf("%s: %w", options.RelayList, err)
	}
	for i := range d.Feeders {
		d.Feeders[i].FireRisk = options.FireRisk
	}
	options.edits.keepFeeders(d)
	proposeTransfers(d, t, func(int) bool { return options.ProposeTransfers })
	for _, transfer := range d.Transfers {
		d.Applies(draft.ProposeTransfers, transfer.Name)
	}
	if err := readTransfers(d, t, options.TransferList); err != nil {
		return err
	}
	proposeOverListedTies(d, t, onTies, rows)
	addIslands(d, t)
	options.edits.keepSwitching(d)
	given := len(d.Relays)
	addTieRelays(d, t, onTies)
	if !options.CurrentsOnly {
		err = requireSettings(d, d.Relays[given:])
	}
	options.edits.keepPlaces(d, t, true)
	return err
}

func requireSettings(d *draft.Draft, relays []grid.Relay) error {
	var problems files.Problems
	for _, relay := range relays {
		problems.Add(d.Unset[relay.Name])
	}
	return problems.Err()
}
