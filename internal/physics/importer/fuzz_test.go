package importer

import (
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// requireGridOrError checks that any input gives an error that names its file, or a grid that can be saved and read.
func requireGridOrError(t *testing.T, path string, options Options) {
	g, _, err := Read(path, options)
	if err != nil {
		require.ErrorContains(t, err, filepath.Base(path))
		return
	}
	require.NoError(t, g.WriteFile(path+".toml"))
	_, err = grid.ReadFile(path + ".toml")
	require.NoError(t, err)
}

const devices = `
new tcc_curve.m 2 (2 4) (13.5 4.5)
new relay.a line.deri phasecurve=m phasetrip=300 type=current state=closed
new fuse.f line.kron ratedcurrent=20
new generator.g phases=3 bus1=cable kv=11 kw=100 model=1
new pvsystem.p phases=1 bus1=house.1.2 kv=0.24 kva=5
new regcontrol.r transformer=three winding=2 ptratio=16 ptphase=2 tapnum=1
new line.tie carson full enabled=no
`

func pick[T any](random *rand.Rand, list []T) T { return list[random.IntN(len(list))] }

// FuzzOpenDSS changes a model that is whole, since random bytes seldom get past the parser: it swaps
// words for others of the model's or for awkward values, and puts the fuzzer's text among them.
func FuzzOpenDSS(f *testing.F) {
	model, err := os.ReadFile("testdata/everything.dss")
	require.NoError(f, err)
	words := regexp.MustCompile(`[\w.%-]+|\W`).FindAllString(string(model)+devices, -1)
	assignments := regexp.MustCompile(` \w+=[\w.]+`).FindAllString(string(model)+devices, -1)
	awkward := strings.Fields("0 1 2 3 4 5 -1 17 1e300 1e-300 [] hub.0.0.0 hub.1.1.1 hub.4 delta yes")
	for seed := range uint64(200) {
		f.Add(seed, "")
	}
	f.Fuzz(func(t *testing.T, seed uint64, text string) {
		if strings.ContainsAny(text, `/\`) || strings.Contains(text, "..") {
			t.Skip("a path could lead out of the test's folder")
		}
		random, changed := rand.New(rand.NewPCG(seed, 0)), slices.Clone(words)
		for left := 1 + random.IntN(3); left > 0; {
			switch i := 1 + random.IntN(len(words)-1); {
			case words[i-1] == "=" || words[i-1] == "[":
				changed[i], left = pick(random, []string{pick(random, awkward), pick(random, awkward), pick(random, words)}), left-1
			case words[i] == "\n":
				changed[i], left = pick(random, []string{pick(random, assignments), " " + text})+"\n", left-1
			}
		}
		options := Options{Supplied: draft.Supplied{KeepSettings: seed%2 == 0}, ProposeTransfers: true}
		requireGridOrError(t, save(t, "fuzz.dss", strings.Join(changed, "")), options)
	})
}

// FuzzPandapower puts awkward values in a net's cells, and the fuzzer's text in its file.
func FuzzPandapower(f *testing.F) {
	awkward := []any{nil, 0, 1, 2, -1, 30, 1e300, 1e-300, true, false, "", "b", "t", "Yyn", "YNy", "async", []int{1}}
	for seed := range uint64(200) {
		f.Add(seed, "")
	}
	f.Fuzz(func(t *testing.T, seed uint64, text string) {
		random, net := rand.New(rand.NewPCG(seed, 0)), smallNet()
		maps.Copy(net, tables{
			"load":   {{"bus": 2, "p_mw": 1, "scaling": 1}},
			"shunt":  {{"bus": 2, "q_mvar": 1, "step": 1, "vn_kv": 20}},
			"sgen":   {{"bus": 2, "p_mw": 1, "k": 1.2, "generator_type": nil}},
			"switch": {{"bus": 1, "element": 2, "et": "b", "closed": false}},
			"motor":  {{"bus": 2, "pn_mech_mw": 1, "lrc_pu": 5, "rx": 0.1, "cos_phi": 0.9}},
		})
		for range 1 + random.IntN(3) {
			row := pick(random, net[pick(random, slices.Sorted(maps.Keys(net)))])
			row[pick(random, slices.Sorted(maps.Keys(row)))] = pick(random, awkward)
		}
		whole := net.text(t)
		at := random.IntN(len(whole))
		requireGridOrError(t, save(t, "fuzz.json", whole[:at]+pick(random, []string{"", "", text})+whole[at:]), Options{})
	})
}
