package figures

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/filestest"
)

// **`summary.json`** has a key `version`.
func TestVersion1KeepsItsKeys(t *testing.T) {
	filestest.KeepsJSON(t, "testdata/v1.json", new(Summary))
}
