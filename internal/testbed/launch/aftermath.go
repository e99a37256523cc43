package launch

import (
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/rig"
)

const lostPower = "the machine lost power"

// aftermath is what the raw history says was going on when a share died with its machine.
type aftermath struct {
	// last is the time of the latest record, which stands for the time of death; 0 if there is none.
	last      time.Duration
	lastFault int
	// lives counts each node's starts less its deaths.
	lives   map[node.ID]int
	burning map[[2]int]bool
	// moved says whether each transfer was last seen closed.
	moved map[node.ID]bool
}

func readAftermath(w *Work) (*aftermath, error) {
	a := &aftermath{lives: map[node.ID]int{}, burning: map[[2]int]bool{}, moved: map[node.ID]bool{}}
	logs, err := w.Logs()
	for i := 0; err == nil && i < len(logs); i++ {
		err = history.Read(logs[i], a.take)
	}
	return a, err
}

func (a *aftermath) take(r *history.Record) error {
	a.last = max(a.last, r.At)
	switch r.Kind {
	case history.Start:
		a.lives[r.Node]++
	case history.Down:
		a.lives[r.Node]--
	case history.Fault:
		a.burning[[2]int{r.Zone, r.ID}], a.lastFault = true, max(a.lastFault, r.ID)
	case history.Cleared:
		delete(a.burning, [2]int{r.Zone, r.ID})
	case history.Moved:
		a.moved[r.Node] = r.Level > 0
	default:
	}
	return nil
}

// close records the end of all that. The simulated grid died too, so its faults end and its ties
// open.
func (a *aftermath) close(log history.Sink) {
	at := a.last + 1
	for _, id := range slices.Sorted(maps.Keys(a.lives)) {
		if a.lives[id] > 0 {
			log.Add(&history.Record{At: at, Kind: history.Down, Node: id})
		}
	}
	for fault := range a.burning {
		log.Add(&history.Record{At: at, Kind: history.Cleared, Zone: fault[0], ID: fault[1], Text: lostPower})
	}
	for id, closed := range a.moved {
		if closed {
			log.Add(&history.Record{At: at, Kind: history.Moved, Node: id, Text: lostPower})
			log.Add(&history.Record{At: at, Kind: history.Change, Node: id})
		}
	}
}

// Abandon completes the raw history of a share that died and will not be started again.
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
	log, err := rig.CreateLog(loop, filepath.Join(w.Dir, w.newLog()))
	if err != nil {
		return err
	}
	defer log.Close()
	past.close(log)
	loop.Stop(nil)
	return loop.Run()
}
