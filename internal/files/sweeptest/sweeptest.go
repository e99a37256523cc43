// Package sweeptest sizes the tests that sweep over many cases, or play for long.
package sweeptest

import (
	"hash/crc32"
	"testing"
)

// racing is set under the race detector, to which more cases of one sweep show nothing new.
var racing bool

// Size is full, or no more than few under -short or -race.
func Size[N int | uint64](full, few N) N {
	if testing.Short() || racing {
		return min(full, few)
	}
	return full
}

// Long leaves a test out under -short. It is for a play or a study that takes long and has no smaller size.
func Long(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("it takes long: give -short=false")
	}
}

// OneIn leaves out all but about one in n of a table's subtests under -short. The name decides, so a new case displaces no other.
func OneIn(t *testing.T, n uint32) {
	t.Helper()
	if testing.Short() && crc32.ChecksumIEEE([]byte(t.Name()))%n != 0 {
		t.Skip("it is not in the short sample: give -short=false")
	}
}
