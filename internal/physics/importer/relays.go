package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// readRelays adds a list's devices, each in place of any that the model has on its line.
// It returns the rows, by line.
//
// `relay` and `line` are required: the device's name, and the line at whose source end it sits. `feeder` names the feeder, and is
// needed only on the row of its first relay.
//
//reference:import The list of relays
func readRelays(d *draft.Draft, t *tree, options Options) (map[int]sheet.Row, error) {
	lines, rows := lineNames(d), map[int]sheet.Row{}
	var listed []grid.Relay
	err := eachRow(options.RelayList, "relay line", func(row sheet.Row, name string) {
		line, found := lines.find(row, "line")
		if !found {
			return
		}
		if _, taken := rows[line]; taken {
			row.Failf("line", "it already has a relay")
		} else if t.beyond[line] == grid.None && !d.Lines[line].Open {
			row.Failf("line", "it lies on a loop; a relay's line must be the only way to what it feeds")
		}
		relay := readRelay(d, row, options)
		relay.Name, relay.Line, relay.AtTo = name, line, t.beyond[line] == d.Lines[line].From
		row.Text("feeder") // formFeeders uses it
		rows[line], listed = row, append(listed, relay)
	})
	d.Relays = slices.DeleteFunc(d.Relays, func(r grid.Relay) bool {
		by := slices.IndexFunc(listed, func(by grid.Relay) bool { return by.Line == r.Line || replacesOnSeat(d, t, &by, &r) })
		if by >= 0 {
			if !rows[listed[by].Line].Has("open1_s") {
				inheritShots(d, &listed[by], &r)
			}
			if listed[by].Fixed == nil {
				listed[by].InService = cmp.Or(listed[by].InService, r.InService)
			}
			delete(d.Unset, r.Name)
			d.Note("the list of relays replaces these devices of the model's", r.Name)
		}
		return by >= 0
	})
	for _, r := range listed {
		if rows[r.Line].Has("open1_s") {
			d.Shots[r.Name] = draft.ListedShots
		}
	}
	d.Relays = append(d.Relays, listed...)
	return rows, err
}

// In a list with no column `open1_s`, a relay has the open times of the model's device that it replaces. An empty cell gives it none.
//
//reference:import The list of relays
func inheritShots(d *draft.Draft, listed, modelled *grid.Relay) {
	openS := modelled.OpenS
	if modelled.Fixed != nil && modelled.Fixed.Reclosing != nil {
		openS = modelled.Fixed.Reclosing.OpenS
	}
	switch {
	case len(openS) == 0 || isFuse(*listed):
		return
	case listed.Fixed != nil:
		listed.Fixed.Reclosing = &protection.Reclosing{OpenS: openS}
	case modelled.Fixed != nil:
		listed.OpenS = openS
	default:
		listed.OpenS, listed.FastShots, listed.Fuses = openS, modelled.FastShots, modelled.Fuses
	}
	d.Shots[listed.Name] = d.Shots[modelled.Name]
	d.Note("the list of relays has no column open1_s, so these reclose as the model's devices do", listed.Name)
}

// replacesOnSeat says whether a listed device replaces one that was given a switch at an end of its line.
// One with settings of its own at the far end is another device, unless it has the same name.
func replacesOnSeat(d *draft.Draft, t *tree, by, own *grid.Relay) bool {
	seat, line := &d.Lines[own.Line], &d.Lines[by.Line]
	name, _, moved := strings.Cut(seat.Name, draft.SwitchSuffix)
	if !moved || seat.Open || draft.Key(name) != draft.Key(line.Name) || seat.To != line.From && seat.To != line.To {
		return false
	}
	return t.beyond[by.Line] != seat.To || own.Fixed == nil || draft.Key(own.Name) == draft.Key(by.Name)
}

