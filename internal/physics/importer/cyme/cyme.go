// Package cyme turns CYME's text export into a draft grid. A section joins two nodes, and holds a line and any devices.
package cyme

import (
	"cmp"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

type builder struct {
	*draft.Draft
	*export
	supplied draft.Supplied
	buses    map[string]int
	sections map[*row]*section
	// ratedKV holds the line-to-line voltages of each transformer's two sides, or zeros for a regulator.
	ratedKV [][]float64
}

type section struct {
	*row
	name     string
	phases   []grid.Node
	from, to int
	wire     *row
	devices  [3][]*row
	// ends are the buses that take its loads, capacitors and sites.
	ends [2]int
}

// Where a device is on its section, and its ConnectionStatus, as CYME numbers them.
const (
	middle, atFrom, atTo              = 0, 1, 2
	connected, disconnected, bypassed = 0, 1, 2
)

func (r *row) location() int { return r.choice("Location", "M", "S", "L") }

func (r *row) status() int {
	return r.choice("ConnectionStatus", "CONNECTED", "DISCONNECTED", "BYPASSED")
}

func (r *row) name() string { return cmp.Or(r.text("DeviceNumber"), r.text("SectionID")) }

func (r *row) phasesIn(column string) []grid.Node {
	names := []string{"NONE", "A", "B", "C", "AB", "AC", "BC", "ABC"}
	if i := r.choice(column, names...); i > 0 {
		return nodesOf(names[i])
	}
	if r.text(column) == "" {
		r.failf(column, "is missing")
	}
	return nil
}

func nodesOf(letters string) (nodes []grid.Node) {
	for _, letter := range letters {
		nodes = append(nodes, grid.A+grid.Node(letter-'A'))
	}
	return nodes
}

func letterOf(phase grid.Node) string { return "ABC"[phase-grid.A:][:1] }

// Read builds the circuit of a network file and the two files beside it.
func Read(path string, supplied draft.Supplied) (*draft.Draft, error) {
	e, err := readExport(path)
	if err != nil {
		return nil, err
	}
	name := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	if heads := slices.Concat(e.tables["SOURCE"], e.tables["HEADNODES"]); len(heads) > 0 {
		name = cmp.Or(heads[0].text("NetworkID"), name)
	}
	b := &builder{Draft: draft.New(name), export: e, supplied: supplied, buses: map[string]int{}, sections: map[*row]*section{}}
	b.dropOmitted()
	b.refuseUnread()
	for _, s := range b.readSections() {
		b.addSection(s)
	}
	b.Reading = nil
	b.addSources()
	b.addLoads()
	b.eachConnected(capacitors, b.addCapacitor)
	for _, table := range inverterTables() {
		b.eachConnected(table, b.addInverter)
	}
	b.Reading = nil
	b.checkImperial()
	b.noteUnread()
	for _, name := range e.guessed {
		b.NoteInFull("these files are taken to be part of the export, though they are named otherwise", name)
	}
	return b.Draft, b.problems.Err()
}

// refuseUnread refuses each thing on a section or a node that could change a current, and that is not read.
//
// These devices are refused: a machine, a motor, a reactor, a series capacitor, a network protector, an autotransformer, a grounding
// bank, or a bank with three windings. Leave it out, and give a generator with `--sites`.
//
//reference:cyme What is refused
func (b *builder) refuseUnread() {
	known := slices.Concat(lineTables(), seriesTables(), inverterTables(), []string{
		"SECTION", "NODE", "SOURCE", "SOURCE EQUIVALENT", "LOAD EQUIVALENT", "LOADS", "CUSTOMER LOADS", capacitors,
		"HEADNODES", "NODE CONNECTOR", "INTERMEDIATE NODES", "SUBNETWORK CONNECTIONS", // these only draw
	})
	for _, table := range slices.Sorted(maps.Keys(b.tables)) {
		for _, r := range b.tables[table] {
			isPlaced := r.cell("sectionid") != "" || r.cell("nodeid") != ""
			switch {
			case !isPlaced || slices.Contains(known, table) || isShunt(table) && r.status() == disconnected:
			case isShunt(table):
				r.failf("row", "this kind of device is not supported; leave it out, and give a generator with --sites")
			default:
				r.failf("row", "this kind of device is not supported")
			}
		}
	}
}

func isShunt(table string) bool {
	return strings.Contains(table, "GENERATOR") || strings.Contains(table, "MOTOR")
}

func (b *builder) readSections() (sections []*section) {
	for _, r := range b.tables["SECTION"] {
		s := &section{row: r, name: r.text("SectionID"), phases: r.phasesIn("Phase"), from: b.bus(r, "FromNodeID"), to: b.bus(r, "ToNodeID")}
		if len(s.phases) == 0 {
			r.failf("Phase", "a section needs one")
		}
		if b.find("SECTION", "SectionID", s.name) == r && !r.flawed {
			b.sections[r], sections = s, append(sections, s)
		}
	}
	for _, table := range lineTables() {
		b.each(table, func(r *row, s *section) {
			if s.wire != nil {
				r.failf("SectionID", "line %d gives that section a line already", s.wire.line)
			}
			s.wire = r
		})
	}
	for _, table := range seriesTables() {
		b.each(table, func(r *row, s *section) { s.devices[r.location()] = append(s.devices[r.location()], r) })
	}
	return sections
}

// each visits a table's rows with their sections.
func (b *builder) each(table string, visit func(*row, *section)) {
	for _, r := range b.tables[table] {
		if named := b.find("SECTION", "SectionID", r.text("SectionID")); named == nil {
			r.failf("SectionID", "there is no such section")
		} else if s := b.sections[named]; s != nil {
			b.from(r)
			visit(r, s)
		}
	}
}

func (b *builder) eachConnected(table string, visit func(*row, *section)) {
	b.each(table, func(r *row, s *section) {
		if r.status() == connected {
			visit(r, s)
		}
	})
}

func (b *builder) bus(r *row, column string) int {
	name := r.text(column)
	if name == "" {
		r.failf(column, "is missing")
	}
	index, known := b.buses[strings.ToUpper(name)]
	if !known {
		bus := grid.Bus{Name: b.Unique("bus", name)}
		if node := b.find("NODE", "NodeID", name); node != nil {
			bus.X, bus.Y = node.numberOr("CoordX", 0), node.numberOr("CoordY", 0)
		}
		index = len(b.Buses)
		b.buses[strings.ToUpper(name)], b.Buses = index, append(b.Buses, bus)
	}
	return index
}

// addSection puts a section's parts in series. A device in its middle cuts its line in two.
//
// A line takes the name of its section, and a device that of its device number. A switch beside a line is `SECTION.switch`. A device
// in the middle of a section cuts its line in two.
//
//reference:cyme What is read
func (b *builder) addSection(s *section) {
	var first, second []*row
	if s.wire != nil {
		first = []*row{s.wire}
	}
	if len(s.devices[middle]) > 0 {
		second = first
	}
	parts := slices.Concat(s.devices[atFrom], first, s.devices[middle], second, s.devices[atTo])
	s.ends = [2]int{s.from, s.to}
	b.from(s.row)
	if len(parts) == 0 {
		b.AddJumper(s.name, s.from, s.to, s.phases)
	}
	near := s.from
	for i, part := range parts {
		b.from(part)
		far := s.to
		if i < len(parts)-1 {
			far = b.BusBeside(near, s.name+".inner")
		}
		switch {
		case part == s.wire:
			b.addLine(s, near, far, 1/float64(len(first)+len(second)))
			s.ends[1] = far
			if i == len(s.devices[atFrom]) {
				s.ends[0] = near
			}
		case part.status() != connected:
			line := b.AddJumper(part.name(), near, far, s.phases)
			b.Lines[line].Open = part.status() == disconnected
		case part.table == transformers || part.table == unitsByPhase:
			b.addBank(part, s, near, far)
			s.ends[1] = far
		case part.table == regulators:
			b.addRegulator(part, s, near, far)
		default:
			b.addSwitch(part, s, near, far)
		}
		near = far
	}
}

// busesFor gives the buses that share a load, a capacitor or a site.
func (s *section) busesFor(r *row) []int {
	switch {
	case s.wire != nil && (r.location() == middle || strings.EqualFold(r.text("LoadType"), "DISTRIBUTED")):
		return s.ends[:]
	case r.location() == atFrom:
		return s.ends[:1]
	}
	return s.ends[1:]
}
