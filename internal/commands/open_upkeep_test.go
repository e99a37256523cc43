package commands_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestRevokingAMachineEndsTheTokensOfAnAPIThatHasLeftIt(t *testing.T) {
	const symptom = "the old machine's token still works"
	bugtest.Open(t, symptom)
	o := newOffice(t)
	left := o.read("site/machines/control/operate.token")
	o.replace("inventory.toml", `machine = "control"`, `machine = "depot"`)
	o.deploy(0, "first", "first")
	o.run(0, "keys", "revoke", o.at("site"), "control")
	require.NotEqual(t, left, o.read("site/machines/depot/operate.token"), symptom)
}

func TestAnInterruptedUsersAddCanBeGivenAgain(t *testing.T) {
	bugtest.Open(t, "is there already")
	o := newOffice(t)
	require.NoError(t, os.CopyFS(o.at("before"), os.DirFS(o.at("site"))))
	add := []string{"users", "add", o.at("site"), "ada", "--role", "supervisor", "--zones", "*", "--out", o.at("ada.token")}
	o.run(0, add...)
	// An interruption can leave the token written, and the folder as it was.
	require.NoError(t, os.RemoveAll(o.at("site")))
	require.NoError(t, os.Rename(o.at("before"), o.at("site")))
	o.run(0, add...)
}
