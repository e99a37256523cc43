package importer

import (
	"fmt"
	"math/cmplx"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

const village = "testdata/Village/master.dss"

func save(t testing.TB, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func read(t testing.TB, path string, options Options) (*grid.Grid, string) {
	t.Helper()
	g, notes, err := Read(path, options)
	require.NoError(t, err)
	return g, strings.Join(notes, "\n")
}

// faultAt returns the phase currents of a bolted fault, at peak load with the sites off.
func faultAt(t testing.TB, g *grid.Grid, name string, kind fault.Type) [3]complex128 {
	t.Helper()
	for _, part := range g.Parts() {
		for _, bus := range part.Buses {
			if g.Buses[bus].Name == name {
				return atPeak(part).SolveBus(bus, kind, 0).Fault
			}
		}
	}
	require.FailNow(t, "no such bus", name)
	return [3]complex128{}
}

func ampsAt(t testing.TB, g *grid.Grid, name string, kind fault.Type) float64 {
	t.Helper()
	currents := faultAt(t, g, name, kind)
	return max(cmplx.Abs(currents[0]), cmplx.Abs(currents[1]), cmplx.Abs(currents[2]))
}

func relaysByName(g *grid.Grid) map[string]grid.Relay {
	relays := map[string]grid.Relay{}
	for _, relay := range g.Relays {
		relays[relay.Name] = relay
	}
	return relays
}

func TestProposesRelaysRoundTheModelsFuses(t *testing.T) {
	g, notes := read(t, village, Options{ProposeTransfers: true})
	require.Len(t, g.Feeders, 2)
	relays := relaysByName(g)
	require.Equal(t, protection.Element{Curve: protection.FuseK, PickupA: 50, TMS: 1}, relays["lanefuse"].Fixed.Phase)
	require.NotEqual(t, relays["north1"].Feeder, relays["south1"].Feeder)
	require.True(t, relays["north3"].AtTo, "that line is drawn towards the source")
	require.Len(t, g.Transfers, 2)
	require.Contains(t, notes, "relay positions are proposed")
	require.Equal(t, grid.Site{Name: "roof", Kind: grid.Solar, Bus: g.Sites[0].Bus, KVA: 600, KV: 12.47, Control: grid.Nameplate, LimitPU: 1.2, Support: true}, g.Sites[0])
	require.Equal(t, grid.Bus{Name: "n2", KV: 12.47, X: 1, Y: 3.5}, g.Buses[g.Sites[0].Bus])
}

func TestListsReplaceTheModelsDevices(t *testing.T) {
	g, _ := read(t, village, Options{RelayList: "testdata/relays.csv", SiteList: "testdata/sites.csv", TransferList: "testdata/transfers.csv"})
	relays := relaysByName(g)
	require.Len(t, relays, 5)
	head := relays["Head N"]
	require.Equal(t, []any{120.0, 4, 8 * time.Millisecond, "North"}, []any{head.CTRatio, head.Groups, head.SwitchTime, g.Feeders[head.Feeder].Name})
	require.Equal(t, protection.Element{Curve: protection.IECVery, PickupA: 150, TMS: 0.1}, relays["End N"].Fixed.Phase)
	require.Equal(t, protection.Element{Curve: protection.FuseT, PickupA: 80, TMS: 1.28}, relays["Lane"].Fixed.Phase)
	require.Len(t, g.Sites, 3)
	require.Equal(t, []any{750.0, grid.Permit}, []any{g.Sites[0].KVA, g.Sites[0].Control})
	require.Equal(t, &grid.Leg{grid.B, grid.Ground}, g.Sites[1].Leg)
	require.Equal(t, []string{"North", "South"}, []string{g.Feeders[g.Transfers[0].From].Name, g.Feeders[g.Transfers[0].To].Name})
}

func TestListErrorsNameTheCell(t *testing.T) {
	for text, want := range map[string]string{
		"relay,line\na,nowhere\n":                                                     `:2: column line: the model has no live line named "nowhere"`,
		"relay,Line,CT\na,north1,120\n":                                               `column CT: "120" would have no effect`,
		"relay,line,kind,rating_a,groups\na,lane,fuse,40,4\n":                         "column groups",
		"relay,line,kind,rating_a,directional\na,lane,fuse,40,yes\n":                  "a fuse cannot tell direction",
		"relay,line,highset_a\na,north1,2000\n":                                       "column highset_a",
		"relay,line,kind,curve,pickup_a,tms,highset_s\na,north1,fixed,u3,200,1,0.1\n": "column highset_s",
		"relay,line,fast_shots\na,north1,1\n":                                         "column fast_shots",
		"relay,line,type\na,north1,sel\n":                                             `there is no type named "sel"`,
		"relay,line,feeder\na,north1,N\nb,north2,S\n":                                 `relay "b" is fed through feeder "N", so it cannot be on "S"`,
		"relay,line,daily_switches\na,north1,2.5\n":                                   "not a whole number",
		"site,bus,kind,kva,x_pu\na,n1,solar,100,0.2\n":                                "column x_pu",
		"site,bus,kind,kva,x_pu,limit_pu\na,n1,machine,100,0.2,2\n":                   "column limit_pu",
		"transfer,open,close,when\na,north3,tie,nights\n":                             "column when",
		"relay,line\na,north1\nb,NORTH1\n":                                            ":3: column line: it already has a relay",
		"relay,line\na,north1\nA,north2\n":                                            "already on line 2",
		"relay,line,pickup_a\na,north1,100\n":                                         "must be fixed or fuse",
		"relay,line,kind\na,north1,fixed\n":                                           "column curve: the cell is empty",
		"relay,line,groups\na,north1,2.5\n":                                           "not a whole number",
		"site,bus,kind,kva\na,n1,machine,100\n":                                       "--machine-reactance",
		"site,bus,kind,kva\na,n1,hydro,100\n":                                         `"hydro" is not one of`,
		"site,bus,kind,kva\na,farm,solar,100\n":                                       "column phase: the bus has no phase a",
		"transfer,open,close\na,north2,south2\n":                                      "not a normally open line",
		"transfer,open,close\na,lane,tie\n":                                           "exactly one end of the tie",
		"relay,line,ct_ratio\na,north1,600/0\n":                                       "not a ratio",
		"site,bus,kind,kva,phase\na,n1,solar,-1,a\n":                                  "must be above zero",
		"site,bus,kind,kva,support\na,n1,solar,1,on\n":                                "column support",
	} {
		var options Options
		*map[byte]*string{'r': &options.RelayList, 's': &options.SiteList, 't': &options.TransferList}[text[0]] = save(t, "list.csv", text)
		_, _, err := Read(village, options)
		require.ErrorContains(t, err, want, text)
	}
}

// comb is a long trunk with a lateral, and a load at its end, at each bus.
func comb(teeth int, fused bool) string {
	text := "new circuit.c basekv=12.47 bus1=t0 mvasc3=200 mvasc1=200\n"
	for i := 1; i <= teeth; i++ {
		text += fmt.Sprintf("new line.t%d t%d t%[1]d length=0.5\nnew line.l%[1]d t%[1]d l%[1]d length=3\nnew load.l%[1]d bus1=l%[1]d kw=40\n", i, i-1)
		if fused {
			text += fmt.Sprintf("new fuse.f%d line.l%[1]d ratedcurrent=10\n", i)
		}
	}
	return text
}

func TestProposalsKeepTheirBounds(t *testing.T) {
	path := save(t, "comb.dss", comb(150, false))
	for _, options := range []Options{{}, {MaxDepth: 2}, {MaxDepth: 6, MaxRelays: 5}} {
		g, _ := read(t, path, options)
		tree, err := g.Parts()[0].Tree()
		require.NoError(t, err)
		depth := 0
		for _, section := range tree.Sections {
			depth = max(depth, section.Depth)
		}
		require.Greater(t, depth, 1)
		require.LessOrEqual(t, depth, map[bool]int{true: deepest, false: options.MaxDepth}[options.MaxDepth == 0])
		require.LessOrEqual(t, len(g.Relays), map[bool]int{true: zoneSize, false: options.MaxRelays}[options.MaxRelays == 0])
	}
}

// A tree of more than 60 relays is cut into several feeders. For that, 16 fuses count as one relay.
func TestLargeFeedersAreCutIntoZones(t *testing.T) {
	g, _ := read(t, save(t, "comb.dss", comb(150, true)), Options{})
	require.Greater(t, len(g.Relays), 150)
	require.Len(t, g.Feeders, 1, "fuses would cost it its modes")

	fuse := g.Relays[slices.IndexFunc(g.Relays, isFuse)]
	for _, c := range []struct {
		device      grid.Relay
		count, most int
	}{{grid.Relay{}, 150, zoneSize}, {fuse, 1100, zoneSize * fusesPerRelay}} {
		backups := make([]int, c.count)
		backups[0] = grid.None
		kept := slices.DeleteFunc(zoneHeads(slices.Repeat([]grid.Relay{c.device}, c.count), backups), func(head bool) bool { return head })
		require.Len(t, kept, c.most-1, "those that stay in the first one's zone")
	}
}

func TestLoopsHoldNoRelayAndDeadBusesGo(t *testing.T) {
	g, notes := read(t, save(t, "ring.dss", `new circuit.c basekv=11 bus1=s
		new line.a s a
		new line.b a b
		new line.c b s
		new line.spur b d
		new line.lost x y
		new load.lost bus1=y`), Options{})
	require.Len(t, g.Relays, 1)
	require.Equal(t, "spur", g.Relays[0].Name)
	require.Empty(t, g.Loads)
	require.Contains(t, notes, "which lie on loops")
	require.Contains(t, notes, "no source reaches are left out, with what is on them: x, y")
}

func TestRegulatorSettlesInItsBand(t *testing.T) {
	model := `new circuit.c basekv=12.47 bus1=s pu=0.95
		new transformer.r buses=[s r] kvs=[12.47 12.47] kvas=[9000 9000] xhl=0.01
		new regcontrol.r transformer=r winding=2 vreg=122 band=2 ptratio=60
		new line.l r e
		`
	g, _ := read(t, save(t, "r.dss", model), Options{})
	require.InDelta(t, 122, cmplx.Abs(atPeak(g.Parts()[0]).Flow().Voltage(1)[0])/60, 1)
	for _, fixed := range []struct {
		text    string
		options Options
	}{{model, Options{FixedTaps: true}}, {model + "set controlmode=off", Options{}}} {
		g, _ = read(t, save(t, "r.dss", fixed.text), fixed.options)
		require.Equal(t, g.Transformers[0].Windings[0].CoilKV, g.Transformers[0].Windings[1].CoilKV)
	}
}
