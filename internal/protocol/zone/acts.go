package zone

import (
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
func actsIn(zone int, notes ledger.Book) (acts []node.Act) {
	for _, n := range notes {
		act := node.Act{Did: verbs[n.Subject], ID: n.ID, Deed: n.Deed()}
		switch {
		case act.Did == "":
			continue
		case n.Subject == wire.OneSite:
			act.To = node.Site(n.Index)
		case n.Thing().Subject != wire.WholeZone && n.Subject != wire.OverrideOrder:
			act.To = node.Relay(zone, n.Index)
		}
		acts = append(acts, act)
		if n.Subject.IsHold() && n.Lifted != 0 {
			act.Did, act.Deed = "release", n.Lifter.Deed()
			acts = append(acts, act)
		}
	}
	return acts
}
