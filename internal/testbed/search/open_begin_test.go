package search

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

// The checker remembers only the last begin, and the log was founded by an earlier one.
func TestAZoneThatIsBegunInNormalAndThenWithNoModePassesTheChecker(t *testing.T) {
	bugtest.Open(t, "Held: the log was bound to restore reclosing")
	requireHolds(t, "testdata/open/begun-with-a-mode-and-without.toml")
}
