package sheet_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

func listIn(t *testing.T, text string) ([]string, error) {
	path := filepath.Join(t.TempDir(), "today.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return sheet.ReadList(path, "feeder", "circuit", "zone")
}

// In a list of feeders, a heading such as `Feeder ID` will do. Titles above the heading, other columns, empty rows and repeats
// are passed over.
func TestAListIsReadAsPeopleSaveIt(t *testing.T) {
	for _, text := range []string{
		"F1\nOak Hill 2",
		"\ufeffFeeder\r\nF1\r\n\r\n Oak Hill 2\u00a0\r\nF1\r\nFeeder\r\n",
		"\xff\xfeF\x001\x00\r\x00\n\x00O\x00a\x00k\x00 \x00H\x00i\x00l\x00l\x00 \x002\x00",
		"# today, by Ada\r\"F1\",,\rOak Hill 2,,\r,,\r",
		"Red flag, 1 May\n\nZone,Feeder Name,Wind\nNorth,F1,\"40, gusting\"\nSouth,Oak Hill 2,35\n,,75\n",
		"sep=;\nRisk;CIRCUIT_ID\n0,9;F1\n0,8;Oak Hill 2\n",
		"name\tnote\nF1\t\nOak Hill 2\tdry\n",
		"name,kind\nF1,feeder\nOak Hill 2,feeder\n",
	} {
		names, err := listIn(t, text)
		require.NoError(t, err, "%q", text)
		require.Equal(t, []string{"F1", "Oak Hill 2"}, names, "%q", text)
	}
}

func TestAListThatCouldMeanTwoThingsIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"\r\n":                         "today.csv: the file is empty",
		"feeder\n":                     "today.csv: no data rows",
		"wind,feeder\n40,\n":           "today.csv: it lists no feeder",
		"F1\nF2,F3\n":                  "today.csv:2: there are several columns",
		"note,feeder\ndry, windy,F1\n": "today.csv:2: there are more fields than headings",
		"F1\n\"F2\nF3\n":               "today.csv:2: ",
		"PK\x03\x04\x00":               "today.csv:1: not UTF-8",
	} {
		_, err := listIn(t, text)
		require.ErrorContains(t, err, want, "%q", text)
	}
}

func TestAPastedListMayBeOneLine(t *testing.T) {
	for _, text := range []string{"F1, Oak Hill 2\n", "F1\tOak Hill 2", "Feeder\tWind\r\nF1\t40\r\nOak Hill 2\t35\r\n"} {
		names, err := sheet.PastedList(text, "feeder")
		require.NoError(t, err)
		require.Equal(t, []string{"F1", "Oak Hill 2"}, names)
	}
	names, _ := sheet.PastedList(`"Elm, North"`, "feeder")
	require.Equal(t, []string{"Elm, North"}, names)
	_, err := sheet.PastedList("F1,F2\nF3,F4", "feeder")
	require.ErrorContains(t, err, "the list:1: there are several columns")
}
