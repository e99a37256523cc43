package commands_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
)

func TestAnAmendmentThatIsGivenAgainLeavesNoLinks(t *testing.T) {
	o := newOffice(t)
	o.grid("less", lessOneSite)
	o.run(0, o.amendment("less", "less")...)
	o.upTo(deploy.StopAgents)

	// This is how a step leaves a file if it is interrupted at its very end.
	const name = "machines/control/o0.json"
	staged := o.at("site", files.Staging, "after", name)
	require.NoError(t, os.MkdirAll(filepath.Dir(staged), 0o700))
	require.NoError(t, os.Rename(o.at("site", name), staged))
	require.NoError(t, os.Symlink("after", o.at("site", files.Staging, "current")))
	require.NoError(t, os.Symlink(filepath.Join("../..", files.Staging, "current", name), o.at("site", name)))

	o.run(0, o.amendment("less", "less")...)
	info, err := os.Lstat(o.at("site", name))
	require.NoError(t, err)
	require.True(t, info.Mode().IsRegular())
}
