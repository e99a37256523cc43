// Package hosttest is for tests that use the machine's own network and clock.
package hosttest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/loopback"
)

// Subnet returns the start of some loopback addresses, such as "127.9.40.", which nothing else in
// any process is given until the test ends.
func Subnet(t testing.TB) string {
	t.Helper()
	block, err := loopback.Claim()
	require.NoError(t, err)
	t.Cleanup(block.Close)
	return block.Prefix
}

// RealClock reports whether the test has the machine to itself, as under scripts/real-clock, and
// so may judge speed on the real clock.
func RealClock() bool { return os.Getenv("EPOCHRELAY_REAL_CLOCK") != "" }
