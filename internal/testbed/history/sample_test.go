package history

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/filestest"
)

func TestHeaderVersion1KeepsItsKeys(t *testing.T) {
	filestest.KeepsJSON(t, "testdata/header-v1.json", new(Header))
}
