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

// These are refused: imperial units, a source's impedance per unit, a line by phase whose spacing gives only mean distances, a load
// in amps, a negative load, and a source that is not a grounded wye.
func TestWhatACYMEExportCannotMeanIsRefusedWithItsPlace(t *testing.T) {
	for want, pairs := range map[string][]string{
		`network.txt: .*SI units`:                                                                {"[SI]", "[IMPERIAL]"},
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
