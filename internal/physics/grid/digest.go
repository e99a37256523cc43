package grid

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
)

// Digest covers what a proof reads of a valid grid. Labels, places on the map and types that no relay has are left out.
//
// The plan holds the digest of `plan.grid.toml`, which leaves out labels and places on the map.
//
//reference:planning The output folder
func (g *Grid) Digest() string {
	bare := *g
	bare.Name, bare.Marks, bare.LeftOut, bare.Assumed, bare.RelayTypes, bare.Curves = "", "", nil, nil, nil, nil
	bare.ImportVersion = 0
	bare.Buses, bare.Feeders, bare.Loads = slices.Clone(g.Buses), slices.Clone(g.Feeders), slices.Clone(g.Loads)
	for i := range bare.Buses {
		bare.Buses[i].X, bare.Buses[i].Y = 0, 0
	}
	for i := range bare.Feeders {
		bare.Feeders[i].Substation, bare.Feeders[i].Rural = "", false
	}
	for i := range bare.Loads {
		bare.Loads[i].Customers = 0
	}
	text, _ := bare.Text() // a valid grid can be written
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:])
}
