package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// **A list of revoked keys** has its version in its first line.
//
//reference:formats Stored
func TestOlderKeysThatArePutBackAreNotIssued(t *testing.T) {
	agent, relay := node.Agent(0, 0), node.Relay(0, 0)
	for name, giveUp := range map[string]func(*deploy.Deployment) error{
		"revoked": func(d *deploy.Deployment) error { return d.Revoke([]node.ID{relay}) },
		"retired": func(d *deploy.Deployment) error {
			require.NoError(t, d.Announce([]node.ID{relay}))
			require.NoError(t, d.Switch())
			return d.Retire()
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, backup := t.TempDir(), t.TempDir()
			d := write(t, dir)
			first := hold(t, d, relay, agent).own
			require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", filepath.Join(dir, "keys"), backup).Run())
			require.NoError(t, giveUp(d))
			second := hold(t, d, relay, agent).own

			require.NoError(t, os.RemoveAll(filepath.Join(dir, "keys")))
			require.NoError(t, os.Remove(filepath.Join(dir, "revoked")), "the machines' folders know too")
			require.NoError(t, os.Rename(filepath.Join(backup, "keys"), filepath.Join(dir, "keys")))
			before := contents(t, dir)
			layout, err := lay(t, smallPlan())
			require.NoError(t, err)
			_, err = layout.Write(dir)
			require.ErrorIs(t, err, deploy.ErrRevoked)
			require.ErrorContains(t, err, "r0.0")
			require.ErrorIs(t, d.Announce([]node.ID{agent}), deploy.ErrRevoked)
			require.Equal(t, before, contents(t, dir))

			require.NoError(t, d.Revoke([]node.ID{relay}))
			third := hold(t, d, relay, agent).own
			require.NotContains(t, []any{first, second}, third)
			require.Len(t, hold(t, d, agent, relay).accepted, 1)
			require.Regexp(t, `^epochrelay-revoked-keys-v1\n(r0.0 \w{16}\n){2}$`, contents(t, d.Folder("yard"))["r0.0.revoked"], "the key that only the machines had is revoked too")
		})
	}
}
