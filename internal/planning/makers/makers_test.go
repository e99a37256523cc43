package makers_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/makers"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func recloser() protection.Settings {
	fast := protection.Shot{Phase: protection.Element{Curve: protection.U5, PickupA: 400, TMS: 0.5}}
	return protection.Settings{
		Phase:     protection.Element{Curve: protection.U3, PickupA: 400, TMS: 1.25, BackstopS: 2, Stages: []protection.Stage{{PickupA: 3000, DelayS: 0.05}}},
		Ground:    protection.Element{Curve: protection.IECVery, PickupA: 120, TMS: 0.2},
		Reclosing: &protection.Reclosing{OpenS: []float64{2, 10}, Fast: []protection.Shot{fast, fast}},
	}
}

func leased() plan.Relay {
	return plan.Relay{Name: "R1", Stamp: 4711, Ladder: []protection.Settings{recloser(), recloser()}, Timeout: time.Second, Stagger: time.Second}
}

func alone(r plan.Relay) []makers.Relay {
	return makers.Relays(&plan.Plan{Zones: []*plan.Zone{{Name: "F", Relays: []plan.Relay{r}}}}, &grid.Grid{Relays: []grid.Relay{{Name: r.Name, CTRatio: 1000, Groups: 3}}})
}

func put(t *testing.T, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

type maker struct {
	*testing.T
	makers.Templates
}

func using(t *testing.T, choices ...string) maker {
	templates, err := makers.ReadTemplates(choices, nil)
	require.NoError(t, err)
	return maker{t, templates}
}

func (m maker) export(r plan.Relay) string {
	var out strings.Builder
	_, _, err := m.Export(&out, alone(r))
	require.NoError(m, err)
	return out.String()
}

func (m maker) differences(r plan.Relay, name, text string) []makers.Difference {
	found, err := makers.ReadFound([]string{put(m.T, name, text)})
	require.NoError(m, err)
	c, err := m.Compare(alone(r), found, true)
	require.NoError(m, err)
	return c.Differences
}

// A value that the relay needs, and that the template does not name, is listed under the plan's name, and must be found like any
// other. What the plan does not use is listed as off only if the template names it.
func TestValuesAreInTheMakersUnitsAndNoneIsDropped(t *testing.T) {
	text := using(t, "sel-351r").export(leased())
	for _, row := range []string{
		",stamp,4711,", ",timeout_s,1,s", "1,51P2P,0.4,secondary A", "1,51P1C,U5,", "1,51G2C,C2,", "1,51G1P,OFF,", "1,67P2D,3,cycles",
		"1,79OI2,600,cycles", "1,79OI3,0,", "1,phase.backstop_s,2,s", "1,fast_shots,2,", "1,directional,yes,", "3,51P2TD,1.25,",
	} {
		require.Contains(t, text, "F,R1,"+row)
	}
}

// A value differs if its first nine digits do, or if it is empty or missing. One that is found twice must be right twice. A relay
// that is missing, or that the plan lacks, is a difference too.
func TestAnyOneValueThatIsChangedOrMissingIsTheOneDifference(t *testing.T) {
	for _, m := range []maker{using(t), using(t, "sel-351r"), using(t, "sel-651r")} {
		rows := strings.SplitAfter(m.export(leased()), "\n")
		require.Empty(t, m.differences(leased(), "a.csv", strings.Join(rows, "")))
		for i := 1; i < len(rows)-1; i++ {
			cells := strings.Split(rows[i], ",")
			with := func(value string) string { return strings.Join(slices.Replace(slices.Clone(cells), 4, 5, value), ",") }
			slipped := cells[4] + "001"
			if !strings.Contains(slipped, ".") {
				slipped = cells[4] + ".0001"
			}
			for _, row := range []string{"", with(""), with(slipped), with(slipped) + rows[i], rows[i] + with(slipped)} {
				differences := m.differences(leased(), "a.csv", strings.Join(slices.Replace(slices.Clone(rows), i, i+1, row), ""))
				require.Len(t, differences, 1, "%s as %s", rows[i], row)
				require.Equal(t, cells[3], differences[0].Setting)
			}
		}
	}
}

// The stamp stays the same here, as it does when a value is mistyped.
func TestWhateverTheStampDigestsIsComparedBothWays(t *testing.T) {
	m := using(t)
	for i, change := range []func(*plan.Relay, *protection.Settings){
		func(r *plan.Relay, _ *protection.Settings) { r.Timeout += time.Millisecond },
		func(r *plan.Relay, _ *protection.Settings) { r.Stagger = 0 },
		func(_ *plan.Relay, s *protection.Settings) { s.Fuse = true },
		func(_ *plan.Relay, s *protection.Settings) { s.ReverseGround = s.Ground },
		func(_ *plan.Relay, s *protection.Settings) { s.Phase.AdderS = 0.1 },
		func(_ *plan.Relay, s *protection.Settings) { s.Phase.BackstopS = 0 },
		func(_ *plan.Relay, s *protection.Settings) { s.Phase.Stages = nil },
		func(_ *plan.Relay, s *protection.Settings) { s.Reclosing = nil },
		func(_ *plan.Relay, s *protection.Settings) { s.Reclosing.Fast = s.Reclosing.Fast[:1] },
		func(_ *plan.Relay, s *protection.Settings) { s.Reclosing.Fast[1].Phase.TMS++ },
	} {
		other := leased()
		change(&other, &other.Ladder[0])
		require.NotEmpty(t, m.differences(leased(), "a.csv", m.export(other)), i)
		require.NotEmpty(t, m.differences(other, "a.csv", m.export(leased())), i)
	}
	require.NotEmpty(t, m.differences(leased(), "a.csv", strings.Replace(m.export(leased()), "primary A", "secondary A", 1)))
}

// A relay's own listing is saved as `RELAY.txt`. It has `NAME = VALUE` or `NAME := VALUE`, several to a line, or `NAME,"VALUE"`. A
// line such as `Group 2`, `[2]` or `[S2]` starts a group.
func TestARelaysOwnListingIsRead(t *testing.T) {
	const listing = "=>SHO 1\r\n\x02Group 1\r\nRID =MILL ROAD   CTR = 1000.0\r\n51P1P = OFF  51G1P = off  51P2P = OFF\r\n51G2P := 0.120  51G2C = C2  51G2TD= 0.20\r\n" +
		"51G2RS= N 51G2CT= 0.00 51G2MR= 0.00\r\n50P2P = OFF 50G2P = OFF\r\n[1]\r\n79OI1,\"0.00\"\x1c\r\n79OI2=0 79OI3=0 79OI4=0\r\n"
	m, r := using(t, "sel-351r"), plan.Relay{Name: "R1", WriteBound: time.Second, Ladder: []protection.Settings{{Ground: recloser().Ground, Fuse: true}}}
	require.Empty(t, m.differences(r, "R1.TXT", listing))
	require.Regexp(t, `^R1, group 1, 51G2TD: planned 0.2, found 2 \(.*R1.txt:5\)$`, m.differences(r, "R1.txt", strings.Replace(listing, "0.20", "2.0", 1))[0].String())
	require.Len(t, m.differences(r, "R1.txt", strings.Replace(listing, "[1]", "[2]", 1)), 4)
	require.Len(t, m.differences(r, "R1.txt", strings.Replace(listing, "[1]", "=>SHO 2", 1)), 8, "each is missing, and is found in no group")
	require.Len(t, m.differences(r, "R2.txt", listing), 1)
}

// **A template of settings** has a key `version`. The samples are the templates that ship.
func TestATemplateIsRefusedForWhatItCannotMean(t *testing.T) {
	for keys, cause := range map[string]string{
		`value = "phase.pickup"`:                          "has no value",
		`value = "phase.tms", unit = "s"`:                 "its unit must be",
		`value = "open1_s", unit = "cycles"`:              "need hz",
		`value = "open1_s", per = "relay"`:                "differs between groups",
		`value = "open1_s", fixed = "1"`:                  "either value",
		`fixed = "1" }, { name = "x", fixed = "2"`:        "another setting",
		`value = "phase.curve"`:                           `no word for "u3"`,
		`value = "phase.tms", step = 0.1`:                 "steps of 0.1",
		`value = "phase.stage1_s", unit = "ms", min = 60`: "cannot be 50",
	} {
		templates, err := makers.ReadTemplates([]string{put(t, "t.toml", "version = 1\nsetting = [{ name = \"X\", "+keys+" }]")}, nil)
		if err == nil {
			_, _, err = templates.Export(new(strings.Builder), alone(leased()))
		}
		require.ErrorContains(t, err, cause)
	}
}

// A group's value must be found under its group.
func TestAGroupsValueThatIsFoundInNoGroupIsADifference(t *testing.T) {
	m := using(t, "sel-351r")
	differences := m.differences(leased(), "a.csv", m.export(leased())+"F,R1,,51P2TD,9,,\n")
	require.Len(t, differences, 1)
	require.Contains(t, differences[0].String(), "R1, 51P2TD: planned a value in each group, found 9 in no group")
}
