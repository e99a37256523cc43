package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASectionIsRestoredOnAFireDay(t *testing.T) {
	inBothLayouts(t, "a process each", func(t *testing.T, layout string) {
		k := deployTwoAPIs(t, layout == "--serve", "seed = 7", "seed = 10\nprofile = 'mixed'\nfire_risk = 1\nislands = 0")
		k.typed(0, "mode fast-trip --all --id red-flag --wait 30s")
		require.Contains(t, k.typed(0, "transfer F2-to-F1 --wait 30s"), `"permitted": true`)
		require.Equal(t, 2, strings.Count(k.typed(0, "utility"), `"mode": "F2-to-F1+fast-trip"`))
		require.Empty(t, append(k.reclosing(0), k.reclosing(1)...))
		k.typed(0, "withdraw F2-to-F1 --wait 30s")
		k.await("the order to be met", func() bool { return strings.Contains(k.typed(0, "orders"), `"state": "met"`) })
	})
}
