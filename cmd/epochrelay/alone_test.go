//go:build !cgo

package main

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyALoneGatewaysThreadsSleepLoosely(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	run := start(t, "run", smallScenario(t, 600), "--out", out)
	run.await("every relay holds an epoch")
	defer run.exits(3)
	defer func() { require.NoError(t, run.Process.Signal(os.Interrupt)) }()
	for id := range children(out) {
		if _, err := os.ReadFile("/proc/" + id + "/timerslack_ns"); errors.Is(err, fs.ErrPermission) {
			t.Skip("reading another process's timer slack takes CAP_SYS_NICE")
		}
	}
	want := map[string]bool{"agent": false, "relay": true, "site": true}
	require.EventuallyWithT(t, func(t *assert.CollectT) { // a site may have yet to start
		loose := map[string]bool{}
		for id := range children(out) {
			title, _ := os.ReadFile("/proc/" + id + "/cmdline")
			words := strings.Split(string(title), "\x00")
			require.Greater(t, len(words), 2, "a process has no title in the middle of its exec")
			role := words[2]
			threads, _ := os.ReadDir("/proc/" + id + "/task")
			for _, thread := range threads {
				slack, _ := os.ReadFile("/proc/" + thread.Name() + "/timerslack_ns")
				loose[role] = string(slack) == "1000000\n"
				require.Equal(t, want[role], loose[role], role)
			}
		}
		require.Equal(t, want, loose)
	}, time.Minute, 20*time.Millisecond)
}
