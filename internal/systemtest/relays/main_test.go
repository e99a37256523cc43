// These tests are about what relays do: changes of mode, leases, bypasses, people at the panel, and devices that misbehave.
package relays_test

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
