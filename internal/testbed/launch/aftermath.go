package launch

import (
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/worker"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// aftermath is what the raw history says was going on when a share died with its machine.
type aftermath struct {
	// last is the time of the latest record, which stands for the time of death; 0 if there is none.
	last      time.Duration
	lastFault int
	// lives counts each node's starts less its deaths.
	lives             map[node.ID]int
	burning           map[[2]int]bool
	left              world.Left
	powered, pickedUp map[node.ID]bool
	// first has each node's earliest start or limit. An inverter shows that it is free before its node starts.
	first map[node.ID]history.Record
}

func readAftermath(w *Work) (*aftermath, error) {
	a := &aftermath{lives: map[node.ID]int{}, burning: map[[2]int]bool{}, powered: map[node.ID]bool{}, pickedUp: map[node.ID]bool{}}
	a.first = map[node.ID]history.Record{}
	a.left = world.Left{Groups: map[node.ID]plan.Group{}, Moved: map[node.ID]bool{}}
	logs, err := w.Logs()
	for i := 0; err == nil && i < len(logs); i++ {
		err = history.Read(logs[i], a.take)
	}
	return a, err
}

func (a *aftermath) take(r *history.Record) error {
	a.last = max(a.last, r.At)
	if first, known := a.first[r.Node]; (r.Kind == history.Start || r.Kind == history.Limited) && (!known || r.At < first.At) {
		a.first[r.Node] = *r
	}
	switch r.Kind {
	case history.Start:
		a.lives[r.Node]++
	case history.Down:
		a.lives[r.Node]--
	case history.Fault:
		a.burning[[2]int{r.Zone, r.ID}], a.lastFault = true, max(a.lastFault, r.ID)
	case history.Cleared:
		delete(a.burning, [2]int{r.Zone, r.ID})
	case history.Active, history.PowerOff:
		if a.powered[r.Node] = r.Kind == history.Active; a.powered[r.Node] {
			a.left.Groups[r.Node] = r.Group
		}
	case history.Pickup, history.Dropout:
		a.pickedUp[r.Node] = r.Kind == history.Pickup
	case history.Moved:
		a.left.Moved[r.Node] = r.Position != plan.Home
	default:
	}
	return nil
}

// close records the end of all that. The simulated grid died too, so its relays lose power,
// its inverters forget their limits, and its faults end.
//
// From a lost machine's last record, its nodes count as down, its relays as without power, and its inverters as unlimited.
//
//reference:testbed Losing a machine
func (a *aftermath) close(log history.Sink) {
	at := a.last + 1
	for _, id := range slices.Sorted(maps.Keys(a.lives)) {
		if a.lives[id] > 0 {
			log.Add(&history.Record{At: at, Kind: history.Down, Node: id})
		}
	}
	for id, powered := range a.powered {
		if a.pickedUp[id] {
			log.Add(&history.Record{At: at, Kind: history.Dropout, Node: id})
		}
		if powered {
			log.Add(&history.Record{At: at, Kind: history.PowerOff, Node: id})
		}
	}
	for id, first := range a.first {
		if first.Kind == history.Limited {
			log.Add(&history.Record{At: at, Kind: history.Limited, Node: id, Level: first.Level})
		}
	}
	for fault := range a.burning {
		log.Add(&history.Record{At: at, Kind: history.Cleared, Zone: fault[0], ID: fault[1], Text: world.LostPower})
	}
}

// Abandon completes the raw history of a share that died and will not be started again.
//
// After the scenario's end, `play` only packs the history. So a machine can also stay lost.
//
//reference:testbed Losing a machine
func Abandon(w *Work) error {
	past, err := readAftermath(w)
	if err != nil {
		return err
	}
	loop, err := host.NewLoop()
	if err != nil {
		return err
	}
	defer loop.Close()
	log, err := worker.CreateLog(loop, filepath.Join(w.Dir, w.newLog()))
	if err != nil {
		return err
	}
	defer log.Close()
	past.close(log)
	loop.Stop(nil)
	return loop.Run()
}