// `kind` is `adaptive` (the default), `fixed` or `fuse`. `type` is `default`, `wide-range` or one from `--types`. `directional` is
// `yes` or `no`; without it, an adaptive relay is as its type says. `groups` and `switch_ms` replace the type's groups and blind
// time. `accept_blind`, `dwell_s`, `daily_switches`, `gateway`, `breaker_ms` and `no_backup` are as in the grid file.
//
//reference:import The list of relays
func readRelay(d *draft.Draft, row sheet.Row, options Options) grid.Relay {
	relay := grid.Relay{NoBackup: row.Text("no_backup")}
	if slices.Contains([]string{"no", "n", "false", "0", "none", "n/a", "na", "-"}, strings.ToLower(relay.NoBackup)) {
		relay.NoBackup = ""
	}
	if row.Filled("ct_ratio") {
		relay.CTRatio = row.Ratio("ct_ratio")
	}
	kind := row.Choice("kind", "adaptive", "fixed", "fuse")
	if kind == "fuse" {
		relay.Fixed = readFuse(d, row, options)
		return relay
	}
	if name := row.Text("type"); name != "" {
		if relay.Type = cmp.Or(d.TypeNamed(name), d.TypeNamed(strings.ToLower(name))); relay.Type == nil {
			row.Failf("type", "%s", noSuchType(name))
		}
	}
	if slices.Contains(d.RelayTypes, relay.Type) {
		d.Applies(draft.TypeFile, relay.Type.Name)
	}
	spec := d.TypeOf(&relay)
	if row.Bool("directional") && !spec.Directional {
		row.Failf("directional", "a relay of type %q cannot tell direction", spec.Name)
	}
	relay.BreakerS = between(row, "breaker_ms", 0, 0, 10_000) / 1000
	readReclosing(d, row, &relay, options)
	if kind == "fixed" {
		relay.Fixed = readSettings(d, row, &relay, options)
		relay.OpenS, relay.FastShots = nil, 0 // they have moved into its settings
		return relay
	}
	relay.NonDirectional = row.Filled("directional") && !row.Bool("directional")
	relay.InService = readInService(d, row, &relay, options)
	relay.Groups = count(row, "groups", spec.Groups, 1, grid.MaxGroups)
	relay.SwitchTime = time.Duration(between(row, "switch_ms", spec.Blind.Seconds()*1000, 0, 60_000) * float64(time.Millisecond))
	relay.AcceptBlind = row.Bool("accept_blind")
	relay.Dwell = time.Duration(between(row, "dwell_s", 0, 0, 86_400) * float64(time.Second))
	relay.DailySwitches = count(row, "daily_switches", 0, 0, 1e6)
	relay.Gateway = strings.TrimPrefix(row.Choice("gateway", "none", grid.Watchdog, grid.Plain), "none")
	return relay
}

func count(row sheet.Row, column string, otherwise, least, most int) int {
	if between(row, column, float64(otherwise), float64(least), float64(most)); row.Filled(column) {
		return row.Int(column)
	}
	return otherwise
}

// A fuse has `rating_a`, and a `link` of `T` (the default) or `K`. Or it has a `curve` and a `pickup_a` of its own.
//
//reference:import The list of relays
func readFuse(d *draft.Draft, row sheet.Row, options Options) *protection.Settings {
	if row.Bool("directional") {
		row.Failf("directional", "a fuse cannot tell direction")
	}
	if row.Filled("curve") {
		e, isInAmps := d.SuppliedCurve(options.Supplied, row.Name("curve"))
		if !isInAmps {
			e = protection.Element{PickupA: row.Positive("pickup_a"), TMS: 1}
			e.Curve, e.Table = readCurve(d, row, "curve")
		}
		if !e.IsFuse() {
			row.Failf("curve", "it is not a fuse's curve")
		}
		return &protection.Settings{Fuse: true, Phase: e}
	}
	settings, err := protection.Link(fmt.Sprint(row.Positive("rating_a"), row.Choice("link", "t", "k"))).Settings()
	if err != nil {
		row.Failf("rating_a", "%v", err)
	}
	return settings
}

// `open1_s`, `open2_s` and so on are a recloser's times open before each reclosure. `fast_shots` is how many of its shots are fast,
// and `fuses` whether they `save` fuses or `blow` them. The default is that of `--fuses`, or else `blow`.
//
//reference:import The list of relays
func readReclosing(d *draft.Draft, row sheet.Row, relay *grid.Relay, options Options) {
	for column := "open1_s"; row.Filled(column); column = fmt.Sprintf("open%d_s", len(relay.OpenS)+1) {
		relay.OpenS = append(relay.OpenS, row.Positive(column))
	}
	if len(relay.OpenS) == 0 {
		return
	}
	if relay.FastShots = count(row, "fast_shots", 0, 0, len(relay.OpenS)); row.Filled("fuses") {
		relay.Fuses = row.Choice("fuses", grid.BlowFuses, grid.SaveFuses)
	} else if relay.FastShots > 0 {
		relay.Fuses = d.FuseChoice(options.Supplied, row.Text("relay"))
	}
}

