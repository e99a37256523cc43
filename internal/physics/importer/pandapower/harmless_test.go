package pandapower

import (
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheManualSaysWhyEachHarmlessNameIs(t *testing.T) {
	manual, err := os.ReadFile("../../../../docs/reference/pandapower.md")
	require.NoError(t, err)
	for _, name := range slices.Concat(append(slices.Collect(maps.Values(harmlessColumns)), harmlessEntries)...) {
		require.Contains(t, string(manual), "`"+name+"`")
	}
}
