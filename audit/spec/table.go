package spec

import "math"

// table is a tabulated curve of docs/reference/grid.md. Each point is a multiple of pickup and its seconds.
type table struct {
	Points, Clearing [][2]float64
	Fuse             bool
}

func (t *table) unitS(multiple float64, edge Edge) float64 {
	points, melting := t.Points, t.Fuse
	if edge == Slow && t.Clearing != nil {
		points, melting = t.Clearing, false
	}
	if multiple < points[0][0] {
		return math.Inf(1)
	}
	var from [2]float64
	slope := 0.0
	for _, to := range points {
		if to[0] > multiple {
			slope, melting = math.Log(to[1]/from[1])/math.Log(to[0]/from[0]), false
			break
		}
		from = to
	}
	if melting { // beyond its last point, at constant I²t
		slope = -2
	}
	return from[1] * math.Pow(multiple/from[0], slope)
}
