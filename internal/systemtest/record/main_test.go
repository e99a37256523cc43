// These tests are about the record and the history that is read from it.
package record_test

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
