package commands_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// `keys revoke` of a machine also replaces the keys of nodes that have left it, and the shared tokens if an API has, unless
// those have been revoked since.
func TestRevokingAMachineEndsTheTokensOfAnAPIThatHasLeftIt(t *testing.T) {
	o := newOffice(t)
	token, key := o.read("site/machines/control/operate.token"), o.read("site/machines/control/o0.key")
	o.replace("inventory.toml", `machine = "control"`, `machine = "depot"`)
	o.deploy(0, "first", "first")
	o.deploy(0, "first", "first")
	o.run(0, "keys", "revoke", o.at("site"), "control")
	require.NotEqual(t, token, o.read("site/machines/depot/operate.token"))
	require.NotEqual(t, key, o.read("site/machines/depot/o0.key"))

	token = o.read("site/machines/depot/operate.token")
	o.run(0, "keys", "revoke", o.at("site"), "control")
	require.Equal(t, token, o.read("site/machines/depot/operate.token"), "that machine never had this one")
}

// `users add` and `users renew` replace a token's file only if an interruption of theirs has left it unlisted.
func TestAnInterruptedUsersAddCanBeGivenAgain(t *testing.T) {
	o := newOffice(t)
	require.NoError(t, os.CopyFS(o.at("before"), os.DirFS(o.at("site"))))
	add := func(status int, name string) {
		o.run(status, "users", "add", o.at("site"), name, "--role", "supervisor", "--zones", "*", "--out", o.at("ada.token"))
	}
	add(0, "ada")
	// An interruption can leave the token written, and the folder as it was.
	require.NoError(t, os.RemoveAll(o.at("site")))
	require.NoError(t, os.Rename(o.at("before"), o.at("site")))
	add(2, "bob")
	add(0, "ada")
	token := o.read("ada.token")
	add(0, "ada")
	o.run(2, "users", "renew", o.at("site"), "ada", "--out", o.at("ada.token"))
	o.run(0, "users", "remove", o.at("site"), "ada")
	add(2, "ada")
	require.Equal(t, token, o.read("ada.token"))
}
