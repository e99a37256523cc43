package search

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheStarvedServersThatASeedDrawsShedTheirZones(t *testing.T) {
	starving := regexp.MustCompile(`starved_spell = .*\n`)
	seed := uint64(0)
	for !starving.MatchString(Scenario(seed, nil)) {
		seed++
	}
	elections := func(keys string) int {
		const calm = "name = \"calm\"\nseed = 1\nduration = \"30s\"\ngrid = {feeders = 1, relays = 5, sites = 2, seed = 1}\n"
		r, err := new(Search).Try(t.Context(), calm+keys)
		require.NoError(t, err)
		require.NoError(t, r.Broken())
		return r.Activity.Elections
	}
	require.Zero(t, elections(""))
	require.Positive(t, elections(starving.FindString(Scenario(seed, nil))))
}
