package importer

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

const (
	fleetTypes = `version = 1
[[curve]]
name = "own"
points = [[1.5, 9], [20, 0.25]]
[[relay_type]]
name = "fleet"
curves = [{ curve="iec-ei", tms={min=0.05, max=1} }, { curve="own", tms={min=0.05, max=1} }]
pickup_a = {min=0.1, max=16}
groups = 6
blind = "12ms"
`
	fleetRelays = "relay,line,type,kind,ct_ratio,curve,pickup_a,tms,open1_s\nCB,head,,,,,,,2\nCB2,other,fleet\nR,tail,,fixed,80,own,120,0.2\n"
)

// importing is one user's files.
type importing struct {
	t          *testing.T
	model, out string
	Options
}

func newImporting(t *testing.T) *importing {
	i := &importing{t, save(t, "m.dss", editable), save(t, "grid.toml", ""), Options{RelayList: save(t, "r.csv", fleetRelays), TypeFile: save(t, "t.toml", fleetTypes)}}
	g, _ := read(t, i.model, i.Options)
	require.NoError(t, g.WriteFile(i.out))
	return i
}

func (i *importing) edit(path, was, is string) {
	text, err := os.ReadFile(path)
	require.NoError(i.t, err)
	require.Contains(i.t, string(text), was)
	require.NoError(i.t, os.WriteFile(path, []byte(strings.Replace(string(text), was, is, 1)), 0o600))
}

func (i *importing) again() (notes string, err error) {
	i.Earlier, err = grid.ReadAsWritten(i.out)
	require.NoError(i.t, err)
	g, list, err := Read(i.model, i.Options)
	if err != nil {
		return "", err
	}
	return strings.Join(list, "\n"), g.WriteFile(i.out)
}

func (i *importing) mustAgain() string {
	notes, err := i.again()
	require.NoError(i.t, err)
	return notes
}

func (i *importing) grid() *grid.Grid {
	g, err := grid.ReadFile(i.out)
	require.NoError(i.t, err)
	return g
}

const dairy = "[[site]]\nname = 'dairy'\nbus = 'd'\nkind = 'machine'\nkva = 4000\nkv = 12.47\nx_pu = 0.15\nx0_pu = 0.1\ncontrol = 'nameplate'\n[imported]"

func TestTypesAndGenerationOutlastNewImports(t *testing.T) {
	for _, edit := range [][2]string{
		{"name = 'R'\n", "name = 'R'\ntype = 'fleet'\n"}, {"[[relay]]\nname = 'CB'\n", "[[relay]]\nname = 'CB'\ntype = 'fleet'\n"},
		{"version = 1\n", "version = 1\ndefault_type = 'fleet'\nleft_out = ['the quarry']\n"}, {"'12ms'", "'800ms'"}, {"[20.0, 0.25]", "[20.0, 0.5]"},
		{"kva = 100.0", "kva = 3000.0"}, {"[imported]", dairy},
		{"feeder = 'CB'\nline = 'spur'", "feeder = 'lane'\nline = 'spur'"},
	} {
		i := newImporting(t)
		if i.edit(i.out, edit[0], edit[1]); strings.Contains(edit[1], "lane") {
			i.edit(i.out, "[imported]", "[[feeder]]\nname = 'lane'\nagents = 5\n[imported]")
		}
		want := i.grid()
		for range 3 {
			require.Contains(t, i.mustAgain(), "is kept", edit)
			require.Equal(t, []any{want.Digest(), want.LeftOut}, []any{i.grid().Digest(), i.grid().LeftOut}, edit)
		}
	}
}

func TestRelaysFollowTheTypesThatTheyWereGiven(t *testing.T) {
	i := newImporting(t)
	i.edit(i.out, "version = 1\n", "version = 1\ndefault_type = 'fleet'\n")
	i.edit(i.out, "[[relay]]\nname = 'CB'\n", "[[relay]]\nname = 'CB'\ntype = 'fleet'\n")
	i.mustAgain()
	i.edit(i.RelayList, "CB2,", "New,stub\nCB2,")
	i.edit(i.TypeFile, "12ms", "900ms")
	i.mustAgain()
	for _, name := range []string{"CB", "CB2", "New"} {
		relay := relaysByName(i.grid())[name]
		require.Equal(t, "fleet 900ms", fmt.Sprint(relay.Type.Name, " ", relay.SwitchTime), name)
	}
}

