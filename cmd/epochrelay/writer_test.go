package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
)

func TestHoldsOutlastAKillOfEveryProcessAndTheLossOfOneWriter(t *testing.T) {
	d, agents := deployExample(t, true), []string{"a0.0", "a0.1", "a0.2"}
	ready := func() (zone answer) {
		d.await("every agent", func() bool {
			zone, _ = d.call("GET", "zones/F1", "")
			return zone.Ready == len(agents)
		})
		return zone
	}
	hold := func(id int) {
		d.await("a hold", func() bool {
			_, ok := d.call("PUT", fmt.Sprint("zones/F1/hold?wait=10s&id=", id), "")
			return ok
		})
	}
	writer, err := service.WriterFolder(filepath.Dir(d.configs[agents[0]]), d.dir)
	require.NoError(t, err)
	alarm := filepath.Join(d.dir, agents[0], disk.DamagedFile)
	for round, lost := range []bool{false, true} {
		ready()
		hold(2 * round)
		d.signal(syscall.SIGKILL, agents...)
		for _, name := range agents {
			_ = d.process(name).Wait() // it says that it was killed
		}
		if lost {
			require.NoFileExists(t, alarm)
			require.NoError(t, os.RemoveAll(writer))
		}
		for _, name := range agents {
			d.start(name)
		}
		hold(2*round + 1)
		require.EqualValues(t, 2*round+2, ready().Holds)
	}
	d.await("the alarm", func() bool {
		_, err := os.Stat(alarm)
		return err == nil
	})
}
