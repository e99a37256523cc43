package groups_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/groups"
)

func utility(t *testing.T) *grid.Grid {
	g, err := generate.Utility(generate.Shape{Feeders: 2, Relays: 8, Sites: 4, Seed: 1})
	require.NoError(t, err)
	return g
}

// rewrite reads a table and writes it again.
func rewrite(t *testing.T, g *grid.Grid, text string) (string, error) {
	path := filepath.Join(t.TempDir(), groups.FileName)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	table, err := groups.Read(path, g)
	if err != nil {
		return "", err
	}
	var out strings.Builder
	require.NoError(t, table.Write(&out, nil))
	return out.String(), nil
}

func TestATableReadsTheSameHoweverItWasSaved(t *testing.T) {
	content, err := os.ReadFile("testdata/v1.csv")
	require.NoError(t, err)
	clean := string(content)
	header, rows, _ := strings.Cut(clean, "\n")
	for _, text := range []string{
		clean,
		strings.NewReplacer(",version\n", "\n", ",1\n", "\n").Replace(clean),
		"\ufeffApproved settings\r\n\r\n" + strings.ReplaceAll(clean, "\n", "\r\n"),
		strings.ToUpper(header) + "\n" + strings.NewReplacer("phase", "Phase", "iec", "IEC").Replace(rows),
		strings.ReplaceAll(clean, ",", "\t"),
		regexp.MustCompile(`(\d)\.(\d)`).ReplaceAllString(strings.ReplaceAll(clean, ",", ";"), "$1,$2"),
	} {
		again, err := rewrite(t, utility(t), text)
		require.NoError(t, err)
		require.Equal(t, clean, strings.NewReplacer("type,timeout_s,fallback_delay_s,", "", "wide-range,,,2,none,0,yes,", "1", ",reclose_s,fast_shots,directional,stamp", "").Replace(again))
	}
}

// **`groups.csv`** has its version in a column.
func TestTheSecondVersionIsRead(t *testing.T) {
	table, err := groups.Read("testdata/v2.csv", utility(t))
	require.NoError(t, err)
	require.Len(t, table.Stamps(), 8)
	require.Empty(t, table.Notes())
}

func TestNoneIsNeverWrittenAsZero(t *testing.T) {
	const header, row = "relay,group,element,curve,tms,pickup_a,backstop_s,stage1_a,version,stamp\n", "F1.R1,1,phase,iec-si,0.1,600,"
	for _, cells := range []string{"0,0,1,", "0,0,,", ",,2,7"} {
		text, err := rewrite(t, utility(t), header+row+cells)
		require.NoError(t, err)
		require.Contains(t, text, ",phase,iec-si,0.1,,120,600,5,,,,,,,")
	}
	for cells, column := range map[string]string{"0,,2,": "backstop_s", "0.0,,,7": "backstop_s", ",0,2,": "stage1_a"} {
		_, err := rewrite(t, utility(t), header+row+cells)
		require.ErrorContains(t, err, "column "+column+": a relay that is set to 0 trips at once")
	}
}

func TestNumbersHaveNoStrayDigits(t *testing.T) {
	text, err := rewrite(t, utility(t), "relay,group,element,curve,tms,pickup_secondary_a,backstop_s\nF1.R1,1,phase,iec-si,0.1,4.07,1.3439999999999999\n")
	require.NoError(t, err)
	require.Contains(t, text, ",0.1,1.344,120,488.4,4.07,")
}

func TestANameStaysText(t *testing.T) {
	g := utility(t)
	g.Relays[0].Name = "=1+1"
	text, err := rewrite(t, g, "relay,group,element,curve,tms,pickup_secondary_a\n'=1+1,1,phase,iec-si,0.1,5\n")
	require.NoError(t, err)
	require.Contains(t, text, "F1,'=1+1,1,,phase,iec-si,0.1,,120,600,5,")
}

func TestBadRowsAreNamed(t *testing.T) {
	_, err := rewrite(t, utility(t), "relay,group,element,curve,tms,pickup_a,version\nF1.R1,1,phase,iec-si,0.1,600,3\n")
	require.ErrorContains(t, err, "this build reads 1 and 2")
	for stamps, message := range map[[2]string]string{{"0", ""}: "0 is outside", {"65536", ""}: "65536 is outside", {"7", "8"}: "another row of this relay says 7"} {
		_, err := rewrite(t, utility(t), "relay,group,element,curve,tms,pickup_a,stamp\nF1.R1,1,phase,iec-si,0.1,600,"+stamps[0]+"\nF1.R1,1,ground,iec-si,0.1,60,"+stamps[1])
		require.ErrorContains(t, err, "column stamp: "+message)
	}
	const header = "relay,group,element,curve,tms,pickup_a,pickup_secondary_a,stage1_a,stage1_s,envelope\n"
	for rows, message := range map[string]string{
		"F9.R1,1,phase,iec-si,0.1,600,,,,":                                 `no relay "F9.R1"`,
		"F1.R1,0,phase,iec-si,0.1,600,,,,":                                 "0 is outside",
		"F1.R1,2,phase,iec-si,0.1,600,,,,":                                 "no group 1",
		"F1.R1,1,neutral,iec-si,0.1,600,,,,":                               "neutral",
		"F1.R1,1,phase,u9,0.1,600,,,,":                                     "u9",
		"F1.R1,1,phase,iec-si,-1,600,,,,":                                  "tms",
		"F1.R1,1,phase,iec-si,0.1,,,,,":                                    "leave the row out",
		"F1.R1,1,phase,iec-si,0.1,600,4,,,":                                "is 5 A secondary",
		"F1.R1,1,phase,iec-si,0.1,600,,100,0.1,":                           "no lower than",
		"F1.R1,1,phase,iec-si,0.1,600,,900,,":                              "stage1_s",
		"F1.R1,1,phase,iec-si,0.1,600,,,,dusk":                             "dusk",
		"F1.R1,1,phase,iec-si,0.1,600,,,,\nF1.R1,1,phase,iec-si,1,600,,,,": "already",
	} {
		_, err := rewrite(t, utility(t), header+rows+"\n")
		require.ErrorContains(t, err, message)
		require.ErrorContains(t, err, groups.FileName)
	}
}

func TestATableMayNotStateOtherShotsOrDirection(t *testing.T) {
	g := utility(t)
	g.Relays[0].OpenS = []float64{0.5, 10}
	const normal = "relay,group,mode,element,curve,tms,pickup_a,reclose_s,fast_shots,directional\nF1.R1,1,,phase,iec-si,0.1,600,\"0,5 10\",0,Yes\n"
	_, err := rewrite(t, g, normal+"F1.R1,2,fast-trip,phase,iec-si,0.1,600,none,,")
	require.NoError(t, err)
	for row, message := range map[string]string{
		"fast-trip,phase,iec-si,0.1,600,0.5 10,,": `column reclose_s: the grid and this group's mode give "none"`,
		"storm,phase,iec-si,0.1,600,none,,":       `column reclose_s: the grid and this group's mode give "0.5 10"`,
		"storm,phase,iec-si,0.1,600,,1,":          "column fast_shots",
		"storm,phase,iec-si,0.1,600,,,no":         "column directional",
	} {
		_, err := rewrite(t, g, normal+"F1.R1,2,"+row)
		require.ErrorContains(t, err, message)
	}
}