func TestAnImportThatWouldLoseProtectionOrGenerationIsRefused(t *testing.T) {
	i := newImporting(t)
	i.edit(i.out, "[imported]", dairy)
	i.edit(i.out, "name = 'R'\n", "name = 'R'\ntype = 'fleet'\n")
	i.edit(i.model, "bus2=d", "bus2=e")
	i.edit(i.RelayList, "R,tail", "R9,tail")
	_, err := i.again()
	require.ErrorContains(t, err, "site dairy has no place now\n  type of relay R has no place now")
}

func TestEachLostEditOfTheNetworkIsNamed(t *testing.T) {
	i := newImporting(t)
	g := i.grid()
	for l := range g.Lines {
		g.Lines[l].LengthKm = 7
	}
	g.Loads[0].Name = "works"
	require.NoError(t, g.WriteFile(i.out))
	notes := i.mustAgain()
	require.Equal(t, len(g.Lines), strings.Count(notes, "(length_km = 7)"))
	require.Contains(t, notes, "load works")
	require.Contains(t, notes, "are back: load mill")
	require.NotContains(t, i.mustAgain(), "earlier grid")
}

func (i *importing) useFirstMarks() {
	text, err := os.ReadFile("testdata/first-marks.toml")
	require.NoError(i.t, err)
	i.out = save(i.t, "grid.toml", string(text))
}

func TestAGridWithTheFirstMarksLosesNoEdit(t *testing.T) {
	first := func(was, is string) *importing {
		i := newImporting(t)
		i.useFirstMarks()
		i.edit(i.out, was, is)
		return i
	}
	for _, edit := range [][2]string{{"", ""}, {"[imported]", dairy}, {"kva = 100.0", "kva = 3000.0"}, {"name = 'R'\n", "name = 'R'\ntype = 'fleet'\n"}} {
		i := first(edit[0], edit[1])
		want := i.grid().Digest()
		for range 2 {
			i.mustAgain()
			require.Equal(t, want, i.grid().Digest(), edit)
		}
	}
	_, err := first("'12ms'", "'800ms'").again()
	require.ErrorContains(t, err, "relay_type fleet differs")
}

// otherValues lists some that a field might be given.
func otherValues(v reflect.Value) (others []any) {
	switch own := v.Interface().(type) {
	case bool:
		return []any{!own}
	case float64:
		return []any{own * 1.01, own + 0.01, own + 1.5}
	case string:
		return []any{"other", grid.Permit, grid.Plain, grid.BlowFuses, "roof"}
	case []float64:
		return []any{[]float64{3}}
	case [][]float64:
		return []any{grid.Balanced(0.5, 0.9)}
	case []grid.Winding:
		changed := slices.Clone(own)
		changed[0].RPercent++
		return []any{changed}
	}
	if v.CanInt() {
		return []any{v.Int() + 1, v.Int() - 1, v.Int() + 2}
	}
	fuse, _ := protection.Link("40K").Settings()
	return []any{
		grid.Battery, protection.Link("10K"), new(false), fuse, grid.WideRangeType(), &grid.Sequences{X1Ohm: 3, X0Ohm: 3}, &grid.Leg{grid.A, grid.B},
		[]grid.Node{grid.B, grid.C, grid.A}, []grid.Leg{{grid.A, grid.Ground}}, protection.SourceTrips{PhasePU: 1.1, PhaseS: 2},
	}
}

