package inventory_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
)

func TestWhereABrowserReachesAnAPI(t *testing.T) {
	read := func(keys string) (*inventory.Inventory, error) {
		file := filepath.Join(t.TempDir(), "inventory.toml")
		text := "version = 1\n[[machine]]\nname = 'depot'\nhost = '192.0.2.7'\nruns = ['agents']\n[[api]]\nmachine = 'depot'\n" + keys
		require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
		return inventory.Read(file)
	}
	const secured = "certificate = 'c'\nkey = 'k'\n"
	for keys, want := range map[string]string{
		"":                                     "http://127.0.0.1:6470",
		secured + "listen = '0.0.0.0:443'":     "https://192.0.2.7:443",
		secured + "listen = '192.0.2.8:6470'":  "https://192.0.2.8:6470",
		"url = 'https://depot.example/relay/'": "https://depot.example/relay/",
	} {
		inv, err := read(keys)
		require.NoError(t, err)
		require.Equal(t, want, inv.URLOn(&inv.Machines[0]))
	}
	_, err := read("url = 'depot.example:6470'")
	require.ErrorContains(t, err, "must be an address such as https://")
}
