package importer

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// names finds things by name, in any letter case.
type names struct {
	kind  string
	index map[string]int
}

func namesOf[T any](kind string, list []T, name func(T) string) names {
	n := names{kind, map[string]int{}}
	for i, item := range list {
		n.index[lookupKey(name(item))] = i
	}
	return n
}

func lineNames(d *draft.Draft) names {
	return namesOf("line", d.Lines, func(l grid.Line) string { return l.Name })
}

// find looks up a cell, which may have OpenDSS's class before the name.
func (n names) find(row sheet.Row, column string) (int, bool) {
	name := lookupKey(row.Name(column))
	index, ok := n.index[name]
	if !ok {
		if index, ok = n.index[strings.TrimPrefix(name, n.kind+".")]; !ok {
			row.Failf(column, "the model has no live %s named %q", n.kind, row.Text(column))
		}
	}
	return index, ok
}

// plain makes names that look alike the same: accents composed, and spaces ordinary.
func plain(name string) string { return norm.NFC.String(strings.Join(strings.Fields(name), " ")) }

func lookupKey(name string) string { return strings.ToLower(plain(name)) }

// eachRow reads a list, if one is named, whose first required column holds names that must differ.
func eachRow(d *draft.Draft, path, required, optional string, read func(row sheet.Row, name string)) error {
	if path == "" {
		return nil
	}
	columns := strings.Fields(required)
	table, err := sheet.Read(path, columns...)
	if err != nil {
		return err
	}
	for _, other := range table.Others(strings.Fields(required + " " + optional)...) {
		d.Note(path+" has columns that are not read", strconv.Quote(other))
	}
	seen := map[string]int{}
	for _, row := range table.Rows {
		name := plain(row.Name(columns[0]))
		if first := seen[lookupKey(name)]; first != 0 {
			row.Failf(columns[0], "%q is already on line %d", name, first)
		}
		seen[lookupKey(name)] = row.Line
		if read(row, name); table.Err() != nil {
			break
		}
	}
	return table.Err()
}

func positiveOr(row sheet.Row, column string, otherwise float64) float64 {
	if row.Text(column) == "" {
		return otherwise
	}
	return row.Positive(column)
}

func between(row sheet.Row, column string, otherwise, least, most float64) float64 {
	value := row.NumberOr(column, otherwise)
	if value < least || value > most {
		row.Failf(column, "must be from %g to %g", least, most)
	}
	return value
}

const relayColumns = `kind feeder ct_ratio groups switch_ms dwell_s daily_switches gateway rating_a link directional
	curve pickup_a tms highset_a highset_s ground_curve ground_pickup_a ground_tms ground_highset_a ground_highset_s`

// readRelays adds a list's devices, each in place of any that the model has on its line.
// It returns the feeder names that the list gives, by line.
func readRelays(d *draft.Draft, t *tree, path string) (map[int]string, error) {
	lines, labels := lineNames(d), map[int]string{}
	var listed []grid.Relay
	err := eachRow(d, path, "relay line", relayColumns, func(row sheet.Row, name string) {
		line, found := lines.find(row, "line")
		if _, taken := labels[line]; taken {
			row.Failf("line", "it already has a relay")
		} else if found && t.beyond[line] == grid.None {
			row.Failf("line", "it is open or lies on a loop; a relay's line must be the only way to what it feeds")
		}
		labels[line], listed = row.Text("feeder"), append(listed, readRelay(row, name, line))
	})
	d.Relays = append(slices.DeleteFunc(d.Relays, func(r grid.Relay) bool { _, replaced := labels[r.Line]; return replaced }), listed...)
	return labels, err
}

func readRelay(row sheet.Row, name string, line int) grid.Relay {
	relay := grid.Relay{Name: name, Line: line}
	if row.Text("ct_ratio") != "" {
		relay.CTRatio = row.Ratio("ct_ratio")
	}
	switch row.Choice("kind", "adaptive", "fixed", "fuse") {
	case "fuse":
		curve := map[string]protection.Curve{"t": protection.FuseT, "k": protection.FuseK}[row.Choice("link", "t", "k")]
		relay.Fixed = &protection.Settings{Fuse: true, Phase: protection.Element{Curve: curve, PickupA: 2 * row.Positive("rating_a"), TMS: 1}}
	case "fixed":
		relay.Fixed = &protection.Settings{Fuse: !row.Bool("directional"), Phase: readElement(row, "")}
		if row.Text("ground_pickup_a") != "" {
			relay.Fixed.Ground = readElement(row, "ground_")
		}
	default:
		if row.Text("pickup_a") != "" || row.Text("rating_a") != "" {
			row.Failf("kind", "the row has settings, so it must be fixed or fuse; the planner sets an adaptive relay")
		}
		if relay.Groups = int(between(row, "groups", defaultGroups, 1, grid.MaxGroups)); row.Text("groups") != "" {
			relay.Groups = row.Int("groups")
		}
		relay.SwitchTime = time.Duration(between(row, "switch_ms", defaultSwitchTime.Seconds()*1000, 0, 60_000) * float64(time.Millisecond))
		relay.Dwell = time.Duration(between(row, "dwell_s", 0, 0, 86_400) * float64(time.Second))
		relay.DailySwitches = int(between(row, "daily_switches", 0, 0, 1e6))
		relay.Gateway = strings.TrimPrefix(row.Choice("gateway", "none", grid.Watchdog, grid.Plain), "none")
	}
	return relay
}

