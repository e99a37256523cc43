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
		require.Equal(t, clean, strings.NewReplacer("type,timeout_s,fallback_delay_s,", "", "wide-range,,,", "", ",reclose_s,fast_shots,directional", "", ",none,0,yes", "").Replace(again))
	}
}

func TestANameStaysText(t *testing.T) {
	g := utility(t)
	g.Relays[0].Name = "=1+1"
	text, err := rewrite(t, g, "relay,group,element,curve,tms,pickup_secondary_a\n'=1+1,1,phase,iec-si,0.1,5\n")
	require.NoError(t, err)
	require.Contains(t, text, "F1,'=1+1,1,,phase,iec-si,0.1,0,120,600,5,")
}

func TestBadRowsAreNamed(t *testing.T) {
	_, err := rewrite(t, utility(t), "relay,group,element,curve,tms,pickup_a,version\nF1.R1,1,phase,iec-si,0.1,600,2\n")
	require.ErrorContains(t, err, "this build reads 1")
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
