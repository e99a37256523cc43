package scenario_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/scenarios"
)

const head = "duration = \"10s\"\n[grid]\nfeeders = 2\nrelays = 10\nsites = 4\n"

func write(t *testing.T, dir, name, text string) string {
	path := filepath.Join(dir, name)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// An unknown key or kind, a key of another kind of event, or a value out of range is refused with exit status 2. The error
// names the place, as in `mine.toml: [[event]] 2: rate: must be from 0 to 1e+06, not -1`.
func TestBadFileNamesKeyAndCause(t *testing.T) {
	event := func(fields string) string { return head + "[[event]]\n" + strings.ReplaceAll(fields, "; ", "\n") }
	for text, want := range map[string]string{
		"duration = \n":                                          "bad.toml:1:12",
		"durration = \"1s\"\n" + head:                            "durration: unknown key",
		"duration = \"1s\"\n":                                    "grid: is missing",
		strings.Replace(head, `"10s"`, "10", 1):                  "duration: must be a duration in quotes",
		strings.Replace(head, "relays = 10", "relays = 5", 1):    "[grid] relays: must be from 6 to 120, not 5",
		strings.Replace(head, "= 2", "= 5001", 1):                "[grid] feeders: must be from 1 to 5000",
		head + "agents = 4":                                      "agents: must be 3 or 5",
		head + "[network]\nloss = nan":                           "[network] loss: must be from 0 to 1, not NaN",
		head + "[event]\nkind = \"day\"":                         "event: must be a list of tables",
		event(`kind = "quake"`):                                  `[[event]] 1: kind: "quake" is not one of`,
		event(`kind = "churn"`):                                  "rate: is missing",
		event(`kind = "churn"; rate = -1`):                       "rate: must be from 0",
		event(`kind = "churn"; rate = 1; count = 2`):             "count: unknown key",
		event(`kind = "day"; at = "11s"`):                        "at: 11s is after the run ends",
		event(`kind = "day"; every = "0s"`):                      "every: must be from 1ms",
		event(`kind = "day"; for = "5s"; every = "1ms"`):         "every: more than 1000 repeats",
		event(`kind = "kill"; target = "zone"`):                  `target: "zone" is not one of`,
		event(`kind = "clock"; target = "site"`):                 "step: is missing, and so is drift",
		event(`kind = "cloud_front"; sites = 1; trace = "none"`): "trace: open none",
	} {
		_, err := scenario.Parse("bad.toml", text)
		require.ErrorContains(t, err, "bad.toml")
		require.ErrorContains(t, err, want)
	}
}

func TestFieldsAndDefaults(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, "sun.csv", "kW\r\n400\r\n100\r\n-2\r\n")
	s, err := scenario.Load(write(t, dir, "mine.toml", "\ufeffversion = 1\n"+head+`
[[event]]
kind = "cloud_front"
at = "4s"
sites = 3
trace = "sun.csv"
[[event]]
kind = "partition"
for = "1s"
every = "3s"
target = "zone"
direction = "in"
`))
	require.NoError(t, err)
	require.Equal(t, "mine", s.Name)
	require.Equal(t, []scenario.Event{
		{Kind: scenario.CloudFront, At: 4 * time.Second, For: 6 * time.Second, Sites: 3, Trace: []float64{1, 0.25, 0}},
		{Kind: scenario.Partition, For: time.Second, Every: 3 * time.Second, Target: scenario.Zone, Count: 1, OneWay: true, Direction: scenario.In},
	}, s.Events)
}

func TestGridFromEitherKindOfFile(t *testing.T) {
	dir := t.TempDir()
	generated, err := scenario.ReadGrid(write(t, dir, "generated.toml", head))
	require.NoError(t, err)
	require.NotEmpty(t, generated.Transfers)
	require.NoError(t, generated.WriteFile(filepath.Join(dir, "grid.toml")))

	read, err := scenario.ReadGrid(filepath.Join(dir, "grid.toml"))
	require.NoError(t, err)
	require.Len(t, read.Relays, 10)

	changed, err := scenario.ReadGrid(write(t, dir, "changed.toml", "[grid]\nfile = \"grid.toml\"\nagents = 5\nties = false"))
	require.NoError(t, err)
	require.Equal(t, 5, changed.Feeders[1].Agents)
	require.Empty(t, changed.Transfers)
}

func TestShippedScenariosLoadByName(t *testing.T) {
	names, err := fs.Glob(scenarios.Files, "*.toml")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	for _, file := range names {
		name := strings.TrimSuffix(file, ".toml")
		s, err := scenario.Load(name)
		require.NoError(t, err)
		require.Equal(t, name, s.Name)
	}
}

func FuzzParse(f *testing.F) {
	chaos, err := scenarios.Files.ReadFile("chaos.toml")
	require.NoError(f, err)
	f.Add(string(chaos))
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Contains(text, "trace") {
			t.Skip("it would open files")
		}
		if s, err := scenario.Parse("fuzz.toml", text); err == nil {
			require.Positive(t, s.Duration)
		} else {
			require.ErrorContains(t, err, "fuzz.toml")
		}
	})
}

func TestReorderIsAShareOrAFlag(t *testing.T) {
	for value, share := range map[string]float64{"true": 1, "false": 0, "0.25": 0.25} {
		s, err := scenario.Parse("s.toml", "duration = '1s'\ngrid = {file = 'g.toml'}\nnetwork = {reorder = "+value+"}")
		require.NoError(t, err)
		require.InDelta(t, share, s.Network.Reorder, 0)
	}
}

func TestAKeyIsUsedOrRefused(t *testing.T) {
	const grid = "duration = '1s'\n[grid]\nfeeders = 1\nrelays = 6\nsites = 2\n"
	for rest, want := range map[string]string{
		"plan = 'p'\nscheme = 'fixed'": "cannot go with plan",
		"fire_risk = 0.5":              "fire_risk: unknown key",
		"[[event]]\nkind = 'slow_disk'\ntarget = 'relay'\ndelay = '1s'": `"relay" is not one of`,
		"[[event]]\nkind = 'bad_writes'\nmode = 'lost'\ndelay = '1s'":   "delay: unknown key",
		"[[event]]\nkind = 'mode'\nname = 'fast trip'":                  `no feeder has a mode "fast trip"`,
	} {
		s, err := scenario.Parse("s.toml", grid+rest)
		if err == nil {
			_, _, err = s.BuildToPlay()
		}
		require.ErrorContains(t, err, want)
	}

	s, err := scenario.Parse("s.toml", grid+"dwell = '1m'\ndaily_switches = 5")
	require.NoError(t, err)
	g, err := s.BuildGrid()
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "grid.toml")
	require.NoError(t, g.WriteFile(file))
	s, err = scenario.Parse("s.toml", "duration = '1s'\n[grid]\ndwell = '0s'\ndaily_switches = 0\nwrite_bound = '200ms'\nboot = '0s'\nfile = '"+file+"'")
	require.NoError(t, err)
	g, err = s.BuildGrid()
	require.NoError(t, err)
	require.Zero(t, g.Relays[0].Dwell+g.Relays[0].Spec().Boot, "0 replaces the grid's value too")
	require.Zero(t, g.Relays[0].DailySwitches)
	require.Equal(t, 200*time.Millisecond, g.Relays[0].Spec().WriteBound)
}
