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

func TestADeadModemLeavesNoOtherDeviceReclosing(t *testing.T) {
	inBothLayouts(t, "a process each", func(t *testing.T, layout string) {
		k := deployTwoAPIs(t, layout == "--serve")
		ctl := func(status int, line string) string {
			token := filepath.Join(k.dir, "site", "machines", "control", "operate.token")
			return start(t, append([]string{"ctl", "--api", k.url, "--token-file", token}, strings.Fields(line)...)...).exits(status)
		}
		p, err := plan.Load(filepath.Join(k.dir, "plan", "plan.jsonl.gz"))
		require.NoError(t, err)
		zone := p.Zones[0]
		reclosing := func() (relays []int) {
			for r := range zone.Relays {
				if zone.Relays[r].Settings(k.relays[node.Relay(0, r)].Group()).Recloses() {
					relays = append(relays, r)
				}
			}
			return relays
		}
		const silent = 2
		k.delay(never, []string{node.Relay(0, silent).String()}, []string{"a0.0", "a0.1", "a0.2"})
		holdUp := func() {
			require.Contains(t, ctl(3, "mode fast-trip --all --id red-flag --by Ada --wait 1s"), "the order red-flag stands")
			k.await("the others to stop reclosing", func() bool { return slices.Equal(reclosing(), []int{silent}) })
			k.await("the relay to be named", func() bool {
				return strings.Contains(ctl(0, "orders --unmet"), "F1.R3, which is silent; meanwhile F1.R3 may still reclose")
			})
		}
		holdUp()
		ctl(3, "cancel red-flag --by Ada --wait 5s")
		k.await("reclosing", func() bool { return slices.Equal(reclosing(), zone.Reclosers(0)) })
		holdUp()
		k.heal()
		k.await("the order to be met", func() bool { return strings.Contains(ctl(0, "orders"), `"state": "met"`) })
		require.Empty(t, reclosing())
	})
}
