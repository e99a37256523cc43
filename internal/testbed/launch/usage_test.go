package launch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLarkspurFitsTheUsualThreadsOnlyWithoutCgo(t *testing.T) {
	const processes, measured, usualLimit = 4800 + 1300 + 3*120, 26_700, 32_768
	require.GreaterOrEqual(t, threadsOf(processes, false), measured)
	require.Less(t, threadsOf(processes, false), usualLimit)
	require.Greater(t, threadsOf(processes, true), usualLimit)
}
