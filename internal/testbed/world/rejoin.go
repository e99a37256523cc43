package world

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// LostPower is the reason recorded for whatever a loss of power has ended.
const LostPower = "the machine lost power"

// Left is how a loss of power left the equipment.
type Left struct {
	Groups map[node.ID]plan.Group
	// Moved is set for each switch that was not Home.
	Moved map[node.ID]bool
}

// Rejoin is New and Begin for a machine that lost power at since, after the scenario had begun.
// The weather and the failures went on meanwhile, and are recorded. The faults and transfers of
// that time did not happen. The driver starts those of the Nodes that should be running.
//
// After a loss of power, give the same `play` command again. The machine rejoins the scenario where that has got to, and its
// relays boot on the defaults that they had. Its inverters stay off for up to 14 s, as after any loss of the grid, and a tie
// that was closed opens.
//
//reference:testbed Losing a machine
func Rejoin(now, zero, since time.Duration, left Left, config Config, driver Driver) (*World, error) {
	w := newWorld(now, config, driver)
	w.left = left
	initial := map[int]*timeline.Action{}
	key := func(a *timeline.Action) int {
		if a.Site != nil {
			return a.Site.Site
		}
		return -1
	}
	for i := range w.stream.Initial {
		initial[key(&w.stream.Initial[i])] = &w.stream.Initial[i]
	}
	for !config.Away && w.stream.Due() <= now-zero {
		a := w.stream.Take()
		if a.Site != nil || a.Load != nil {
			*initial[key(&a)] = a
		}
		if at := zero + a.At; a.Site != nil && at > since {
			w.Add(&history.Record{At: at, Kind: history.Change, Node: node.Site(a.Site.Site), Status: a.Site.Status})
		}
	}
	for w.failures.Due() <= now-zero {
		a := w.failures.Take()
		if a.Order != nil && a.Order.Standing != nil {
			record := w.standing[a.Order.Zone].wantStanding(a.Order, zero, zero+a.At)
			if record.At > since && !config.Away {
				w.Add(record)
			}
			continue
		}
		if a.Order != nil {
			w.standing[a.Order.Zone].mode, w.standing[a.Order.Zone].wanted = a.Order.Mode, 1
			if zero+a.At > since && !config.Away {
				w.Add(&history.Record{At: zero + a.At, Kind: history.Ordered, Zone: a.Order.Zone, Text: a.Order.Mode})
			}
			continue
		}
		record, orders := w.Apply(*a.Failure)
		if record.At = now; zero+a.At > since {
			w.Add(&record)
			for _, order := range orders {
				if order.Verb == Wipe || order.Verb == RollBack {
					driver.Obey(order)
				}
			}
		}
	}
	if err := w.build(); err != nil {
		return nil, err
	}
	// The relays lost power too, and leaders elsewhere count on their boot outlasting a lease.
	for _, r := range w.relays {
		r.use(r.PowerOff)
	}
	for id, moved := range left.Moved {
		if moved && w.grid != nil {
			w.grid.Abort(id, LostPower)
		}
	}
	for _, v := range w.inverters {
		v.reconnect()
	}
	for id := range w.devices {
		w.alter(id)
	}
	w.begun, w.again, w.network = true, w.station.Zones[:0:0], config.Timeline.Scenario.Network
	w.Begin(zero)
	return w, nil
}
