// Package sweeptest sizes the tests that sweep over many cases, or play for long.
package sweeptest

import "testing"

// racing is set under the race detector, to which more cases of one sweep show nothing new.
var racing bool

// Size is full, or no more than few under -short or -race. It is not for cases that once failed, which always run.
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
