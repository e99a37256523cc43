// These tests are about rollouts, amendments, backups, keys and moves between machines.
package upkeep_test

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
