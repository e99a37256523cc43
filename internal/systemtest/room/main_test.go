// These tests are about what a client of the API meets: tokens, rights, refusals, failover, metrics and SCADA.
package room_test

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
