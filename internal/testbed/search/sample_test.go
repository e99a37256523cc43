package search

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/filestest"
)

// **A scenario, and `seeds.json`,** have a key `version`.
func TestSeedsVersion1KeepsItsKeys(t *testing.T) {
	filestest.KeepsJSON(t, "testdata/seeds-v1.json", new(Tally))
}
