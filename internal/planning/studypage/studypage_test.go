package studypage_test

import (
	"fmt"
	"math"
	"net/url"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/studypage"
)

const hostile = `</script><img src=x onerror=alert(1)>&"`

// The page's address keeps the chosen feeder, mode, state and pair. "Print this pair" leaves out all other pairs.
func TestTheStudyInABrowser(t *testing.T) {
	g, err := generate.Utility(generate.Shape{Feeders: 2, Relays: 16, Sites: 6, Seed: 3})
	require.NoError(t, err)
	g.Name, g.Feeders[1].Name, g.Feeders[1].Substation, g.Relays[9].Name = hostile, hostile, hostile, hostile
	p, err := planner.Plan(g, planner.Options{})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), studypage.FileName)
	require.NoError(t, studypage.Write(path, g, p, studypage.Section{Heading: "Gain", Rows: [][]string{{"Scheme"}, {hostile}}}))

	document := pagetest.Render(t, path, url.Values{"feeder": {hostile}, "relay": {hostile}, "state": {"Sites at nameplate"}})
	assert.NotContains(t, document, "<img")
	assert.Contains(t, document, "primary &lt;/script&gt;&lt;img")
	assert.Contains(t, document, `class="verdict true"`)
	assert.Equal(t, 8, strings.Count(document, `class="pick relay"`))
	assert.Equal(t, 4, strings.Count(document, `class="active"`), "two relays on each of two plots")
	assert.NotContains(t, document, "NaN")
	assert.NotContains(t, document, "undefined")

	margins := regexp.MustCompile(`class="halo margin"[^>]*>([-0-9.]+) s`).FindAllStringSubmatch(document, -1)
	require.NotEmpty(t, margins)
	for _, m := range margins {
		assert.GreaterOrEqual(t, number(t, m[1]), 0.3)
	}

	// The script draws the curves, and the solver gives the dots. In a fault between three
	// phases only the plotted element operates, so the two must meet.
	plot := document[strings.Index(document, "against Phase current"):strings.Index(document, "against Residual current")]
	curves := regexp.MustCompile(`d="M([^"]+)" fill="none" stroke="([^"]+)" stroke-width="2.5"`).FindAllStringSubmatch(plot, -1)
	require.Len(t, curves, 2)
	for _, curve := range curves {
		dots := regexp.MustCompile(fmt.Sprintf(`cx="([^"]+)" cy="([^"]+)" r="4" fill="%s"`, curve[2])).FindAllStringSubmatch(plot, -1)
		require.NotEmpty(t, dots)
		for _, dot := range dots {
			nearest := math.Inf(1)
			for point := range strings.SplitSeq(curve[1], "L") {
				x, y, _ := strings.Cut(point, " ")
				nearest = min(nearest, math.Hypot(number(t, x)-number(t, dot[1]), number(t, y)-number(t, dot[2])))
			}
			assert.Less(t, nearest, 3.0, "pixels from the dot to its curve")
		}
	}
}

// The plots have the phase and ground elements of both relays. Active groups are bold, others faint, and fast shots dotted. Where a
// curve has two edges, the bold one is graded. Point at a curve for its name.
func TestTheStudyDrawsFusesBandsAndFastShots(t *testing.T) {
	g, err := generate.Utility(generate.Shape{Mixed: true, Feeders: 1, Relays: 4, Seed: 1})
	require.NoError(t, err)
	fuse := &g.Relays[3]
	link, err := protection.Link("65T").Settings()
	require.NoError(t, err)
	*fuse = grid.Relay{Name: fuse.Name, Line: fuse.Line, Fixed: link}
	for i := range g.Relays[:3] {
		g.Relays[i].FastShots, g.Relays[i].Fuses = 1, grid.SaveFuses
	}
	g.Limits.GroundFaultOhm = 2
	p, err := planner.Plan(g, planner.Options{})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), studypage.FileName)
	require.NoError(t, studypage.Write(path, g, p))

	document := pagetest.Render(t, path, url.Values{"relay": {fuse.Name}})
	for _, want := range []string{`class="verdict true"`, `class="fast"`, `class="band"`, "Fast shot 1", "Not directional", "Type default"} {
		assert.Contains(t, document, want)
	}
	for _, wrong := range []string{"NaN", "undefined", `class="bad"`} {
		assert.NotContains(t, document, wrong)
	}
}

func number(t *testing.T, text string) float64 {
	t.Helper()
	value, err := strconv.ParseFloat(text, 64)
	require.NoError(t, err)
	return value
}
