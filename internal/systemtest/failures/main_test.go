// These tests are about lost machines, damaged disks and cut links, and what is said of them.
package failures_test

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
