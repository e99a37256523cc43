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
	// Keys name it in a table of groups. It has several where the substation lacks a kind of site.
	Keys []string
	Name string
	Caps plan.Envelope
	// Share is the part of a clear day that is within it and not within the anchor before.
	Share float64
	// Changes is how often in a day with some cloud the grid enters or leaves it.
	Changes float64
}

// steps follow the sun, which moves most sites together. Wind and batteries stay connected
// at all hours, so only the first counts on their being off.
var steps = [...]struct {
	key, name      string
	solar, other   plan.Level
	share, changes float64
}{
	{"off", "every site off", 0, 0, 0.01, 0.2},
	{"night", "solar sites off, others at nameplate", 0, Levels, 0.49, 2},
	{"solar-30", "solar sites up to 30%, others at nameplate", 1, Levels, 0.09, 3},
	{"solar-65", "solar sites up to 65%, others at nameplate", 2, Levels, 0.12, 4},
	{"nameplate", "every site at nameplate", Levels, Levels, 0.29, 0.5},
}

// AnchorKeys lists the anchors' keys, from the least infeed to the most.
//
// A relay may get a group for each of five envelopes in the normal topology. `nameplate` has every site at full output. `solar-65`
// and `solar-30` hold solar to those shares, `night` has it off, and `off` has every site off. With too few groups, those that last
// longest in a clear day are kept.
//
//reference:planning How groups are chosen
func AnchorKeys() (keys []string) {
	for _, step := range steps {
		keys = append(keys, step.key)
	}
	return keys
}

// NewAnchors returns a part's anchors. Steps that come to the same envelope are one.
func NewAnchors(part *grid.Part) []Anchor {
	var anchors []Anchor
	for _, step := range steps {
		caps := make(plan.Envelope, len(part.Sites))
		for i, site := range part.Sites {
			if caps[i] = step.other; part.Grid.Sites[site].Kind == grid.Solar {
				caps[i] = step.solar
			}
		}
		if last := len(anchors) - 1; last >= 0 && slices.Equal(anchors[last].Caps, caps) {
			anchors[last].Keys, anchors[last].Name = append(anchors[last].Keys, step.key), step.name
			anchors[last].Share, anchors[last].Changes = anchors[last].Share+step.share, step.changes
			continue
		}
		anchors = append(anchors, Anchor{Keys: []string{step.key}, Name: step.name, Caps: caps, Share: step.share, Changes: step.changes})
	}
	return anchors
}
