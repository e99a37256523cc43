package main

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

func TestSharesPlayOneRunThroughALossOfPower(t *testing.T) {
	t.Parallel()
	const machines = 4
	inventory, network := "version = 1\n", fmt.Sprintf("127.%d.%d", 200+rand.IntN(50), rand.IntN(256))
	for i := range machines {
		inventory += fmt.Sprintf("[[machine]]\nname = 'm%d'\nhost = '%s.%d'\n", i, network, i+1)
	}
	scenario := smallScenario(t, 9, "kind = 'short_circuit'; rate = 3; for = '6s'", "kind = 'kill'; target = 'leader'; count = 2; at = '500ms'; for = '500ms'")
	dir := t.TempDir()
	prepared, shares, out := filepath.Join(dir, "prepared"), filepath.Join(dir, "shares"), filepath.Join(dir, "run")
	start(t, "spread", "prepare", scenario, "--inventory", write(t, "machines.toml", inventory), "--out", prepared, "--pack", "8").exits(0)
	play := func(machine int) *program {
		name := fmt.Sprint("m", machine)
		return start(t, "spread", "play", prepared, "--machine", name, "--out", filepath.Join(shares, name), "--data", filepath.Join(dir, "data", name))
	}
	merge := func() *program { return start(t, "spread", "merge", prepared, shares, "--out", out) }
	var playing [machines]*program
	for i := range playing {
		playing[i] = play(i)
	}

	// The first machine has the grid, and the clock that the others follow. The last never comes back.
	playing[0].await("3s of 9s")
	require.NoError(t, playing[0].Process.Kill())
	playing[0].exits(-1)
	require.Eventually(t, func() bool { return len(children(filepath.Join(shares, "m0"))) == 0 }, 10*time.Second, 20*time.Millisecond)
	playing[0] = play(0)
	playing[3].await("6s of 9s")
	require.NoError(t, playing[3].Process.Kill())
	for _, share := range playing[:3] {
		share.exits(0)
	}
	require.Contains(t, merge().exits(2), "no m3.share.json")
	playing[3].exits(-1)
	play(3).exits(0)
	require.Contains(t, play(3).exits(3), "already played")

	require.Contains(t, merge().exits(0), "Every promise held")
	records, _ := readRun(t, out)
	require.Len(t, records.between(0, 2*time.Second).of(history.Down, 0), 2, "one leader in each zone")
	relay := node.Relay(0, 0)
	require.Len(t, records.of(history.Down, relay), 1)
	restarted := records.of(history.Start, relay)[1].At
	require.NotEmpty(t, records.between(restarted, time.Hour).of(history.Adopted, relay))

	// These machines really share one clock, so each origin's true error is known.
	header, err := history.ReadHeader(out)
	require.NoError(t, err)
	for _, m := range header.Machines[1:] {
		require.LessOrEqual(t, (m.Origin - header.Machines[0].Origin).Abs(), m.Error)
		require.Positive(t, m.Error)
	}
}
