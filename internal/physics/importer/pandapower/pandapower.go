// Package pandapower turns a network saved by pandapower.to_json into a draft grid.
package pandapower

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
)

type builder struct {
	*draft.Draft
	path     string
	supplied draft.Supplied
	// net holds the entries that have yet to be read.
	net    map[string]json.RawMessage
	values int

	frequencyHz, switchRX float64
	// coreUnit turns mag0_percent into a ratio. It is 0 if the file has no version.
	coreUnit float64

	buses        map[string]int
	outOfService map[string]bool
	// switches holds those of each line and transformer, by kind and index, until it claims them.
	switches map[[2]string][]row
	// guarded gives the place of a device on each switch, by the switch's index.
	guarded         map[string]func() grid.Relay
	fuseTypes       map[string]attributes
	characteristics []row
	hot             map[heated]int
	tapTable        []row
	// series has where controllers take each cell, drives which of them do, and timed the rows that have such a cell.
	series   map[cellKey]*series
	drives   []drive
	timed    map[[2]string]bool
	profiles map[string]*points
	// leastShare is the least share of its peak that any load has, and leastLevel the least factor of any load case.
	leastShare, leastLevel float64
	// named holds the reason and the name of what has been left out.
	named   map[[2]string]bool
	missing map[string][]string
	unread  files.Problems
	err     error
	// problems are those of single elements, after which the others are still read.
	problems files.Problems
}

// Read builds the network in a file. It fails with a list of all the data that fault currents need and it lacks.
func Read(path string, supplied draft.Supplied) (*draft.Draft, error) {
	text, err := files.ReadText(path)
	if err != nil {
		return nil, err
	}
	b := &builder{
		path: path, supplied: supplied, buses: map[string]int{}, outOfService: map[string]bool{},
		switches: map[[2]string][]row{}, guarded: map[string]func() grid.Relay{}, hot: map[heated]int{}, missing: map[string][]string{},
		series: map[cellKey]*series{}, timed: map[[2]string]bool{}, profiles: map[string]*points{}, named: map[[2]string]bool{},
		leastShare: 1, leastLevel: 1,
	}
	if err := b.decode(text); err != nil {
		return nil, err
	}
	var name string
	b.setting("name", &name)
	b.Draft = draft.New(cmp.Or(name, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))))
	b.FreeAngles = true
	b.readSettings()
	if b.addBuses(); len(b.Buses) == 0 && b.err == nil {
		return nil, fmt.Errorf("%s: the bus table is empty", path)
	}
	if b.err == nil {
		b.addElements()
	}
	if b.err != nil { // the rows after it have not been read
		return nil, errors.Join(b.problems.Err(), b.err)
	}
	return b.Draft, errors.Join(b.problems.Err(), b.unread.Err(), b.missingData())
}

func (b *builder) fail(err error) { b.err = cmp.Or(b.err, err) }

func (b *builder) readSettings() {
	var hz *float64
	b.setting("f_hz", &hz)
	if hz == nil {
		hz, b.Notes = new(50.0), append(b.Notes, "the net has no f_hz, so it is taken to run at 50 Hz")
	}
	if b.frequencyHz = *hz; *hz <= 0 {
		b.fail(fmt.Errorf("%s: f_hz must be above zero", b.path))
	}
	b.readVersion("version")
	b.readVersion("format_version")
	// The other options steer pandapower's load flow, and describe no equipment.
	options := struct {
		SwitchRX float64 `json:"switch_rx_ratio"`
	}{2}
	b.setting("user_pf_options", &options)
	b.switchRX = options.SwitchRX
	var types struct {
		Fuse map[string]attributes `json:"fuse"`
	}
	_ = json.Unmarshal(b.net["std_types"], &types) // without them, each fuse has its one curve
	b.fuseTypes = types.Fuse
}

func (b *builder) readVersion(key string) {
	var version any
	var major, minor int
	b.setting(key, &version)
	switch read, _ := fmt.Sscanf(fmt.Sprint(version), "%d.%d", &major, &minor); {
	case version == nil:
	case read == 0:
		b.fail(fmt.Errorf("%s: %s must be a version such as 3.1.0, not %.40q", b.path, key, fmt.Sprint(version)))
	case major > 3 || major == 3 && minor >= 4:
		b.coreUnit = 0.01
	default: // it was a ratio, despite its name
		b.coreUnit = cmp.Or(b.coreUnit, 1)
	}
}

