package sheet

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARowAboveTheHeaderIsRefused(t *testing.T) {
	for text, required := range map[string]string{
		"dairy,b2,machine,4000,0.15\nsite,bus,kind,kva,x_pu\nsolar-1,b1,solar,200,\n":    "site bus kva kind",
		"Old Dairy Farm, mill, machine, 4000\n\nsite,bus,kind,kva\nroof,town,solar,20\n": "site bus kva kind",
		"dairy;b2;;4000\nsite;bus;kind;kva\nroof;b1;solar;20,5\n":                        "site bus kva kind",
		"dairy,mill,machine,4 MVA\nsite,bus,kind,kva\nroof,town,solar,20\n":              "site bus kva kind",
		"F3,l3,,65\nrelay,line,ct_ratio,rating_a\nR1,l1,600/5,\n":                        "relay line",
		"lane,spur\nrelay,line\ntop,head\n":                                              "relay line",
		"Top of the lane,spur\nrelay,line\nbreaker,head\n":                               "relay line",
		"R0,head\nrelay,line\nR1,632\n":                                                  "relay line",
		"1.5\t9\nmultiple\tseconds\n2\t4\n":                                              "multiple seconds",
		"drop7\nline\nservice9\n":                                                        "line",
	} {
		_, err := Parse("t.csv", "Oak feeder as of this spring\n"+text, strings.Fields(required)...)
		require.ErrorContains(t, err, "t.csv:2: this row is above the header", text)
	}
	for _, text := range []string{"Cedar\nFeeder\nOak\n", "Big Cedar Creek\nFeeder\nOak\n", "A1\n\nFeeder\nG2\n", "Cedar,40\nFeeder,Wind\nOak,35\n"} {
		_, err := PastedList(text, "feeder")
		require.ErrorContains(t, err, "the list:1: this row is above the header", text)
	}
	_, err := ReadSeries(saved(t, "0,0.5\ntime,output\n1,0.6\n2,0.7\n"), "output")
	require.ErrorContains(t, err, ":1: this row is above the header")
}

func TestATitleIsNotTakenForARow(t *testing.T) {
	for _, title := range []string{
		"Relays", "Relays,,", "Oak feeder, relay list", `"Relays, Oak feeder",`, "Exported,2030-05-01", "Feeder:,F1", "Prepared by,Ada\n,", "# R0,l0", "Revision,3\n",
	} {
		table, err := Parse("t.csv", title+"\nrelay,line\nR1,l1\n", "relay", "line")
		require.NoError(t, err, title)
		require.Len(t, table.Rows, 1)
	}
	for _, text := range []string{"Red flag warning\nFeeder\nOak\n", "Today\n\nFeeder\nOak\n", "Red flag, 1 May\nFeeder,Wind\nOak,35\n", "Today\nFeeder,Wind\nOak,35\n"} {
		names, err := PastedList(text, "feeder")
		require.NoError(t, err, text)
		require.Equal(t, []string{"Oak"}, names)
	}
	_, err := ReadSeries(saved(t, "Latitude,38.5\ntime,output\n12:00,0.6\n12:01,0.7\n"), "output")
	require.NoError(t, err)
}

func TestListsThatWereJoinedLoseNoName(t *testing.T) {
	for _, text := range []string{
		"circuit\nF1\nF2\nfeeder,tier\nF3,2\n", "circuit\nOak\nfeeder,tier\nElm,2\n", "Oak\nPine\n\ntier,feeder\n2,Elm\n", "F1\ntier,feeder\n2,F2\n",
		"F1,2\ntier,feeder,wind\n2,F2,40\n", "tier,feeder\n2,F1\nF2\nF3\n", "tier,feeder\n2,Elm\nOak\n", "tier,wind,feeder\n2,40,F1\nF2,2\n",
	} {
		_, err := PastedList(text, "feeder", "circuit")
		require.ErrorContains(t, err, ": this row ", text)
	}
	names, err := PastedList("Feeders\ntier,feeder,wind\n2,Elm,40\nTotal,,40\nChecked by the duty officer\n", "feeder")
	require.NoError(t, err)
	require.Equal(t, []string{"Elm"}, names)
}
