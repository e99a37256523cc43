package commands_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
)

// repeat gives a command as if the last had been interrupted at its very end, and requires that it leaves no link.
func (o *office) repeat(status int, args ...string) {
	const name = "machines/control/o0.json"
	staged := o.at("site", files.Staging, "after", name)
	require.NoError(o, os.MkdirAll(filepath.Dir(staged), 0o700))
	require.NoError(o, os.Rename(o.at("site", name), staged))
	require.NoError(o, os.Symlink("after", o.at("site", files.Staging, "current")))
	require.NoError(o, os.Symlink(filepath.Join("../..", files.Staging, "current", name), o.at("site", name)))

	o.run(status, args...)
	info, err := os.Lstat(o.at("site", name))
	require.NoError(o, err)
	require.True(o, info.Mode().IsRegular())
}

func TestAnAmendmentThatIsGivenAgainLeavesNoLinks(t *testing.T) {
	o := newOffice(t)
	o.grid("less", lessOneSite)
	o.run(0, o.amendment("less", "less")...)
	o.upTo(deploy.StopAgents)
	o.repeat(0, o.amendment("less", "less")...)
}

func TestARemovedMachineCanBeRevokedAgain(t *testing.T) {
	o := newOffice(t)
	o.replace("inventory.toml", "name = \"depot\"\nhost = \"127.0.1.2\"", "name = \"new\"\nhost = \"127.0.1.9\"")
	o.deploy(0, "first", "first")
	revoke := []string{"keys", "revoke", o.at("site"), "depot"}
	o.run(0, revoke...)
	revoked := o.configs()

	o.repeat(0, revoke...)
	o.deploy(0, "first", "first")
	o.run(0, revoke...)
	require.Equal(t, revoked, o.configs(), "that machine never had the new keys")
	o.repeat(2, "keys", "revoke", o.at("site"), "despot")
}

func TestARemovedPersonCanBeRemovedAgain(t *testing.T) {
	o := newOffice(t)
	for _, token := range []string{"first.token", "second.token"} {
		o.run(0, "users", "add", o.at("site"), "ada", "--role", "reader", "--out", o.at(token))
		o.run(0, "users", "remove", o.at("site"), "ada")
		require.NotContains(t, o.run(0, "users", "list", o.at("site")), "ada")
		o.repeat(0, "users", "remove", o.at("site"), "ada")
	}
}

func TestARefusedRepeatLeavesNoLinks(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, os.WriteFile(o.at("passphrase"), []byte("the passphrase of the sample\n"), 0o600))
	o.repeat(2, "restore", "../hosting/backup/testdata/version1.backup", "--passphrase-file", o.at("passphrase"), "--out", o.at("site"))

	o.grid("less", lessOneSite)
	o.run(0, o.amendment("less", "less")...)
	o.repeat(2, "rollout", "step", o.at("site"), "1", "--unheard", "nobody")
}