// each reads the rows of a table that are in service.
func (b *builder) each(table string, read func(row)) {
	for _, r := range b.table(table) {
		if b.err == nil && r.live() {
			b.try(r, read)
		}
	}
}

// try reads one element, and sets its problem aside.
func (b *builder) try(r row, read func(row)) {
	if b.err != nil {
		return
	}
	defer delete(b.switches, switchKey(r))
	if r.item() != "" && b.Omits(b.supplied, r.item()) {
		return
	}
	b.Reading = &draft.Origin{Place: r.place(), Item: r.item()}
	if read(r); b.err == nil {
		r.finish()
	}
	b.problems.Add(omit.Offer(b.err, r.item()))
	b.err, b.Reading = nil, nil
}

// addOther reads an entry of the net that is not known.
func (b *builder) addOther(name string) {
	if b.Omits(b.supplied, name) {
		return
	}
	rows := b.table(name)
	b.problems.Add(omit.Offer(b.err, name))
	b.err = nil
	for _, r := range rows {
		if r.live() {
			b.try(r, func(r row) {
				r.failf("this kind of element changes fault currents, or is unknown, and is not supported")
			})
		}
	}
}

func (b *builder) addElements() {
	b.readSeries()
	for _, r := range b.table("switch") {
		b.try(r, b.addSwitch)
	}
	for _, r := range b.table("line") { // one that is out of service may be a tie
		b.try(r, b.addLine)
	}
	readers := map[string]func(row){
		"ext_grid": b.addSource, "trafo": b.addTransformer, "trafo3w": b.addThreeWinding, "impedance": b.addImpedance,
		"load": b.addLoad, "asymmetric_load": b.addUnbalancedLoad, "ward": b.addWard, "shunt": b.addShunt,
		"gen": b.addGenerator, "sgen": b.addStaticGenerator, "asymmetric_sgen": b.addUnbalancedGenerator,
		"storage": b.addStorage, "motor": b.addMotor,
	}
	for _, name := range slices.Sorted(maps.Keys(b.net)) {
		switch read := readers[name]; {
		case b.err != nil, matchesAny(harmlessEntries, name), name == "protection":
		case name == "trafo", name == "trafo3w":
			for _, r := range b.table(name) {
				if !r.live() {
					delete(b.switches, switchKey(r))
				} else if b.err == nil {
					b.try(r, read)
				}
			}
		case read != nil:
			b.each(name, read)
		default:
			b.addOther(name)
		}
	}
	b.each("protection", b.addProtection)
	b.refuseStraySwitches()
	b.nameUnfollowed()
	b.CoverLeastLoad(b.leastShare * b.leastLevel)
}

func (b *builder) missingData() error {
	if len(b.missing) == 0 {
		return nil
	}
	var list strings.Builder
	for _, what := range slices.Sorted(maps.Keys(b.missing)) {
		fmt.Fprintf(&list, "\n  %s, for %s", what, draft.Some(b.missing[what]))
	}
	return fmt.Errorf("%s lacks data that fault currents depend on:%s", b.path, list.String())
}

// `bus` and `bus_geodata` give the buses, and their places.
//
//reference:pandapower What is read
func (b *builder) addBuses() {
	places := map[string][2]float64{}
	for _, r := range b.table("bus_geodata") { // before version 3
		places[r.index] = [2]float64{r.numberOr("x", 0), r.numberOr("y", 0)}
	}
	for _, r := range b.table("bus") {
		var point struct {
			Coordinates []float64 `json:"coordinates"`
		}
		if json.Unmarshal([]byte(r.text("geo")), &point) == nil && len(point.Coordinates) >= 2 {
			places[r.index] = [2]float64(point.Coordinates)
		}
		b.buses[r.index], b.outOfService[r.index] = len(b.Buses), !r.flag("in_service", true)
		place := places[r.index]
		b.Buses = append(b.Buses, grid.Bus{Name: b.Unique("bus", cmp.Or(r.text("name"), r.index)), KV: r.positive("vn_kv"), X: place[0], Y: place[1]})
		r.finish()
	}
}
