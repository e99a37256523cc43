package figures

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/filestest"
)

func TestVersion1KeepsItsKeys(t *testing.T) {
	filestest.KeepsJSON(t, "testdata/v1.json", new(Summary))
}
