package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
)

// copyState copies an agent's slots, over any that the other folder has.
func copyState(t *testing.T, from, to string) {
	require.NoError(t, os.MkdirAll(to, 0o700))
	for _, slot := range []string{"state.0", "state.1"} {
		content, err := os.ReadFile(filepath.Join(from, slot))
		require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(to, slot), content, 0o600)))
	}
}

func TestADeploymentGoesOnWhenAnAgentRestartsWhileAnotherIsDead(t *testing.T) {
	sweeptest.Long(t)
	inBothLayouts(t, "a process each", func(t *testing.T, layout string) {
		const dead, restarted = "a0.1", "a0.2"
		d := deployExample(t, layout == "--serve")
		kill := func(name string) {
			d.signal(syscall.SIGKILL, name)
			_ = d.process(name).Wait() // it says that it was killed
		}
		folder, old := filepath.Join(d.dir, restarted), filepath.Join(d.dir, "old")
		var zone answer
		d.await("every agent", func() bool {
			zone, _ = d.call("GET", "zones/F1", "")
			return zone.Ready == 3
		})
		copyState(t, folder, old)
		kill(dead)
		d.await("the dead agent to be out", func() bool {
			zone, _ = d.call("GET", "zones/F1", "")
			return len(zone.Agents) > 0 && zone.Agents[1].Out
		})
		hold := func(id int) {
			d.await("a hold", func() bool {
				_, ok := d.call("PUT", fmt.Sprint("zones/F1/hold?wait=10s&id=", id), "")
				return ok
			})
		}
		hold(0)

		disks := []func() error{
			func() error { return nil },
			func() error { return errors.Join(os.RemoveAll(folder), os.Rename(old, folder)) },
			func() error { return os.RemoveAll(folder) },
		}
		for i, change := range disks {
			kill(restarted)
			require.NoError(t, change())
			started := time.Now()
			d.start(restarted)
			hold(i + 1)
			t.Log("a hold was confirmed", time.Since(started), "after the start")
			if hosttest.RealClock() {
				require.Less(t, time.Since(started), 2*time.Second)
			}
			zone, _ = d.call("GET", "zones/F1", "")
			require.EqualValues(t, i+2, zone.Holds)
		}
	})
}
