package commands_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
)

// `site/users.json` keeps only the hash of each person's token. `keys revoke` leaves those tokens alone, since no machine holds
// them.
func TestPeopleOutlastEveryChangeToADeployment(t *testing.T) {
	o := newOffice(t)
	site := o.at("site")
	add := func(status int, name string, more ...string) string {
		return o.run(status, append([]string{"users", "add", site, name, "--out", o.at(name + ".token")}, more...)...)
	}
	add(0, "ada", "--role", "operator", "--zones", "F1,F*")
	add(0, "bob", "--role", "reader")
	require.Contains(t, add(2, "ada", "--role", "reader"), "ada.token is there already")
	require.Contains(t, add(2, "ADA", "--role", "reader"), "ada is listed already")
	require.Contains(t, add(2, "cy", "--role", "operator"), "needs zones")
	require.Contains(t, add(2, "cy", "--role", "operator", "--zones", "F1,G*"), `"G*"`)
	require.NoFileExists(t, o.at("cy.token"))
	o.run(0, "users", "renew", site, "ada", "--out", o.at("new.token"))

	o.deploy(0, "first", "first")
	o.run(0, "keys", "revoke", site, "o0")
	o.grid("next", grow)
	o.planAfter("next")
	o.begin(0, "first", "next", "first")
	o.upTo(deploy.StartAgents)
	o.run(0, "users", "remove", site, "bob")
	require.Contains(t, o.run(2, "users", "remove", site, "rob"), "nobody named")
	for r := o.open().Rollout; r != nil; r = o.open().Rollout {
		o.upTo(r.Steps[r.Taken].Action)
	}

	require.Equal(t, "name role token zones ada operator issued F1, F*", strings.Join(strings.Fields(o.run(0, "users", "list", site)), " "))
	token, err := api.ReadToken(o.at("new.token"))
	require.NoError(t, err)
	people, err := users.Load(o.at("site", "machines", "control", users.FileName))
	require.NoError(t, err)
	require.Equal(t, users.List{{Name: "ada", Role: users.Operator, Zones: []string{"F1", "F*"}, Token: users.HashOf(token)}}, people)
}
