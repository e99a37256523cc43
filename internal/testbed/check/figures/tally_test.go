package figures

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/epochrelay/epochrelay/internal/files/seedtest"
)

func TestPercentilesNeverFlatter(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		samples := rapid.SliceOfN(rapid.Int64Range(0, int64(time.Hour)), 1, 300).Draw(t, "samples")
		var halves [2]Histogram
		for i, s := range samples {
			halves[i%2].Add(time.Duration(s))
		}
		halves[0].merge(&halves[1])
		slices.Sort(samples)
		for _, percent := range []int{50, 99} {
			exact := InMs(time.Duration(samples[(len(samples)*percent+99)/100-1]))
			require.GreaterOrEqual(t, halves[0].Percentile(percent), exact)
			require.LessOrEqual(t, halves[0].Percentile(percent), exact*1.01+0.002)
		}
	})
}
