package commands

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/groups"
	"github.com/epochrelay/epochrelay/internal/planning/studypage"
)

const twoLines = `new circuit.c basekv=11 bus1=s r1=0.1 x1=1 r0=0.1 x0=1
new line.l1 bus1=s bus2=a r1=0.2 x1=0.35 r0=0.5 x0=1.2 length=2 units=km
new line.l2 bus1=a bus2=b r1=0.2 x1=0.35 r0=0.5 x0=1.2 length=2 units=km
new load.town bus1=b kv=11 kw=700 pf=0.95
new tcc_curve.own npts=3 c_array=[1 3 10] t_array=[1 0.3 0.1]
`

// served is the plan of a model that has devices in service.
type served struct {
	gridFile, dir, printed string
	g                      *grid.Grid
	p                      *plan.Plan
}

func planServed(t *testing.T, script string, flags ...string) served {
	t.Helper()
	s := served{gridFile: savedAs(t, "grid.toml", ""), dir: t.TempDir()}
	exitsWith(t, 0, append([]string{"import", savedAs(t, "m.dss", script), "--out", s.gridFile}, flags...)...)
	s.printed = exitsWith(t, 0, "plan", s.gridFile, "--out", s.dir)
	var err error
	s.g, err = grid.ReadFile(s.gridFile)
	require.NoError(t, err)
	s.p, err = plan.Load(filepath.Join(s.dir, plan.FileName))
	require.NoError(t, err)
	return s
}

// changes names what the plan changes in each device, its sense of direction aside.
func (s served) changes() (names []string) {
	for _, relay := range s.g.Relays {
		if planned := s.p.Zones[relay.Feeder].RelayNamed(relay.Name); relay.InService != nil {
			was := *relay.InService
			was.Fuse = planned.Settings(planned.Default()).Fuse
			names = append(names, relay.Name+": "+strings.Join(was.Changes(planned.Settings(planned.Default())), " "))
		}
	}
	return names
}

func (s served) study(t *testing.T) string {
	t.Helper()
	_, table, found := strings.Cut(textOf(t, filepath.Join(s.dir, studypage.FileName)), "What the plan changes")
	require.True(t, found)
	table, _, _ = strings.Cut(table, "</table>")
	return table
}

func relays(head, far string) string {
	return twoLines + "new relay.head monitoredobj=line.l1 shots=1 phasecurve=own groundcurve=own " + head +
		"\nnew recloser.far monitoredobj=line.l2 shots=2 numfast=0 recloseintervals=[5] phasedelayed=own grounddelayed=own " + far
}

const (
	soundHead = "phasetrip=300 groundtrip=120 tdphase=5 tdground=5"
	soundFar  = "phasetrip=200 groundtrip=80"
)

func TestAPlanKeepsWhatItCanProveOfTheSettingsInService(t *testing.T) {
	for _, c := range []struct {
		head, far, why string
		want           []string
	}{
		{soundHead, soundFar, "", []string{"head: ", "far: "}},
		{soundHead + " phasetrip=30", soundFar, "phase, direction, since it has a phase pickup of 30 A, but can see", []string{"head: phase", "far: "}},
		{soundHead + " tdphase=1.2 tdground=1.2", soundFar, "trail", []string{"head: phase ground", "far: "}},
		{soundHead, soundFar + " groundtrip=2", "pickup in secondary amps is 0.025", []string{"head: ", "far: ground"}},
		// It clears its own faults in time, but no backup could wait for it.
		{soundHead, soundFar + " phasedelayed=definite grounddelayed=definite tdphdelayed=1.9 tdgrdelayed=1.9", "gave way to a backup", []string{"head: ", "far: phase ground"}},
	} {
		s := planServed(t, relays(c.head, c.far))
		require.Equal(t, c.want, s.changes(), c.head+" "+c.far)
		require.Contains(t, s.study(t), c.why)
		exitsWith(t, 0, "verify", s.gridFile, "--groups", filepath.Join(s.dir, groups.FileName))
		exitsWith(t, 0, "plan", s.gridFile, "--keep", filepath.Join(s.dir, plan.FileName), "--out", t.TempDir())
	}
}

