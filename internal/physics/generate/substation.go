package generate

import (
	"math"
	"math/cmplx"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// substation adds a busbar fed by two transformers, and its feeders in pairs that bow apart
// and meet again at a tie.
//
// A substation has four feeders on a solidly grounded 12.47 kV busbar, held at 1.03 pu. Its fault level is 8 to 12 kA, and falls by
// a factor of 1.8 with a transformer out. Substations stand 18 km apart.
//
//reference:generated The plain utility
func (b *builder) substation(name string, place complex128, count int) {
	busbar := b.busbar(name, place, b.between(8, 12))

	reachKm, heading := b.between(5, 8), b.between(0, 2*math.Pi)
	feeders := make([]*feeder, count)
	for i := range feeders {
		feeders[i] = b.feeder(name, routeOf(busbar, i, count, heading, reachKm*b.between(0.9, 1.1)))
	}
	if b.shape.NoTies {
		return
	}
	for i := 1; i < count; i += 2 {
		b.tie(feeders[i-1], feeders[i])
	}
	if count > 1 && count%2 == 1 {
		b.tie(feeders[count-2], feeders[count-1])
	}
}

// routeOf spreads a substation's trunks around it in pairs.
func routeOf(busbar, i, count int, heading, lengthKm float64) route {
	return route{
		busbar: busbar, lengthKm: lengthKm,
		heading: heading + 2*math.Pi*float64(i/2)/float64(count/2+count%2*2),
		side:    float64(1 - 2*(i%2)),
	}
}

func (b *builder) busbar(name string, place complex128, faultKA float64) int {
	busbar := b.bus(name, place)
	x1 := nominalKV / math.Sqrt(3) / faultKA
	b.grid.Sources = append(b.grid.Sources, grid.Source{
		Name: name, Bus: busbar, KV: round(1.03*nominalKV, 1000),
		R1Ohm: round(x1/12, 1e4), X1Ohm: round(x1, 1e4),
		R0Ohm: round(0.85*x1/12, 1e4), X0Ohm: round(0.85*x1, 1e4),
		OutageFactor: 1.8,
	})
	return busbar
}

// tie joins the ends of two trunks, and lets either feeder pass what lies beyond its parting to the other.
//
// Each pair of a substation's feeders has a tie, with no relay, between the ends of their trunks. Either may pass on what lies
// beyond its second section.
//
//reference:generated The plain utility
func (b *builder) tie(one, other *feeder) int {
	from, to := one.end(), other.end()
	tie := b.line(grid.Line{
		Name: one.name + "-" + other.name + ".tie", From: from, To: to, Open: true,
		Conductor: trunkWire, LengthKm: min(max(cmplx.Abs(b.place(from)-b.place(to)), 0.1), 2),
	})
	for _, pair := range [][2]*feeder{{one, other}, {other, one}} {
		giver, taker := pair[0], pair[1]
		b.grid.Transfers = append(b.grid.Transfers, grid.Transfer{
			Name: giver.name + "-to-" + taker.name, From: giver.index, To: taker.index,
			Open: giver.parting, Close: tie, Restoration: b.shape.Mixed,
		})
	}
	return tie
}
