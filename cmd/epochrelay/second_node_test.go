package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
)

// returnWithOldFolder has a dead machine's relay given to the farm, and then starts the dead one as it was.
func (e estate) returnWithOldFolder(dead, inventory string, revoked bool) {
	kept := e.t.TempDir()
	e.kill(dead, "farm")
	require.NoError(e.t, os.CopyFS(kept, os.DirFS(e.folder(dead))))
	e.deploy(inventory)
	if revoked {
		start(e.t, "keys", "revoke", filepath.Join(e.dir, "site"), dead).exits(0)
	}
	e.signal(syscall.SIGHUP, "cc1", "cc2", "cc3", "yard")
	e.start("farm")
	require.NoError(e.t, os.RemoveAll(e.folder(dead)))
	require.NoError(e.t, os.CopyFS(e.folder(dead), os.DirFS(kept)))
	secrets, err := filepath.Glob(filepath.Join(e.folder(dead), "*.key"))
	require.NoError(e.t, err)
	for _, secret := range secrets {
		require.NoError(e.t, os.Chmod(secret, 0o600))
	}
	e.start(dead)
}

func TestAMachineThatReturnsWithAnOldFolderRaisesAnAlarm(t *testing.T) {
	sweeptest.Long(t)
	repaired := strings.NewReplacer(`nodes = ["s0"]`, `nodes = ["s0", "r0.1"]`, `{name = "pole", nodes = ["r0.1"]},`, "").Replace(estateMachines)
	inBothLayouts(t, "alone", func(t *testing.T, layout string) {
		e := newEstate(t, layout)
		e.returnWithOldFolder("pole", repaired, layout == "--serve")
		isAlarm := func(n reply.Notice) bool { return n.Severity == "alarm" }
		e.eventually("the alarm", func() bool { return slices.ContainsFunc(e.machines().Attention, isAlarm) })
		const both = "r0.1 runs on farm at 192.0.2.5 and on pole at 192.0.2.6"
		require.Contains(t, e.machines().Attention[0].Text, both)
		require.Contains(t, e.ctl("utility").exits(0), both)
	})
}
