package study

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Levels is how many bands a site's output is cut into.
const Levels = 3

// Bands returns the top of each band, in thousandths of nameplate.
func Bands() [Levels]uint16 { return [Levels]uint16{300, 650, plan.FullOutput} }

// Anchor is an envelope in which the grid spends much of its time.
type Anchor struct {
	Name string
	Caps plan.Envelope
	// Share is the part of a clear day that is within it and not within the anchor before.
	Share float64
}

// NewAnchors follows the sun, which moves most sites together. Wind and batteries stay
// connected at all hours, so only the first anchor counts on their being off.
func NewAnchors(part *grid.Part) []Anchor {
	steps := []struct {
		name         string
		solar, other plan.Level
		share        float64
	}{
		{"every site off", 0, 0, 0.01},
		{"solar sites off, others at nameplate", 0, Levels, 0.49},
		{"solar sites up to 30%, others at nameplate", 1, Levels, 0.09},
		{"solar sites up to 65%, others at nameplate", 2, Levels, 0.12},
		{"every site at nameplate", Levels, Levels, 0.29},
	}
	var anchors []Anchor
	for _, step := range steps {
		caps := make(plan.Envelope, len(part.Sites))
		for i, site := range part.Sites {
			if caps[i] = step.other; part.Grid.Sites[site].Kind == grid.Solar {
				caps[i] = step.solar
			}
		}
		if last := len(anchors) - 1; last >= 0 && slices.Equal(anchors[last].Caps, caps) {
			anchors[last].Name = step.name
			anchors[last].Share += step.share
			continue
		}
		anchors = append(anchors, Anchor{Name: step.name, Caps: caps, Share: step.share})
	}
	return anchors
}
