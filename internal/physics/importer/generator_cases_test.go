package importer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

func TestAGeneratorCountsAsEachSolutionHadIt(t *testing.T) {
	for script, want := range map[string]struct{ kw, kvar, kva float64 }{
		"new generator.g bus1=f kw=-400 kva=500 pf=1;solve;disable generator.g;solve":           {400, 0, 500},
		"new generator.g bus1=f kw=-400 kva=500 pf=1;solve;open generator.g 1;solve":            {400, 0, 500},
		"new generator.g bus1=f kw=-400 kva=500 pf=1;solve;edit generator.g kw=40 kva=50":       {400, 0, 500},
		"new generator.g bus1=f kw=400 kva=500 pf=-0.8;solve;edit generator.g kw=40 kva=50":     {0, 300, 500},
		"new generator.g bus1=f kw=400 kva=500 pf=1;solve;disable generator.g":                  {0, 0, 500},
		"new pvsystem.p bus1=f kva=500 pmpp=500 kvar=-300;solve;edit pvsystem.p kva=50 pmpp=50": {0, 300, 500},
		"new storage.s bus1=f kva=500 kwrated=500 state=charging;solve;disable storage.s":       {0, 0, 500},
		"new generator.g bus1=f kw=400 kva=500 pf=1;disable generator.g;solve":                  {},
	} {
		g, got := scripted(t, script, draft.Supplied{}), want
		got.kw, got.kvar, got.kva = 0, 0, 0
		for _, load := range g.Loads {
			got.kw, got.kvar = got.kw+load.KW, got.kvar+load.KVAr
		}
		for _, site := range g.Sites {
			got.kva += site.KVA
		}
		assert.Equal(t, want, got, script)
	}
}

// A site counts at its largest rating in any `Solve`, with its least ohms and its highest current limit.
func TestASiteFeedsAFaultAsInItsStrongestSolution(t *testing.T) {
	const machine = "new generator.g bus1=f kw=100 kva=500 "
	for script, want := range map[string]struct{ kva, xPU, limitPU float64 }{
		machine + "xdpp=0.1;solve;edit generator.g xdpp=0.3":                                   {500, 0.1, 0},
		machine + "xdpp=0.3;solve;edit generator.g kva=250 xdpp=0.1":                           {500, 0.2, 0},
		machine + "xdpp=0.1;disable generator.g;solve;edit generator.g xdpp=0.3 enabled=yes":   {500, 0.3, 0},
		machine + "xdpp=0.2;solve;edit generator.g kva=900 xdpp=0.1 enabled=no":                {500, 0.2, 0},
		machine + "xdpp=0.2 kw=1000;solve;edit generator.g kw=100":                             {1000, 0.4, 0},
		machine + "model=7 vminpu=0.5;solve;edit generator.g vminpu=0.8":                       {500, 0, 2},
		"new windgen.w bus1=f kva=500 kw=400 xthev=0.1;solve;edit windgen.w xthev=0.2":         {500, 0.1, 0},
		"new indmach012.m bus1=f kva=500 kw=9 puxr=0.1 puxm=0.1 puxs=0.1;solve;~ puxs=0.3":     {500, 0.15, 0},
		"new pvsystem.p bus1=f kva=500 limitcurrent=yes vminpu=0.25;solve;~ kva=1000 vminpu=1": {1000, 0, 2},
	} {
		site := scripted(t, script, draft.Supplied{}).Sites[0]
		assert.InDeltaSlice(t, []float64{want.kva, want.xPU, want.limitPU}, []float64{site.KVA, site.XPU, site.LimitPU}, 1e-6, script)
	}
}

// A load or a site counts if any `Solve` had it connected. It has the bus and the connection that the script ends with, and an
// earlier one is named in `left_out`. All other equipment is as the script leaves it.
func TestWhatOnlyAnEarlierSolutionHadIsNamed(t *testing.T) {
	for script, want := range map[string]string{
		"new generator.g bus1=f kw=400;solve;edit generator.g model=7": "the model that an earlier Solve gave generator.g",
		"new generator.g bus1=f kw=400;solve;edit generator.g bus1=s":  "the place that an earlier Solve gave generator.g",
		"new load.l bus1=f kw=400;solve;edit load.l bus1=s":            "the place that an earlier Solve gave load.l",
	} {
		assert.Contains(t, strings.Join(scripted(t, script, draft.Supplied{}).LeftOut, "\n"), want)
	}
}
