package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// **A list of revoked keys** has its version in its first line.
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

func TestOnlyAKeyThatIsRevokedNowIsDatedNow(t *testing.T) {
	agent := []node.ID{node.Agent(0, 0)}
	t.Run("eb9f02d kept none", func(t *testing.T) {
		dir := t.TempDir()
		d := write(t, dir)
		require.NoError(t, d.Revoke(agent))
		dated := d.Endings[0]
		d.Endings = nil
		require.NoError(t, files.ReplaceJSON(filepath.Join(dir, "deployment.json"), d, files.Public))
		require.Equal(t, []record.Ending{{Keys: dated[0].Keys}}, write(t, dir).Endings[0])
		before := contents(t, dir)
		write(t, dir)
		require.Equal(t, before, contents(t, dir), "it is noted once")

		require.NoError(t, files.ReplaceJSON(filepath.Join(dir, "deployment.json"), d, files.Public))
		require.NoError(t, d.Revoke(agent))
		require.Len(t, d.Endings[0], 2)
		require.Equal(t, record.Ending{Keys: dated[0].Keys}, d.Endings[0][0], "a revocation is the first command after the upgrade")
		require.NotZero(t, d.Endings[0][1].At)
	})
	t.Run("the site has lost the key", func(t *testing.T) {
		dir := t.TempDir()
		d := write(t, dir)
		require.NoError(t, os.Remove(filepath.Join(dir, "keys", "a0.0.key")))
		require.NoError(t, d.Revoke(agent))
		require.NotZero(t, d.Endings[0][0].At)
	})
}
