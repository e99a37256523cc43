package sheet

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
)

func saved(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "t.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func currents(path string) (map[string]float64, error) {
	table, err := Read(path, "relay", "fault_a")
	if err != nil {
		return nil, err
	}
	amps := map[string]float64{}
	for _, row := range table.Rows {
		amps[row.Name("relay")] = row.Number("fault_a")
	}
	return amps, table.Done()
}

// Columns may be in any order, case or spacing, so `CT Ratio` is `ct_ratio`. Fields may be parted by commas, semicolons, tabs or
// bars. Title rows, empty rows, any line ends, a byte-order mark and decimal commas are accepted.
func TestSpellingsGiveTheSameTable(t *testing.T) {
	for name, text := range map[string]string{
		"plain":         "relay,fault_a\na,1.125\nb,20.5\n",
		"windows":       "\ufeffrelay,fault_a\r\na,1.125\r\nb,20.5",
		"old mac":       "relay,fault_a\ra,1.125\rb,20.5\r",
		"words":         "Fault (A), Relay ,Note\n1.125, a,x\n2.05e1, \"b\",\n",
		"title":         "sep=;\n5\" report;\n;\nrelay;fault_a;\na;1.125;\n \n;;\nb;20.5;\n",
		"decimal comma": "relay;fault_a\na;1,125\nb;20,5\n",
		"tabs":          "relay\tnote\tfault_a\na\t\t1.125\nb\t\t20.5\n",
		"row numbers":   ",relay,fault_a,spare\n0,a,1.125,\n1,b,20.5,\n",
		"fence":         "```csv\nrelay,fault_a\na,1.125\nb,20.5\n```\n",
	} {
		amps, err := currents(saved(t, text))
		require.NoError(t, err, name)
		require.Equal(t, map[string]float64{"a": 1.125, "b": 20.5}, amps, name)
	}
}

func TestErrorsNameThePlaceAndCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                                       "the file is empty",
		"x,y\n1,2\n":                             "no header row with the columns relay, fault_a",
		"\nrelay,amps\n":                         ":2: the header lacks the column fault_a",
		"relay,fault_a\n":                        "no data rows",
		"relay,fault_a,highset_a\na,1,\nb,2,9\n": `:3: column highset_a: "9" would have no effect`,
		"relay,,fault_a\na,7,1\n":                "its column has no name",
		"relay,fault_a,Relay\n":                  "two columns are named",
		"relay,fault_a\na,NaN\n":                 `:2: column fault_a: "NaN" is not a number`,
		"relay,fault_a\na,1e999\n":               "is not a number",
		"relay,fault_a\n\na,\n":                  ":3: column fault_a: the cell is empty",
		"relay,fault_a\na,1,5\n":                 ":2: 3 fields where 2 are expected",
		"relay,fault_a\na,\"1,978\"\n":           "decimal mark or a thousands separator",
		"relay;fault_a\na;1.978\n":               "decimal mark or a thousands separator",
		"relay\tfault_a\na\t1.978\n":             "decimal mark or a thousands separator",
		"relay;fault_a\n1.1;1.978\n":             "decimal mark or a thousands separator",
		"relay;fault_a\na;1.978\nb;2,5\n":        "decimal mark or a thousands separator",
		"relay;fault_a\na;1.978,9\n":             "has thousands separators",
		"relay,fault_a\n\"a,1\nb,2\n":            ":2: extraneous or missing",
		"relay,fault_a\nM\xfcller,1\n":           ":2: not UTF-8",
		strings.Repeat(",", maxLineBytes+1):      "longer than the limit",
	} {
		_, err := currents(saved(t, text))
		require.ErrorContains(t, err, want)
	}
}

// CSV may have 2 million rows, 10 million cells, and 64 KiB in a line.
func TestOversizedFileIsRefusedUnread(t *testing.T) {
	path := saved(t, "")
	require.NoError(t, os.Truncate(path, files.MaxBytes+1))
	_, err := files.ReadText(path)
	require.ErrorContains(t, err, "larger than the limit")
}

func TestSeries(t *testing.T) {
	for _, text := range []string{"0.5\n \n1\n", "Solar\n\npu\n0,5\n1\n\n", "time;Output\n0;0,5\n1;1\n", "\"0.5\",\n1,\n",
		"Farm, June\nTime (s),kW\n0,0.5\n2,1\n", "kW;t;Remarks\n0,5;0;\n1;1;sun\n", ",pu\n0,0.5\n1,1\n", "timestamp,kW\n2030-05-01T12:00:00Z,0.5\n2030-05-01T12:00:01Z,1\n",
	} {
		values, err := ReadSeries(saved(t, text), "output")
		require.NoError(t, err, text)
		require.Equal(t, []float64{0.5, 1}, values, text)
	}
	for text, want := range map[string]string{
		"NaN\n1\n": ":1: column output", "0,0.5\n": "not one number", "pu\n": "no data rows",
		"output\nlow\n1\n": ":2: column output", "about 0.9\n1\n": ":1: column output", "time\n0\n1\n": "the only column",
		"0,1000\n1,1000\n2,50\n": "could be one number or a time and a value", "time,kW,kvar\n0,1,2\n": `name the one to read "output"`,
		"a,b\n0,1000\n2,50\n": "name the one to read", "time,kW\n0,1\n1,1\n5,1\n": ":4: column time: samples must be evenly spaced",
		"time,output\n12:00,1\n12:05,1\n12:05,1\n": "evenly spaced", "time,output\n2,1\n1,1\n": "evenly spaced",
		"date,kW\n01/02/2030,1\n02/02/2030,1\nTotal,2\n": `:4: column date: "Total" is not a time`, "time,kW\n12:00,n/a\n12:01,1\n": `:2: column kW: "n/a" is not`,
	} {
		_, err := ReadSeries(saved(t, text), "output")
		require.ErrorContains(t, err, want)
	}
}

func TestWholeKilowattsBesideTimesAreNoDecimals(t *testing.T) {
	values, err := ReadSeries(saved(t, "time,kW\n0,1000\n1,1000\n2,50\n"), "output")
	require.NoError(t, err)
	require.Equal(t, []float64{1000, 1000, 50}, values)
}

// In CSV that epochrelay writes, a name that a spreadsheet would run as a formula has an apostrophe before it. So has such a name
// after a semicolon, a tab or a line break.
func TestNamesStayTextAndComeBack(t *testing.T) {
	var out strings.Builder
	writer := NewWriter(&out, "relay", "fault_a")
	want := map[string]float64{}
	for _, name := range []string{"=1+1", "@x", "-2", "'q", " =a", "a,\"b\"", "x;=1+1", "x;'-1", "x;\"=1", "x; y"} {
		writer.Row(name, -1.125)
		want[name] = -1.125
	}
	require.NoError(t, writer.Flush())
	require.Contains(t, out.String(), "\n'=1+1,-1.125\n")
	require.NotRegexp(t, `;"*=`, out.String(), "where the separator is a semicolon, a cell starts there")
	amps, err := currents(saved(t, out.String()))
	require.NoError(t, err)
	require.Equal(t, want, amps)
}

func FuzzParse(f *testing.F) {
	f.Add("title\nrelay;fault_a\na;1,5\n\"b\";2\n")
	f.Fuzz(func(t *testing.T, text string) {
		table, err := Parse("f.csv", text, "relay", "fault_a")
		if err == nil {
			table.Rows[0].Number("fault_a")
			err = table.Err()
		}
		if err != nil {
			require.True(t, strings.HasPrefix(err.Error(), "f.csv:"), err)
		}
	})
}
