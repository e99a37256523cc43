package backup_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/backup"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
)

func TestARestoredInventoryHasItsRegisters(t *testing.T) {
	first, _ := restoreSample(t)
	require.NoError(t, os.Mkdir(first.path("exports"), 0o700))
	require.NoError(t, os.WriteFile(first.path("exports/poles.csv"), []byte("node,address,profile\nR9,192.0.2.9:20000,recloser\n"), 0o600))
	text := append(first.read(t, "inventory.toml"), "\n[[register]]\nfile = './exports/poles.csv'\n"...)
	require.NoError(t, os.WriteFile(first.path("inventory.toml"), text, 0o600))
	file, key := first.backUp(t)
	second := restored(t.TempDir())
	_, err := backup.Restore(file, key, string(second))
	require.NoError(t, err)
	inv, err := inventory.Read(second.path("inventory.toml"))
	require.NoError(t, err)
	require.Equal(t, "R9", inv.Devices[len(inv.Devices)-1].Node)
}
