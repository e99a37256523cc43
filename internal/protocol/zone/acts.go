package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

var verbs = map[wire.Subject]string{
	wire.WholeZone: "hold", wire.OneRelay: "hold", wire.OneSite: "hold", wire.RestoreOrder: "release",
	wire.OutOrder: "bypass", wire.BackOrder: "reinstate", wire.InServiceOrder: "reinstate", wire.OverrideOrder: "override",
	wire.Abnormal: "abnormal",
}

// actsIn says who has done what in some of a zone's notes, besides ordering modes.
func actsIn(zone int, notes ledger.Book, precedents ledger.Precedents) (acts []node.Act) {
	for _, n := range notes {
		act := node.Act{Did: verbs[n.Subject], ID: n.ID, Deed: n.Deed(), Place: n.Placed, Key: precedents.KeyOf(n, false)}
		switch {
		case act.Did == "":
			continue
		case n.Subject == wire.OneSite:
			act.To = node.Site(n.Index)
		case n.Thing().Subject != wire.WholeZone && n.Subject != wire.OverrideOrder:
			act.To = node.Relay(zone, n.Index)
		}
		if n.Subject == wire.RestoreOrder {
			act.Of = "choice"
		}
		acts = append(acts, act)
		if n.Subject.IsHold() && n.Lifted != 0 {
			act.Did, act.Deed, act.Place, act.Key = "release", n.Lifter.Deed(), n.Lifted, precedents.KeyOf(n, true)
			if n.Subject == wire.Abnormal {
				act.Of = "declaration"
			}
			acts = append(acts, act)
		}
	}
	return acts
}

// deedsIn says which of a log's deeds some of its notes account for: the unbroken run of them up to its last.
func deedsIn(state *ledger.Entry, notes ledger.Book) node.Deeds {
	deeds := node.Deeds{Began: state.Began, After: state.Notes.Count(), Upto: state.Notes.Count()}
	tellsOfLast := func(n wire.Note) bool {
		return slices.Contains([]uint64{n.Placed, n.Started, n.Repeated, n.Lifted}, deeds.After)
	}
	for deeds.After > 0 && slices.ContainsFunc(notes, tellsOfLast) {
		deeds.After--
	}
	deeds.Relearned = deeds.After == 0 && slices.ContainsFunc(notes, ledger.IsRelearned)
	return deeds
}
