package launch

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/filestest"
)

// **`usage.json`** has a key `version`.
func TestUsageVersion1KeepsItsKeys(t *testing.T) {
	filestest.KeepsJSON(t, "testdata/usage-v1.json", new(storedUsage))
}
