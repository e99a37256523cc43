// Package pandapower turns a network saved by pandapower.to_json into a draft grid.
package pandapower

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

type builder struct {
	*draft.Draft
	path        string
	net         map[string]json.RawMessage
	supplied    draft.Supplied
	frequencyHz float64

	buses        map[string]int
	outOfService map[string]bool
	// opened holds the kind and index of each element that has an open switch.
	opened map[[2]string]bool
	// stars says, of the star point that a bus's transformers share, whether it floats.
	stars   map[int]bool
	missing map[string][]string
	err     error
}

// Read builds the network in a file. It fails with a list of all the data that fault currents need and it lacks.
func Read(path string, supplied draft.Supplied) (*draft.Draft, error) {
	text, err := files.ReadText(path)
	if err != nil {
		return nil, err
	}
	b := &builder{
		path: path, supplied: supplied, frequencyHz: 50, buses: map[string]int{}, outOfService: map[string]bool{},
		opened: map[[2]string]bool{}, stars: map[int]bool{}, missing: map[string][]string{},
	}
	if err := b.decode(text); err != nil {
		return nil, err
	}
	var name string
	b.setting("name", &name)
	b.setting("f_hz", &b.frequencyHz)
	b.Draft = draft.New(cmp.Or(name, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))))
	if b.addBuses(); len(b.Buses) == 0 && b.err == nil {
		return nil, fmt.Errorf("%s: the bus table is empty", path)
	}
	if b.err == nil {
		b.addElements()
	}
	return b.Draft, cmp.Or(b.err, b.missingData())
}

func (b *builder) fail(err error) { b.err = cmp.Or(b.err, err) }

func (b *builder) addElements() {
	for _, r := range b.table("switch") {
		b.addSwitch(r)
	}
	for _, r := range b.table("line") { // one that is out of service may be a tie
		b.addLine(r)
	}
	readers := map[string]func(row){
		"ext_grid": b.addSource, "trafo": b.addTransformer, "trafo3w": b.addThreeWinding, "impedance": b.addImpedance,
		"load": b.addLoad, "asymmetric_load": b.addUnbalancedLoad, "ward": b.addWard, "shunt": b.addShunt,
		"gen": b.addGenerator, "sgen": b.addStaticGenerator, "asymmetric_sgen": b.addUnbalancedGenerator,
		"storage": b.addStorage, "motor": b.addMotor,
		"protection": func(r row) { b.Note("pandapower's protection objects are left out (supply --relays)", r.String()) },
	}
	for _, name := range slices.Sorted(maps.Keys(b.net)) {
		if slices.Contains([]string{"bus", "line", "switch", "measurement"}, name) || strings.HasPrefix(name, "res_") {
			continue
		}
		for _, r := range b.table(name) {
			switch read := readers[name]; {
			case !r.live():
			case read != nil:
				read(r)
			case r.has("bus") || r.has("from_bus") || r.has("hv_bus"):
				r.failf("this kind of element changes fault currents and is not supported; take it out of service")
			}
		}
	}
}

// need returns a cell or, failing that, what the user supplied. If there is neither it records what is lacking.
func (r row) need(column string, supplied float64, what string) float64 {
	if r.has(column) {
		return r.positive(column)
	}
	if supplied == 0 {
		r.lacks(what)
		return 1
	}
	return supplied
}

func (r row) lacks(what string) {
	r.builder.missing[what] = append(r.builder.missing[what], r.String())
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
		if _, twice := b.buses[r.index]; twice {
			r.failf("the index is used twice")
		}
		b.buses[r.index], b.outOfService[r.index] = len(b.Buses), !r.flag("in_service", true)
		place := places[r.index]
		b.Buses = append(b.Buses, grid.Bus{Name: b.Unique("bus", cmp.Or(r.text("name"), r.index)), KV: r.positive("vn_kv"), X: place[0], Y: place[1]})
	}
}

func (b *builder) addSource(r row) {
	bus := r.bus("bus")
	kv, mva := b.Buses[bus].KV, b.supplied.SourceMVA
	if mva == 0 {
		mva = r.need("s_sc_max_mva", 0, "source strength (s_sc_max_mva): supply --source-mva")
	}
	xOverR := b.supplied.SourceXR
	if xOverR == 0 {
		if xOverR = 1 / r.numberOr("rx_max", 0.1); !r.has("rx_max") {
			b.Note("sources with no rx_max have an X/R of 10 (supply --source-xr)", r.String())
		}
	}
	z1 := draft.Impedance(kv*kv/mva, xOverR)
	z0 := z1 * complex(cmp.Or(b.supplied.SourceZ0Z1, 1), 0)
	if b.supplied.SourceZ0Z1 == 0 {
		if r.has("x0x_max") {
			x0 := imag(z1) * r.positive("x0x_max")
			z0 = complex(x0*r.numberOr("r0x0_max", 1/xOverR), x0)
		} else {
			b.Note("sources with no x0x_max have the same impedance in zero sequence (supply --source-z0z1)", r.String())
		}
	}
	source := grid.Source{Name: b.Unique("source", r.title()), Bus: bus, KV: draft.Round(kv * r.numberOr("vm_pu", 1)), AngleDeg: r.numberOr("va_degree", 0)}
	draft.SetImpedance(&source, z1, z0)
	b.Sources = append(b.Sources, source)
	if r.has("s_sc_min_mva") && b.supplied.SourceMVA == 0 && r.positive("s_sc_min_mva") < mva {
		b.Sources[len(b.Sources)-1].OutageFactor = draft.Round(math.Min(mva/r.positive("s_sc_min_mva"), 100))
	}
}
