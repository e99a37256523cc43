package main

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// typed runs a line of ctl against the first API.
func (k *desks) typed(status int, line string) string {
	token := filepath.Join(k.dir, "site", "machines", "control", "operate.token")
	return start(k.t, append([]string{"ctl", "--api", k.url, "--token-file", token}, strings.Fields(line)...)...).exits(status)
}

// reclosing lists those of a zone's devices that are on a group which recloses.
func (k *desks) reclosing(zone int) (relays []int) {
	p, err := plan.Load(filepath.Join(k.dir, "plan", "plan.jsonl.gz"))
	require.NoError(k.t, err)
	for r, planned := range p.Zones[zone].Relays {
		if planned.Settings(k.relays[node.Relay(zone, r)].Group()).Recloses() {
			relays = append(relays, r)
		}
	}
	return relays
}

func TestADeadModemLeavesNoOtherDeviceReclosing(t *testing.T) {
	inBothLayouts(t, "a process each", func(t *testing.T, layout string) {
		k := deployTwoAPIs(t, layout == "--serve")
		normally := k.reclosing(0)
		const silent = 2
		k.delay(never, []string{node.Relay(0, silent).String()}, []string{"a0.0", "a0.1", "a0.2"})
		holdUp := func() {
			require.Contains(t, k.typed(3, "mode fast-trip --all --id red-flag --by Ada --wait 1s"), "the order red-flag stands")
			k.await("the others to stop reclosing", func() bool { return slices.Equal(k.reclosing(0), []int{silent}) })
			k.await("the relay to be named", func() bool {
				return strings.Contains(k.typed(0, "orders --unmet"), "F1.R3, which is silent; meanwhile F1.R3 may still reclose")
			})
		}
		holdUp()
		k.typed(3, "cancel red-flag --by Ada --wait 5s")
		k.await("reclosing", func() bool { return slices.Equal(k.reclosing(0), normally) })
		holdUp()
		k.heal()
		k.await("the order to be met", func() bool { return strings.Contains(k.typed(0, "orders"), `"state": "met"`) })
		require.Empty(t, k.reclosing(0))
	})
}