func TestSettingsInServiceCostNoSpeedOfAFastTrip(t *testing.T) {
	s := planServed(t, relays(soundHead, soundFar), "--fire-risk")
	require.Equal(t, []string{"head: ", "far: "}, s.changes())
	require.Contains(t, s.printed, "0 of 2 devices in service. These keep theirs, but their sense of direction changes: head, far.")
	require.Regexp(t, `(?s)>phase: 200 A, own × 1; ground: 80 A, own × 1; recloses after \[5\] s<.{0,200}>(phase: [^<;]*; ground: [^<;]*|does not trip)<`, s.study(t))

	dir := t.TempDir()
	require.Contains(t, exitsWith(t, 0, "plan", s.gridFile, "--afresh", "--out", dir), "The plan changes the settings of 2 of 2 devices in service: head, far.")
	fresh, err := plan.Load(filepath.Join(dir, plan.FileName))
	require.NoError(t, err)
	longestS := func(zone *plan.Zone) float64 { seconds, _ := zone.Longest(zone.ForFastTrip()); return seconds }
	require.LessOrEqual(t, longestS(s.p.Zones[0]), longestS(fresh.Zones[0]))
	s.p = fresh
	require.Equal(t, []string{"head: phase ground", "far: phase ground"}, s.changes())
}

func TestARelayOfAStatedTypeKeepsNoCurveThatTheTypeLacks(t *testing.T) {
	s := planServed(t, relays(soundHead, soundFar), "--relay-type", "wide-range")
	require.Equal(t, []string{"head: phase ground", "far: phase ground"}, s.changes())
	require.Contains(t, s.study(t), "it has no curve")
}

func TestAListGivesSettingsInService(t *testing.T) {
	const list = "relay,line,kind,directional,curve,pickup_a,tms,ground_curve,ground_pickup_a,ground_tms\nhead,l1,adaptive,no,iec-vi,300,0.2,iec-vi,60,0.3\n"
	s := planServed(t, twoLines, "--relays", savedAs(t, "r.csv", list))
	require.Contains(t, s.printed, "The plan changes the settings of 0 of 1 device in service. The study")
	unsaid := savedAs(t, "r.csv", strings.Replace(list, "adaptive", "", 1))
	require.Contains(t, exitsWith(t, 2, "import", savedAs(t, "m.dss", twoLines), "--relays", unsaid, "--out", savedAs(t, "g.toml", "")), "or else adaptive")
}

func TestALinkThatBlowsOnLoadIsReplacedAndNamed(t *testing.T) {
	script := twoLines + "new fuse.lateral monitoredobj=line.l2 ratedcurrent=10"
	s := planServed(t, script)
	fuse := s.g.Relays[len(s.g.Relays)-1]
	require.Equal(t, "10T 50T", string(protection.LinkOf(&fuse.InService.Phase)+" "+protection.LinkOf(&fuse.Fixed.Phase)))
	require.Contains(t, s.printed, "a plan holds only once they are replaced (--keep-settings keeps them): lateral (10T by 50T)")
	require.Contains(t, s.study(t), "the link must be replaced, since it has a phase pickup of 19.5 A")

	fuse.Fixed, _ = protection.Link("40T").Settings()
	s.g.Relays[len(s.g.Relays)-1] = fuse
	require.NoError(t, s.g.WriteFile(s.gridFile))
	exitsWith(t, 1, "plan", s.gridFile, "--out", t.TempDir()) // so it is the smallest that will do

	exitsWith(t, 0, "import", savedAs(t, "m.dss", script), "--keep-settings", "--fresh", "--out", s.gridFile)
	require.Contains(t, exitsWith(t, 1, "plan", s.gridFile, "--out", t.TempDir()), "lateral, group 1, has a phase pickup of 19.5 A")

	require.Contains(t, planServed(t, script+" fusecurve=own").printed, "lateral (its own by 50T)")
	heavy := planServed(t, script+"\nedit load.town kw=9000")
	require.Contains(t, heavy.printed, "lateral (10T by a relay)")
}