// A row that says `adaptive` may have a fixed relay's columns too. They are then its `in_service`, which the planner starts from.
//
//reference:import The list of relays
func readInService(d *draft.Draft, row sheet.Row, relay *grid.Relay, options Options) *protection.Settings {
	columns := []string{"rating_a", "curve", "pickup_a", "ground_curve", "ground_pickup_a"}
	switch at := slices.IndexFunc(columns, row.Filled); {
	case at < 0:
	case columns[at] == "rating_a":
		row.Failf("kind", "the row has a rating_a, so it must be fuse")
	case !row.Filled("kind"):
		row.Failf("kind", "the row has a %s, so it must be fixed or fuse, or else adaptive if the planner may change its settings", columns[at])
	default:
		return readSettings(d, row, relay, options)
	}
	return nil
}

// readSettings reads a relay's own settings, with its reclosing.
func readSettings(d *draft.Draft, row sheet.Row, relay *grid.Relay, options Options) *protection.Settings {
	s := &protection.Settings{Fuse: !row.Bool("directional"), Phase: readElement(d, row, "", options)}
	if slices.ContainsFunc([]string{"curve", "pickup_a", "tms", "highset_a"}, func(c string) bool { return row.Filled("ground_" + c) }) {
		s.Ground = readElement(d, row, "ground_", options)
	}
	var fast protection.Shot
	if relay.FastShots > 0 {
		fast.Phase = readFast(d, row, "", s.Phase, options)
		if row.Filled("ground_fast_curve") && s.Ground.PickupA > 0 {
			fast.Ground = readFast(d, row, "ground_", s.Ground, options)
		}
	}
	if relay.OpenS != nil {
		s.Reclosing = &protection.Reclosing{OpenS: relay.OpenS, Fast: slices.Repeat([]protection.Shot{fast}, relay.FastShots)}
	}
	return s
}

// `fast_curve` and `fast_tms` give a fixed recloser's fast shots. With `ground_` before them, they are for its ground element.
//
//reference:import The list of relays
func readFast(d *draft.Draft, row sheet.Row, prefix string, slow protection.Element, options Options) protection.Element {
	e := readRelayCurve(d, row, prefix+"fast_curve", prefix+"pickup_a", options)
	e.TMS, e.Stages = row.Positive(prefix+"fast_tms"), slow.Stages
	return e
}

// readRelayCurve gives the element for a curve and a pickup.
func readRelayCurve(d *draft.Draft, row sheet.Row, column, pickup string, options Options) protection.Element {
	e, isSupplied := d.SuppliedCurve(options.Supplied, row.Name(column))
	if !isSupplied {
		e.Curve, e.Table = readCurve(d, row, column)
	} else if e.IsFuse() {
		row.Failf(column, "it is a fuse's curve, in amps")
	}
	e.PickupA = row.Positive(pickup)
	return e
}

func readCurve(d *draft.Draft, row sheet.Row, column string) (protection.Curve, *protection.Table) {
	curve, table, found := d.CurveNamed(row.Name(column)) // no curve is assumed
	if table != nil {
		d.Applies(draft.TypeFile, string(curve))
	}
	if !found {
		var names []string
		for _, builtIn := range protection.BuiltIn() {
			names = append(names, string(builtIn))
		}
		curve = protection.Curve(row.Choice(column, names...))
	}
	return curve, table
}

// `curve`, `pickup_a`, `tms`, `highset_a` and `highset_s` give a fixed relay's phase element, in primary amps. With `ground_` before
// them, they give its ground element. It is not directional unless its row says so.
//
//reference:import The list of relays
func readElement(d *draft.Draft, row sheet.Row, prefix string, options Options) protection.Element {
	e := readRelayCurve(d, row, prefix+"curve", prefix+"pickup_a", options)
	e.TMS = row.Positive(prefix + "tms")
	if row.Filled(prefix + "highset_a") {
		e.Stages = []protection.Stage{{PickupA: between(row, prefix+"highset_a", 0, e.PickupA, 1e6), DelayS: between(row, prefix+"highset_s", 0, 0, 100)}}
	}
	return e
}
