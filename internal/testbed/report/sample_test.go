package report

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/filestest"
)

// **`report.json`** has a key `version`.
func TestVersion1KeepsItsKeys(t *testing.T) {
	filestest.KeepsJSON(t, "testdata/v1.json", new(Report))
}
