package timeline

import (
	"math/bits"
	"math/rand/v2"
)

// Dice is a seed from which independent seeds are derived by name, so that one draw never
// shifts another.
type Dice uint64

// For derives the seed of one purpose or one member.
func (d Dice) For(name int) Dice {
	var source rand.PCG
	source.Seed(uint64(d), uint64(name)*0x9e3779b97f4a7c15)
	source.Uint64()
	return Dice(source.Uint64())
}

// Rand returns a generator that starts from the seed.
func (d Dice) Rand() *rand.Rand { return rand.New(rand.NewPCG(uint64(d), uint64(d.For(-1)))) }

// share is an even draw from 0 up to 1.
func (d Dice) share() float64 { return float64(d>>11) / (1 << 53) }

// rank is member's place in a shuffle of 0 to size-1. It is a Feistel network, applied
// until the result is in range, so a substation can rank its own members and no others.
func (d Dice) rank(member, size int) int {
	half := (bits.Len(uint(size)) + 1) / 2
	mask := 1<<half - 1
	for {
		left, right := member>>half, member&mask
		for round := range 6 {
			left, right = right, left^int(d.For(right<<3|round))&mask
		}
		if member = left<<half | right; member < size {
			return member
		}
	}
}
