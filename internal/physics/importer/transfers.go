package importer

import (
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

func readTransfers(d *draft.Draft, t *tree, path string) error {
	lines, guard := lineNames(d), t.protectors(d.Relays)
	return eachRow(path, "transfer open close", func(row sheet.Row, name string) {
		open, foundOpen := lines.find(row, "open")
		tie, foundTie := lines.find(row, "close")
		if !foundOpen || !foundTie {
			return
		}
		if point, halfOpen := d.OpenPoints[d.Lines[tie].Name]; halfOpen {
			if index, live := lines.index[draft.Key(point)]; live {
				tie = index
			}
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

// `--propose-transfers` lets the section at each end of each three-phase tie between two feeders be fed from the other end, unless
// it is a feeder's first.
//
//reference:import Services and transfers
func proposeTransfers(d *draft.Draft, t *tree, chosen func(tie int) bool) {
	guard := t.protectors(d.Relays)
	for i, tie := range d.Lines {
		for _, ends := range [][2]int{{tie.From, tie.To}, {tie.To, tie.From}} {
			moved, host := guard[ends[0]], guard[ends[1]]
			if !tie.Open || !chosen(i) || len(tie.Nodes) < 3 || moved == grid.None || host == grid.None {
				continue
			}
			from, to, relay := t.headFeeder(d, guard, moved), t.headFeeder(d, guard, host), d.Relays[moved]
			if from != to && guard[t.upstream(relay)] != grid.None {
				name := d.Unique("transfer", relay.Name+" via "+strings.TrimSuffix(tie.Name, draft.SwitchSuffix))
				d.Transfers = append(d.Transfers, grid.Transfer{Name: name, From: from, To: to, Open: relay.Line, Close: i})
			}
		}
	}
}

// closing finds a transfer that closes a tie.
func closing(d *draft.Draft, tie int) int {
	return slices.IndexFunc(d.Transfers, func(move grid.Transfer) bool { return move.Close == tie })
}

// A relay on a tie is part of the transfers over it, which are proposed if none is given.
//
//reference:import The list of relays
func proposeOverListedTies(d *draft.Draft, t *tree, relays []grid.Relay, listed map[int]sheet.Row) {
	for _, relay := range relays {
		if _, isListed := listed[relay.Line]; !isListed || closing(d, relay.Line) >= 0 {
			continue
		}
		proposeTransfers(d, t, func(tie int) bool { return tie == relay.Line })
		if closing(d, relay.Line) >= 0 {
			d.Note("transfers are proposed over the ties of these relays, since none was given (supply --transfers)", relay.Name)
		}
	}
}

// addTieRelays adds the relays on ties that a transfer closes.
func addTieRelays(d *draft.Draft, t *tree, relays []grid.Relay) {
	kva := through(d.Grid, t)
	for _, relay := range relays {
		if closing(d, relay.Line) < 0 {
			d.LeaveOut("as its line is open and no transfer closes it", relay.Name)
			delete(d.Unset, relay.Name)
			continue
		}
		var loadA float64
		for _, move := range d.Transfers {
			if far := t.beyond[move.Open]; move.Close == relay.Line {
				loadA = max(loadA, ampsOf(kva[far], d.Buses[far].KV))
			}
		}
		relay.Feeder = d.Transfers[closing(d, relay.Line)].From
		complete(d, &relay, loadA)
		d.Relays = append(d.Relays, relay)
	}
}

// head returns the relay that stands first between the source and the given one.
func (t *tree) head(d *draft.Draft, guard []int, relay int) int {
	for guard[t.upstream(d.Relays[relay])] != grid.None {
		relay = guard[t.upstream(d.Relays[relay])]
	}
	return relay
}

func (t *tree) headFeeder(d *draft.Draft, guard []int, relay int) int {
	return d.Relays[t.head(d, guard, relay)].Feeder
}
