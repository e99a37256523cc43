package importer

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// savedExport copies the sample with some replacements in its files and their names, and returns its network file.
func savedExport(t *testing.T, pairs ...string) string {
	dir, edit := t.TempDir(), strings.NewReplacer(pairs...)
	for _, name := range []string{"network.txt", "equipment.txt", "load.txt"} {
		text, err := os.ReadFile("testdata/cyme/" + name)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dir, edit.Replace(name)), []byte(edit.Replace(string(text))), 0o600))
	}
	return filepath.Join(dir, edit.Replace("network.txt"))
}

// A small feeder with each kind of equipment must give the currents of its OpenDSS twin, to 0.01%.
func TestACYMEExportHasTheCurrentsOfItsTwin(t *testing.T) {
	g, _ := read(t, savedExport(t), Options{})
	twin, _ := read(t, "testdata/cyme/twin.dss", Options{})
	for _, bus := range []string{"sub", "a", "b", "c", "d"} {
		for _, kind := range []fault.Type{fault.AG, fault.CA} {
			require.InEpsilon(t, ampsAt(t, twin, bus, kind), ampsAt(t, g, bus, kind), 1e-4, "%s at %s", kind, bus)
		}
	}
	require.InDelta(t, totalKW(twin), totalKW(g), 1e-6)
	require.Len(t, g.Relays, 3)
	require.Equal(t, protection.Link("40T"), protection.LinkOf(&relaysByName(g)["F3"].Fixed.Phase))
	require.Equal(t, []any{250.0, false, true}, []any{g.Sites[0].KVA, g.Shunts[0].Switched, g.Shunts[1].Switched})
}

// So must the same numbers in imperial units, with a service transformer on a tap of its own.
func TestAnImperialCYMEExportHasTheCurrentsOfItsTwin(t *testing.T) {
	g, notes := read(t, savedExport(t, "[SI]", "[IMPERIAL]", "tie,c,sub,ABC", "tie,c,sub,ABC\npole,d,house,C",
		"[REGULATOR]", "CAN,4,50.0,12.47,0.24,2.5,2.5,0.75,0.75,15\n[REGULATOR]",
		"[REGULATOR SETTING]", "[TRANSFORMER BYPHASE SETTING]\nFORMAT_X=SectionID,PhaseTransformerID3,Conn,PrimaryTapSettingC\npole,CAN,15,95\n[REGULATOR SETTING]",
	), Options{})
	text, err := os.ReadFile("testdata/cyme/twin.dss")
	require.NoError(t, err)
	inFeet := strings.NewReplacer("=cm", "=in", "runits=km", "runits=mi", "units=m ", "units=ft ", "length=2 units=km", "length=2000 units=ft",
		"length=3 units=km", "length=0.56818182 units=mi", "length=0.8 units=km", "length=0.15151515 units=mi", "length=1.5 units=km", "length=0.28409091 units=mi")
	const can = "new transformer.can phases=1 buses=[d.3 house.3] kvs=[7.19956 0.24] kvas=[50 50] taps=[0.95 1] xhl=1.5 %loadloss=2"
	twin, _ := read(t, save(t, "twin.dss", inFeet.Replace(string(text))+can), Options{})
	for _, bus := range []string{"sub", "a", "b", "c", "d", "house"} {
		require.InEpsilon(t, ampsAt(t, twin, bus, fault.CG), ampsAt(t, g, bus, fault.CG), 1e-4, bus)
		if bus != "house" {
			require.InEpsilon(t, ampsAt(t, twin, bus, fault.CA), ampsAt(t, g, bus, fault.CA), 1e-4, bus)
		}
	}
	require.Contains(t, notes, "imperial units are taken to be feet")
}

func TestACYMEExportIsTheSameHoweverItIsSaved(t *testing.T) {
	want, _ := read(t, savedExport(t), Options{})
	for _, pairs := range [][]string{
		{"\n", "\r\n"}, {"\n", ",,,\n"}, {"[GENERAL]", "\ufeff[General]"}, {",ABC", `, "abc"`},
		{"network.txt", "Red.TXT", "equipment.txt", "Equipo.txt", "load.txt", "Carga.txt"},
	} {
		got, _ := read(t, savedExport(t, pairs...), Options{})
		if len(pairs) > 2 {
			at := slices.IndexFunc(got.Assumed, func(note string) bool { return strings.Contains(note, "named otherwise: Equipo.txt, Carga.txt") })
			require.GreaterOrEqual(t, at, 0)
			got.Assumed, got.Marks = slices.Delete(got.Assumed, at, at+1), want.Marks
		}
		require.Equal(t, want, got, "%q", pairs)
	}
}

// These are refused: a source's impedance per unit, a line by phase whose spacing gives only mean distances, a load
// in amps, a negative load, and a source that is not a grounded wye.
func TestWhatACYMEExportCannotMeanIsRefusedWithItsPlace(t *testing.T) {
	for want, pairs := range map[string][]string{
		`network.txt: .*either a line \[SI\] or`:                                                 {"[SI]", "[METRIC]"},
		`equipment.txt: .*either a line \[SI\] or`:                                               {"[SUBSTATION]", "[IMPERIAL]\n[SUBSTATION]"},
		`equipment.txt:\d+: .*BIG: GMR: .*inches`:                                                {"[SI]", "[IMPERIAL]", "1.8,0.74", "1.8,0.062"},
		`equipment.txt:\d+: .*OH: X1: .*for a mile`:                                              {"[SI]", "[IMPERIAL]", "0.6,0.4,1.4", "0.11,0.12,0.4"},
		`load file must be in the same folder`:                                                   {"load.txt", "load.bak"},
		`network.txt:\d+: .*hill.*5 values for 4`:                                                {"3000.0", "3000,0"},
		`network.txt:\d+: .*LineCableID.*no "LOST"`:                                              {"town,UG", "town,LOST"},
		`load.txt:\d+: .*no such section`:                                                        {"lane,farms", "lame,farms"},
		`load.txt:\d+: .*in per cent`:                                                            {"-80.0", "0.8"},
		`\[SERIES REACTOR SETTING\] tie.*not supported`:                                          {"[SWITCH ", "[SERIES REACTOR "},
		`network.txt:\d+: .*Conn: only a single-phase service transformer may have a centre tap`: {"T1,1,", "T1,15,"},
		`(?s)equipment.txt:\d+: .*GMR.*load.txt:\d+: .*many`:                                     {"0.74", "0", "80.0,30.0", "many,30.0"},
	} {
		_, _, err := Read(savedExport(t, pairs...), Options{})
		require.Error(t, err, want)
		require.Regexp(t, want, err.Error())
	}
}
