package scenario

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// readTrace reads a plant's output over time and scales it to its peak.
func readTrace(path string) ([]float64, error) {
	samples, err := sheet.ReadSeries(path, "output")
	if err != nil {
		return nil, err
	}
	if len(samples) < 2 || slices.Max(samples) <= 0 {
		return nil, fmt.Errorf("%s: needs at least two samples, one of them above zero", path)
	}
	peak := slices.Max(samples)
	for i, sample := range samples {
		samples[i] = max(0, sample) / peak // a plant draws a little at night
	}
	return samples, nil
}
