package truegrid

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// permissive keeps all that a grid puts out, and permits whatever a site wishes.
type permissive struct {
	records []history.Record
	feeds   []Feed
}

func (p *permissive) Add(r *history.Record) { p.records = append(p.records, *r) }
func (p *permissive) Feed(f Feed)           { p.feeds = append(p.feeds, f) }

func playAlone(t *testing.T, tl *timeline.Timeline, at *timeline.Station) (*permissive, []timeline.Failure) {
	out := new(permissive)
	g, err := New(0, at, tl.Stream(at), out)
	require.NoError(t, err)
	for _, site := range at.Sites {
		g.Signal(0, &history.Record{Node: node.Site(site.Index), Kind: history.Start})
	}
	g.Begin(0)
	for now, answered := time.Duration(0), 0; now != node.Never; now = g.Step(now) {
		for ; answered < len(out.feeds); answered++ {
			if f := out.feeds[answered]; f.Node.Role() == node.RoleSite {
				g.Signal(now, &history.Record{Node: f.Node, Kind: history.Limited, Level: g.sites[f.Node].Top(), Seq: f.Seq})
			}
		}
	}
	var failures []timeline.Failure
	for stream := tl.Failures(at); stream.Due() != node.Never; {
		failures = append(failures, *stream.Take().Failure)
	}
	return out, failures
}

func TestAStationPlaysTheSameFromItsOwnFile(t *testing.T) {
	s, err := scenario.Parse("all.toml", `duration = "60s"
grid = {feeders = 20, relays = 120, sites = 60}
event = [
  {kind = "churn", rate = 20, skew = 0.5}, {kind = "day"}, {kind = "switching", rate = 1},
  {kind = "short_circuit", rate = 0.5}, {kind = "open_switch", rate = 0.3},
  {kind = "cloud_front", sites = 20, for = "4s", every = "5s"},
  {kind = "mass_trip", fraction = 0.4, at = "9s", for = "3s"}, {kind = "outage", fraction = 0.5, for = "9s"},
  {kind = "kill", target = "relay", count = 30, for = "1s"}, {kind = "pause", target = "site", count = 20, for = "1s"},
  {kind = "kill", target = "agent", count = 20, for = "1s"}, {kind = "wipe", target = "agent", count = 9, for = "1s"},
]`)
	require.NoError(t, err)
	g, p, err := s.Build()
	require.NoError(t, err)
	whole, dir := timeline.New(s, g, p), t.TempDir()
	require.NoError(t, whole.SaveStations(dir))
	kinds := map[history.Kind]bool{}
	for _, station := range whole.Stations[1:] {
		alone, err := timeline.LoadStations(dir, s, []int{station.Index})
		require.NoError(t, err)
		require.Len(t, alone.Stations[0].Part.Grid.Buses, len(station.Part.Buses))
		require.Equal(t, station.Nodes(), alone.Stations[0].Nodes())
		want, wantFailures := playAlone(t, whole, station)
		got, gotFailures := playAlone(t, alone, alone.Stations[0])
		require.Equal(t, want, got)
		require.Equal(t, wantFailures, gotFailures)
		require.NotEmpty(t, gotFailures)
		for _, r := range got.records {
			kinds[r.Kind] = true
		}
	}
	for _, kind := range []history.Kind{history.Change, history.Load, history.Moved, history.Fault} {
		require.True(t, kinds[kind], "no %s was compared", kind)
	}
}
