package grid

import (
	"cmp"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// NamedCurve is a tabulated curve that a grid declares.
type NamedCurve struct {
	Name  protection.Curve
	Table *protection.Table
}

// CurveNamed finds a built-in curve, in any letter case, or one of the grid's, which comes with its table.
func (g *Grid) CurveNamed(name string) (curve protection.Curve, table *protection.Table, found bool) {
	if i := slices.IndexFunc(g.Curves, func(c NamedCurve) bool { return string(c.Name) == name }); i >= 0 {
		return g.Curves[i].Name, g.Curves[i].Table, true
	}
	if curve, found = protection.ParseCurve(name); found {
		return curve, nil, true
	}
	return protection.Curve(name), nil, false
}

type curveEntry struct {
	// Name is what types and settings call it.
	Name string `toml:"name"`
	// Points are pairs of a multiple of pickup and the seconds that it takes, which `tms` multiplies. The curve is straight between them
	// on log-log paper, does not operate below the first, and is flat beyond the last.
	Points [][]float64 `toml:"points,omitempty"`
	// Fuse makes the points a minimum melt, which goes on at constant I²t beyond the last.
	Fuse bool `toml:"fuse,omitempty"`
	// Clearing is a fuse's total clearing, if its maker gives one.
	Clearing [][]float64 `toml:"clearing,omitempty"`
	// File is a CSV file beside the grid file, in place of the points. Its columns are `multiple`, `seconds` and, optionally,
	// `clearing_s`.
	File string `toml:"file,omitempty"`
}

type typeEntry struct {
	RelayType
	// BlindText is how long it trips nothing when it changes group. Left out, it is "1s"; `default` has "4ms".
	BlindText string `toml:"blind,omitempty"`
	// WriteBoundText is W, up to 30 s: a write takes effect within it, or never. Left out, it is "5s"; `default` has "50ms".
	WriteBoundText string `toml:"write_bound,omitempty"`
	// BootText is the least time from power-up until it can trip. Left out, it is 0; `default` has "5s".
	BootText string `toml:"boot,omitempty"`
}

func entryOfType(t *RelayType) typeEntry {
	return typeEntry{*t, t.Blind.String(), t.WriteBound.String(), t.Boot.String()}
}

func (g *Grid) relayEntry(r Relay) relayEntry {
	entry := relayEntry{Relay: r, FeederName: g.Feeders[r.Feeder].Name, LineName: g.Lines[r.Line].Name}
	if r.Fixed == nil {
		entry.SwitchTimeText = r.SwitchTime.String()
	}
	if r.Dwell != 0 {
		entry.DwellText = r.Dwell.String()
	}
	if r.Type != nil {
		entry.TypeName = r.Type.Name
	}
	if r.NonDirectional {
		entry.Directional = new(false)
	}
	return entry
}

// ownTypes lists the types that the file must declare.
func (g *Grid) ownTypes() []*RelayType {
	types := slices.Clone(g.RelayTypes)
	seen := map[*RelayType]bool{nil: true, defaultType: true, wideRangeType: true}
	for _, t := range types {
		seen[t] = true
	}
	for i := range g.Relays {
		if t := g.Relays[i].Type; !seen[t] {
			types, seen[t] = append(types, t), true
		}
	}
	return types
}

// OwnCurves lists the curves that the file must declare. Two that differ may have one name, which Validate refuses.
func (g *Grid) OwnCurves() []NamedCurve {
	curves, byName := slices.Clone(g.Curves), map[protection.Curve]*protection.Table{}
	for _, c := range curves {
		byName[c.Name] = c.Table
	}
	note := func(name protection.Curve, table *protection.Table) {
		if known := byName[name]; table != nil && known != table && !reflect.DeepEqual(known, table) {
			curves, byName[name] = append(curves, NamedCurve{name, table}), table
		}
	}
	for _, t := range g.ownTypes() {
		for _, offer := range t.Curves {
			note(offer.Curve, offer.Table)
		}
	}
	for _, relay := range g.Relays {
		relay.MapElements(func(e protection.Element) protection.Element { note(e.Curve, e.Table); return e })
	}
	return curves
}

// declare reads the file's curves and types.
func (r *resolver) declare(f *file, folder string) {
	const most = 1000 // names are found by search
	r.needf(len(f.Curves) <= most && len(f.RelayTypes) <= most, "curve", "there may be %d at most, and as many of relay_type", most)
	if r.err != nil {
		return
	}
	r.declared.Curves = each(f.Curves, func(e curveEntry) NamedCurve { return r.curve(e, folder) })
	r.declared.RelayTypes = each(f.RelayTypes, r.relayType)
	r.table = ""
	r.defaultType = r.typeNamed("default_type", f.DefaultType)
	r.imported = f.Imported.Marks != ""
}

func (r *resolver) curve(e curveEntry, folder string) NamedCurve {
	r.table, r.name = "curve", e.Name
	table := &protection.Table{Points: pairs[protection.Point](r, "points", e.Points), Clearing: pairs[protection.Point](r, "clearing", e.Clearing)}
	if e.File != "" {
		r.need(e.Points == nil && e.Clearing == nil, "file", "cannot be given with points or clearing")
		if !filepath.IsAbs(e.File) {
			e.File = filepath.Join(folder, e.File)
		}
		if read, err := ReadCurve(e.File); err != nil {
			r.need(false, "file", err.Error())
		} else {
			table = read
		}
	}
	table.Fuse = table.Fuse || e.Fuse
	return NamedCurve{protection.Curve(e.Name), table}
}

func (r *resolver) relayType(e typeEntry) *RelayType {
	r.table, r.name = "relay_type", e.Name
	e.Groups = cmp.Or(e.Groups, 1)
	e.Blind = r.duration("blind", cmp.Or(e.BlindText, worstBlind.String()))
	e.WriteBound = r.duration("write_bound", cmp.Or(e.WriteBoundText, worstWriteBound.String()))
	e.Boot = r.duration("boot", cmp.Or(e.BootText, "0"))
	for i := range e.Curves {
		e.Curves[i].Curve, e.Curves[i].Table, _ = r.declared.CurveNamed(string(e.Curves[i].Curve))
	}
	return &e.RelayType
}

func (r *resolver) typeNamed(key, name string) *RelayType {
	if name == "" {
		return nil
	}
	t := r.declared.TypeNamed(name)
	if t == nil {
		r.need(false, key, fmt.Sprintf("there is no relay_type named %q; those built in are %q and %q", name, DefaultTypeName, WideRangeTypeName))
	}
	return t
}

// takeDefault gives a fixed device the file's type. One with no CTs, as a hydraulic recloser has none, cannot be held
// to the type's ranges or credited with its reset, and takes only its flat point and its want of direction.
func (r *Relay) takeDefault(t *RelayType) {
	if r.CTRatio > 0 {
		r.Type = t
		return
	}
	r.NonDirectional = !t.Directional
	*r.Fixed = r.Fixed.Map(func(e protection.Element) protection.Element {
		if e.Table == nil && e.Curve != protection.Definite {
			e.FlatAt = cmp.Or(e.FlatAt, t.FlatAt)
		}
		return e
	})
}

func (r *resolver) relay(e relayEntry) Relay {
	r.table, r.name = "relay", e.Name
	e.Feeder, e.Line = r.find("feeder", "feeder", e.FeederName), r.find("line", "line", e.LineName)
	if e.Link != "" {
		r.need(e.Fixed == nil, "link", "cannot be given with fixed")
		var err error
		if e.Fixed, err = e.Link.Settings(); err != nil {
			r.need(false, "link", err.Error())
		}
	}
	e.Type = r.typeNamed("type", e.TypeName)
	e.MapElements(func(element protection.Element) protection.Element {
		element.Curve, element.Table, _ = r.declared.CurveNamed(string(element.Curve))
		return element
	})
	if e.Fixed != nil {
		switch {
		case e.Type != nil || r.defaultType == nil || e.Fixed.IsFuse():
		case !r.asWritten:
			e.takeDefault(r.defaultType)
		case e.Directional != nil && *e.Directional: // this alone could not be written again
			r.need(r.defaultType.Directional, "directional", "default_type cannot tell direction; give the device a type that can")
		}
	} else if t := cmp.Or(e.Type, r.defaultType); t != nil {
		e.Groups = cmp.Or(e.Groups, t.Groups)
		e.SwitchTimeText = cmp.Or(e.SwitchTimeText, t.Blind.String())
		if !r.asWritten {
			e.Type = t
		}
	} else if r.imported {
		e.SwitchTimeText = cmp.Or(e.SwitchTimeText, defaultType.Blind.String())
	}
	r.need(e.SwitchTimeText != "" || e.Groups <= 1 || e.Fixed != nil, "switch_time", "is missing")
	e.SwitchTime = r.duration("switch_time", cmp.Or(e.SwitchTimeText, "0"))
	e.Dwell = r.duration("dwell", cmp.Or(e.DwellText, "0"))
	if e.Directional != nil {
		r.need(!*e.Directional || e.Spec().Directional, "directional", "its type or its fixed settings cannot tell direction")
		e.NonDirectional = !*e.Directional
	}
	return e.Relay
}