func readElement(row sheet.Row, prefix string) protection.Element {
	var curves []string
	for _, curve := range append(protection.Curves(), protection.Definite) {
		curves = append(curves, string(curve))
	}
	row.Name(prefix + "curve") // no curve is assumed
	e := protection.Element{
		Curve: protection.Curve(row.Choice(prefix+"curve", curves...)), PickupA: row.Positive(prefix + "pickup_a"), TMS: row.Positive(prefix + "tms"),
	}
	if row.Text(prefix+"highset_a") != "" {
		e.Stages = []protection.Stage{{PickupA: between(row, prefix+"highset_a", 0, e.PickupA, 1e6), DelayS: between(row, prefix+"highset_s", 0, 0, 100)}}
	}
	return e
}

// readSites adds a list's sites, each in place of any that the model has of that name.
func readSites(d *draft.Draft, options Options) error {
	buses := namesOf("bus", d.Buses, func(b grid.Bus) string { return b.Name })
	sites := namesOf("site", d.Sites, func(s grid.Site) string { return s.Name })
	phases := make([][3]bool, len(d.Buses))
	if options.SiteList != "" {
		for _, part := range d.Parts() {
			network := fault.NewNetwork(part)
			for _, bus := range part.Buses {
				phases[bus] = network.Phases(bus)
			}
		}
	}
	return eachRow(d, options.SiteList, "site bus kind kva", "control phase limit_pu support x_pu x0_pu", func(row sheet.Row, name string) {
		bus, _ := buses.find(row, "bus")
		row.Name("kind") // no kind is assumed
		site := grid.Site{
			Name: name, Bus: bus, KV: d.Buses[bus].KV, KVA: row.Positive("kva"), Control: row.Choice("control", grid.Nameplate, grid.Permit, grid.Report),
			Kind: grid.Kind(row.Choice("kind", string(grid.Solar), string(grid.Wind), string(grid.Battery), string(grid.Machine))),
		}
		if phase := slices.Index([]string{"abc", "a", "b", "c"}, row.Choice("phase", "abc", "a", "b", "c")); phase > 0 {
			site.Leg, site.KV = &grid.Leg{grid.Node(phase), grid.Ground}, draft.Round(site.KV/math.Sqrt(3))
		}
		for _, node := range site.Nodes() {
			if node != grid.Ground && !phases[bus][node-grid.A] {
				row.Failf("phase", "the bus has no phase %c", 'a'+node-grid.A)
			}
		}
		if site.Kind != grid.Machine {
			site.LimitPU = positiveOr(row, "limit_pu", cmp.Or(options.InverterLimitPU, grid.InverterLimitPU))
			site.Support = row.Text("support") == "" || row.Bool("support")
		} else if site.XPU, site.X0PU = positiveOr(row, "x_pu", options.MachineXPU), between(row, "x0_pu", 0, 0, 100); site.XPU == 0 {
			row.Failf("x_pu", "a machine needs its subtransient reactance, here or with --machine-reactance")
		}
		if i, replaces := sites.index[lookupKey(name)]; replaces {
			d.Sites[i] = site
		} else {
			d.Sites = append(d.Sites, site)
		}
	})
}

func readTransfers(d *draft.Draft, t *tree, path string) error {
	lines, guard := lineNames(d), t.protectors(d.Relays)
	return eachRow(d, path, "transfer open close", "", func(row sheet.Row, name string) {
		open, foundOpen := lines.find(row, "open")
		tie, foundTie := lines.find(row, "close")
		if !foundOpen || !foundTie {
			return
		}
		isMoved := func(bus int) bool {
			for bus != grid.None && bus != t.beyond[open] {
				bus = t.parent[bus]
			}
			return bus != grid.None
		}
		moved, host := d.Lines[tie].From, d.Lines[tie].To
		if isMoved(host) {
			moved, host = host, moved
		}
		switch {
		case !d.Lines[tie].Open:
			row.Failf("close", "it is not a normally open line")
		case !isMoved(moved) || isMoved(host):
			row.Failf("open", "exactly one end of the tie must lie beyond it")
		case guard[moved] == grid.None || guard[host] == grid.None:
			row.Failf("close", "both of its ends must be on feeders, beyond a relay")
		default:
			d.Transfers = append(d.Transfers, grid.Transfer{
				Name: d.Unique("transfer", name), Open: open, Close: tie, From: t.headFeeder(d, guard, guard[moved]), To: t.headFeeder(d, guard, guard[host]),
			})
		}
	})
}
