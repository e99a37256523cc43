package oracle_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/check/oracle"
)

// The two rules were written apart. If they differ, the checker blames relays for a site's band.
func TestBandsAgreeWithTheSites(t *testing.T) {
	site := &plan.Site{Bands: []uint16{20, 250, 270, 600, 1000}}
	for before := range site.Top() + 1 {
		for output := int16(-1000); output <= 1000; output++ {
			status := plan.Status{Connected: output != 7, Output: output}
			require.Equal(t, site.Wish(before, status), oracle.Band(site, before, status), "from %d at %d", before, output)
		}
	}
}
