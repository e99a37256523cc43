package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/scenarios"
)

// Version is that of the scenario format.
//
// A file's `version` is 1, and may be left out.
//
//reference:scenarios The file
const Version = 1

// MostServers is far more than any utility has.
const MostServers = 1000

// Limits of a scenario file.
const (
	longestRun   = 31 * 24 * time.Hour
	longestDelay = time.Minute
	mostEvents   = 10_000
	mostGroups   = 64
	mostFeeders  = 5000
	// Each is an average over the feeders.
	leastFeederRelays = 3
	mostFeederRelays  = 60
	mostFeederSites   = 100
)

// Load reads and checks a scenario file. Where there is no such file, the name of a shipped
// scenario will do.
func Load(path string) (*Scenario, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

func readText(path string) (string, error) {
	text, err := files.ReadText(path)
	// A directory of that name is most likely the output of an earlier run.
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EISDIR) {
		if shipped, missing := scenarios.Files.ReadFile(path + ".toml"); missing == nil {
			return string(shipped), nil
		}
	}
	return text, err
}

// Parse checks a scenario's text. Path names it in errors, and the files that it refers
// to are looked for beside it.
func Parse(path, text string) (*Scenario, error) {
	values, err := decode(path, text)
	if err != nil {
		return nil, err
	}
	return fromValues(path, values)
}

func fromValues(path string, values map[string]any) (*Scenario, error) {
	s := &Scenario{Path: path}
	if err := s.read(&table{values: values}); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

func decode(path, text string) (map[string]any, error) {
	var values map[string]any
	err := files.DecodeTOML(path, text, &values)
	return values, err
}

func (s *Scenario) read(t *table) error {
	t.whole("version", Version, Version)
	s.Name = cmp.Or(t.text("name"), strings.TrimSuffix(filepath.Base(s.Path), ".toml"))
	s.Seed = t.seed()
	s.Duration = t.duration("duration", time.Millisecond, longestRun)
	s.Load = t.share("load")
	s.LoadSpell = t.duration("load_spell", time.Millisecond, longestRun)
	s.StarvedSpell = t.duration("starved_spell", time.Millisecond, longestRun)
	s.Servers = t.whole("servers", 1, MostServers)
	grid, network, links, operation := t.child("grid"), t.child("network"), t.child("links"), t.child("operation")
	events, _ := typed[[]any](t, "event", "a list of tables, each written [[event]]")
	t.require("duration", "grid")
	if len(events) > mostEvents {
		t.fail("event", "there are %d, and the limit is %d", len(events), mostEvents)
	}
	s.readGrid(grid)
	s.Network = readNetwork(network)
	s.Links = Links{NAT: links.share("nat"), Metered: links.share("metered"), Served: links.share("served"), Standby: links.share("standby"), Quiet: links.share("quiet")}
	s.Links.Unaware = links.share("unaware")
	s.Links.readErrands(links)
	s.Links.readPath(links)
	s.readOperation(operation)
	if s.Links.Standby > 0 && s.Operation.Kind != "" {
		links.fail("standby", "cannot go with an [operation]")
	}
	if err := cmp.Or(t.close(), grid.close(), network.close(), links.close(), operation.close()); err != nil {
		return err
	}
	for i, values := range events {
		fields, ok := values.(map[string]any)
		if !ok {
			return fmt.Errorf("event %d: must be a table, written [[event]], not %s", i+1, describe(values))
		}
		event, err := s.readEvent(&table{place: fmt.Sprintf("[[event]] %d: ", i+1), values: fields})
		if err != nil {
			return err
		}
		s.Events = append(s.Events, event)
	}
	return nil
}

func (s *Scenario) readGrid(t *table) {
	g := &s.Grid
	g.File, g.Plan = s.beside(t.text("file")), s.beside(t.text("plan"))
	g.Feeders = t.whole("feeders", 1, mostFeeders)
	if feeders := int64(g.Feeders); g.File == "" {
		t.require("feeders", "relays", "sites")
		g.Relays = t.whole("relays", leastFeederRelays*feeders, mostFeederRelays*feeders)
		g.Sites = t.whole("sites", 0, mostFeederSites*feeders)
		g.Seed = t.seed()
		profile := choice(t, "profile", "mixed", "fused")
		g.Mixed, g.Fused = profile != "", profile == "fused"
		if g.Mixed {
			share := func(key string) *float64 { return given(t, key, t.share(key)) }
			g.FireRisk, g.Islands, g.Machines = share("fire_risk"), share("islands"), share("machines")
		}
	} else if t.has("feeders") {
		t.fail("feeders", "shapes a generated grid, so it cannot go with file")
	}
	g.NoTies = !t.flag("ties") && t.has("ties")
	g.DeadTransfer, g.AcceptBlind = t.flag("dead_transfer"), t.flag("accept_blind")
	g.Groups = t.whole("groups", 1, mostGroups)
	if g.Agents = t.whole("agents", 3, 5); g.Agents == 4 {
		t.fail("agents", "must be 3 or 5, not 4")
	}
	g.SwitchTime = t.duration("switch_time", 0, 10*time.Second)
	if t.has("switch_time") {
		g.SwitchTime = max(g.SwitchTime, time.Nanosecond) // 0 would stand for the default
	}
	g.Gateway = choice(t, "gateway", grid.Watchdog, grid.Plain)
	g.Dwell = given(t, "dwell", t.duration("dwell", 0, 24*time.Hour))
	g.DailySwitches = given(t, "daily_switches", t.whole("daily_switches", 0, 1_000_000))
	g.WriteBound, g.Boot = t.duration("write_bound", 5*time.Millisecond, 30*time.Second), given(t, "boot", t.duration("boot", 0, time.Minute))
	g.Remote, g.Obey, g.ReadsRestart = t.share("remote"), t.duration("obey", 0, time.Second), t.flag("reads_restart")
	g.KeptOff, g.Shared = t.flag("kept_off"), !t.flag("sole_writer") && t.has("sole_writer")
	g.Control = choice(t, "control", "permit", "nameplate", "report")
	g.Scheme = choice(t, "scheme", planner.Schemes()...)
	g.EveryGroup = t.flag("every_group")
	for _, key := range []string{"scheme", "every_group"} {
		if t.has(key) && t.has("plan") {
			t.fail(key, "says how to plan the grid, so it cannot go with plan")
		}
	}
}

func readNetwork(t *table) Network {
	return Network{
		Delay:     t.duration("delay", 0, longestDelay),
		Jitter:    t.duration("jitter", 0, longestDelay),
		Loss:      t.share("loss"),
		Duplicate: t.share("duplicate"),
		Reorder:   t.shareOrFlag("reorder"),
	}
}

// beside resolves a path that the scenario names.
func (s *Scenario) beside(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(s.Path), path)
}

func (l *Links) readPath(t *table) {
	l.Path, l.Tags = choice(t, "path", FrontEnd, Events, InParts), t.flag("tags")
	l.Copied = t.flag("copied")
	if l.Path != "" && l.Standby+l.Quiet > 0 {
		t.fail("path", "cannot go with standby or quiet")
	}
}

func (l *Links) readErrands(t *table) {
	l.ErrandsEvery = t.duration("errands_every", 10*time.Millisecond, longestRun)
}
