package rig

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/cable"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/truegrid"
)

// lead is how far ahead of the clock the grid runs, so that a fault's currents are with every relay
// before they flow. It is also how late the grid answers a signal.
const lead = 2 * time.Millisecond

// GridBrief is what a grid process simulates.
type GridBrief struct {
	// Dir holds the stations' files.
	Dir      string             `json:"dir"`
	Scenario *scenario.Scenario `json:"scenario"`
	Stations []int              `json:"stations"`
	// Outage is set if the machine has lost power since the scenario began.
	Outage *Outage `json:"outage,omitempty"`
}

// Outage says where a machine's earlier life left off.
type Outage struct {
	Zero time.Duration `json:"zero"`
	// Since is the time of its last record.
	Since time.Duration `json:"since"`
	// LastFault is the highest number that it gave a fault.
	LastFault int `json:"last_fault"`
}

// grids is a process that simulates some substations.
type grids struct {
	*process
	stations  []*station
	stationOf map[node.ID]*station
	// cables leads to each running relay and site.
	cables    map[node.ID]*cable.Cable
	lastFault int
}

type station struct {
	*truegrid.Grid
	timer *host.Timer
}

func (p *process) becomeGrid() error {
	var brief GridBrief
	if err := files.ReadJSON(p.brief.Grid, &brief); err != nil {
		return err
	}
	t, err := timeline.LoadStations(brief.Dir, brief.Scenario, brief.Stations)
	if err != nil {
		return err
	}
	g := &grids{process: p, stationOf: map[node.ID]*station{}, cables: map[node.ID]*cable.Cable{}}
	for _, at := range t.Stations {
		if err := g.add(t, at, brief.Outage); err != nil {
			return err
		}
	}
	p.obey = g.obey
	if err := cable.Listen(p.Loop, p.brief.Socket, g.accept); err != nil {
		return err
	}
	p.launcher.Send(&News{Listening: true})
	return nil
}

func (g *grids) add(t *timeline.Timeline, at *timeline.Station, outage *Outage) (err error) {
	stream, now := t.Stream(at), host.Now()
	if outage != nil {
		g.lastFault = outage.LastFault
		g.catchUp(stream, outage, now)
	}
	s := new(station)
	if s.Grid, err = truegrid.New(now, at, stream, g); err != nil {
		return err
	}
	s.timer = g.NewTimer(s.step)
	g.stations = append(g.stations, s)
	for _, id := range at.Nodes() {
		g.stationOf[id] = s
	}
	if outage != nil {
		s.Begin(outage.Zero)
	}
	s.step()
	return nil
}

// catchUp makes a stream start from the present. The weather went on during the outage, and is
// recorded; the faults and transfers of that time did not happen.
func (g *grids) catchUp(stream *timeline.Stream, outage *Outage, now time.Duration) {
	place := map[int]int{}
	key := func(a *timeline.Action) int {
		if a.Site != nil {
			return a.Site.Site
		}
		return -1
	}
	for i := range stream.Initial {
		place[key(&stream.Initial[i])] = i
	}
	for stream.Due() <= now-outage.Zero {
		a := stream.Take()
		if a.Site != nil || a.Load != nil {
			stream.Initial[place[key(&a)]] = a
		}
		if at := outage.Zero + a.At; a.Site != nil && at > outage.Since {
			g.Add(&history.Record{At: at, Kind: history.Change, Node: node.Site(a.Site.Site), Status: a.Site.Status})
		}
	}
}

func (g *grids) obey(o *Order) error {
	if o.Drill != nil {
		g.drill(o.Drill)
		return nil
	}
	for _, s := range g.stations {
		s.Begin(o.Zero)
		s.step()
	}
	return nil
}

func (s *station) step() {
	next := s.Step(host.Now() + lead)
	if next != node.Never {
		next -= lead
	}
	s.timer.Set(next)
}

func (g *grids) accept(fd int) {
	var (
		c       *cable.Cable
		started []node.ID
		err     error
	)
	hear := func(signal *equipment.Signal) {
		if signal.Kind == equipment.Started && g.cables[signal.Node] != c {
			g.cables[signal.Node], started = c, append(started, signal.Node)
		}
		// A dead process's last words may be read after its successor's first.
		if s := g.stationOf[signal.Node]; g.cables[signal.Node] == c {
			s.Signal(host.Now()+lead, *signal)
			s.timer.Set(0)
		}
	}
	c, err = cable.Attach(g.Loop, fd, hear, func() {
		for _, id := range started {
			hear(&equipment.Signal{Node: id, At: host.Now(), Kind: equipment.Stopped})
		}
	})
	g.check(err)
}

// Add and Feed make the process its stations' truegrid.Output.
func (g *grids) Add(r *history.Record) {
	if r.ID != 0 {
		r.ID += g.lastFault
	}
	g.log.Add(r)
}

// Feed passes currents or a status to a node, if it runs.
func (g *grids) Feed(f equipment.Feed) {
	// The history is sorted by time alone, so an effect must not share its cause's stamp.
	f.At++
	if c := g.cables[f.Node]; c != nil {
		c.Send(&f)
	}
}
