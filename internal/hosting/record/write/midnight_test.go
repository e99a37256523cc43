package write

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestAChangeJustBeforeMidnightIsKnownAsWellAsAtNoon(t *testing.T) {
	around := func(at time.Time) (answers []any) {
		f := newFeeder(t, firstKey, at.Add(-20*FlushEvery-FlushEvery/2), 3, time.Second)
		f.pass(10 * FlushEvery)
		f.order(1, "Ada")
		f.pass(10 * FlushEvery)
		f.now = at.Add(-FlushEvery / 10)
		f.order(0, "Ada")
		f.pass(20 * FlushEvery)
		for _, p := range periodsIn(t, at.Add(-8*FlushEvery), at.Add(8*FlushEvery), f.settings.Dir) {
			answers = append(answers, []any{p.To.Sub(at).String(), p.Achieved, p.Doubt})
		}
		stay, err := query.Query([]string{f.settings.Dir}, node.Relay(4, 1), at.Add(-FlushEvery/4))
		require.NoError(t, err)
		return append(answers, stay.Group, stay.Mode, stay.Doubt)
	}
	require.Equal(t, around(noon), around(noon.Add(12*time.Hour)))
}