// Each field of each kind of entry is changed in turn, so a field that the grid gains is tried too.
func TestNoEditOfAnyFieldVanishes(t *testing.T) {
	i := newImporting(t)
	i.edit(i.out, "[imported]", dairy)
	i.edit(i.out, "name = 'mill'\n", "name = 'mill'\nstart_kva = 900\n")
	g := i.grid()
	g.Transfers = []grid.Transfer{{Name: "over", From: 0, To: 1, Open: 1, Close: 5}}
	g.Groundings, g.Islands = []grid.Grounding{{Name: "zigzag", Bus: 1, X0Ohm: 20}}, []grid.Island{grid.NewIsland("town", 0, 0, 2, 900, 12.47)}
	require.NoError(t, g.WriteFile(i.out))
	i.mustAgain()
	entries := func(g *grid.Grid, list string) (all []reflect.Value) {
		if list == "Limits" {
			return []reflect.Value{reflect.ValueOf(&g.Limits).Elem()}
		}
		for _, entry := range reflect.ValueOf(g).Elem().FieldByName(list).Seq2() {
			all = append(all, entry)
		}
		return all
	}
	edited := func(list string, field int) *grid.Grid {
		g := i.grid()
		for _, entry := range entries(g, list) {
			at := entry.Field(field)
			was := reflect.ValueOf(at.Interface())
			for _, other := range otherValues(at) {
				if value := reflect.ValueOf(other); value.CanConvert(at.Type()) {
					if at.Set(value.Convert(at.Type())); !reflect.DeepEqual(at.Interface(), was.Interface()) && g.Validate() == nil && fault.Check(g) == nil {
						return g
					}
				}
			}
			at.Set(was)
		}
		return nil
	}
	var untried []string
	for list := range reflect.TypeFor[grid.Grid]().Fields() {
		kind := list.Type
		if kind.Kind() == reflect.Slice {
			kind = kind.Elem()
		}
		if kind.Kind() != reflect.Struct || list.Name == "Curves" {
			untried = append(untried, list.Name)
			continue
		}
		for field := range kind.NumField() {
			name, earlier := list.Name+"."+kind.Field(field).Name, edited(list.Name, field)
			if earlier == nil {
				untried = append(untried, name)
				continue
			}
			i.Earlier = earlier
			got, said, err := Read(i.model, i.Options)
			if err != nil {
				require.Equal(t, "Lines.Name", name, err) // the island on it has no place
				continue
			}
			notes := strings.Join(said, "\n")
			isNetwork := slices.Contains([]string{"Buses", "Conductors", "Lines", "Transformers", "Sources", "Loads", "Shunts"}, list.Name)
			isNamed := isNetwork && strings.Contains(notes, "edits of the earlier grid are lost") || strings.Contains(notes, backNote)
			if got.Marks = earlier.Marks; !isNamed {
				require.Equal(t, stored(t, earlier), stored(t, got), name)
			}
		}
	}
	require.Equal(t, strings.Fields(`Name LeftOut Assumed Marks ImportVersion DefaultType Lines.Conductor Lines.Open Transformers.OwnZero Transformers.ZeroGround
		Sources.Bus Groundings.Star Relays.AtTo Relays.FastShots Transfers.From Transfers.To Transfers.Close Islands.Feeder Islands.Site
		RelayTypes Curves`), untried, "these cannot change alone, or are tried above")
}

func TestARelayThatWasAddedKeepsItsTypesBlindTime(t *testing.T) {
	for _, keys := range []string{"", "type = 'fleet'", "groups = 4", "switch_time = '30ms'", "switch_time = '4ms'"} {
		i := newImporting(t)
		i.edit(i.out, "version = 1\n", "version = 1\ndefault_type = 'fleet'\n")
		i.edit(i.out, "[imported]", "[[relay]]\nname = 'own'\nfeeder = 'CB'\nline = 'stub'\nct_ratio = 80\n"+keys+"\n[imported]")
		want := relaysByName(i.grid())
		for range 2 {
			i.mustAgain()
			require.Equal(t, want, relaysByName(i.grid()), keys)
		}
	}
}

func TestTheBlindTimeThatAnEarlyImportWroteGivesWayToTheTypes(t *testing.T) {
	i := newImporting(t)
	i.edit(i.out, mark(markAll), "")
	i.edit(i.out, "[[relay]]\nname = 'CB'\n", "[[relay]]\nname = 'CB'\ntype = 'fleet'\nswitch_time = '4ms'\n")
	i.mustAgain()
	require.Equal(t, "12ms", relaysByName(i.grid())["CB"].SwitchTime.String())
}
