// These tests are about holds, modes and standing orders: their order, repeats and ends, at one API or two.
package orders_test

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
