package replay

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/audit/spec"
	"github.com/epochrelay/epochrelay/audit/verdict"
)

func TestOnlyItsOwnDeathExcusesASitesUnsavedReport(t *testing.T) {
	run := &Run{Plan: &spec.Plan{Zones: []*spec.Zone{{Agents: 3, Sites: []spec.Site{{Index: 0}, {Index: 1}}}}}}
	run.header.Parts = [][]int{{0}}
	const down = `"k":"down","n":"s0"`
	for name, c := range map[string]struct {
		then    []string
		excused bool
	}{
		"it lives":      {},
		"it dies":       {[]string{down}, true},
		"another dies":  {then: []string{`"k":"down","n":"s1"`}},
		"it comes back": {then: []string{down, `"k":"start","n":"s0"`, `"k":"reported","n":"s0","boot":"8","seq":1`}},
	} {
		t.Run(name, func(t *testing.T) {
			var stream strings.Builder
			for i, record := range append([]string{`"k":"begin"`, `"k":"reported","n":"s0","boot":"7","seq":1`}, c.then...) {
				fmt.Fprintf(&stream, "{\"t\":%d,%s}\n", i, record)
			}
			fmt.Fprintf(&stream, `{"t":%d,"k":"end"}`, spec.Patience+time.Second)
			sheet := new(verdict.Sheet)
			require.NoError(t, run.Stream(0, strings.NewReader(stream.String()), sheet))
			score := sheet.Score("convergence")
			require.Positive(t, score.Made)
			require.Equal(t, c.excused, score.Failed == 0, score.Examples)
		})
	}
}
