// These tests are about the console, in a browser.
package console_test

import (
	"testing"

	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
