package inventory_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
)

// readRegister reads an inventory with one register, and sums up each device.
func readRegister(t *testing.T, keys, table string) (devices []string, _ error) {
	t.Chdir(t.TempDir())
	text := "version = 1\n[[machine]]\nhost = '192.0.2.7'\n[[register]]\n" + keys
	require.NoError(t, os.WriteFile("inventory.toml", []byte(text), 0o600))
	require.NoError(t, os.WriteFile("devices.csv", []byte(table), 0o600))
	inv, err := inventory.Read(filepath.Join(".", "inventory.toml"))
	if err != nil {
		return nil, err
	}
	for _, d := range inv.Devices {
		line := fmt.Sprint(d.Source, " ", d.Node, " ", d.Profile, " ", d.Address, d.IED)
		if d.Unit != nil {
			line += fmt.Sprint(" unit ", *d.Unit)
		}
		devices = append(devices, line)
	}
	return devices, nil
}

const usualKeys = "file = 'devices.csv'\nprofile = 'recloser'\nport = 20000\n"

func TestARegisterIsReadAsItWasExported(t *testing.T) {
	const table = "\ufeffReclosers, exported on Monday\r\n\r\nDevice ID;Make;IP Address;Port;DNP address;Unit;Profile\r\n" +
		"R1;A;192.0.2.1;;0;North;\r\nR2;B; 192.0.2.2:20001 ;;;North;other\r\n;;;;;;\r\nR3;A;2001:db8::3;20002.0;7;South;\r\nR4;A;pole-4.example;;;South;\r\n"
	devices, err := readRegister(t, usualKeys+"columns = { node = 'Device ID', address = 'IP address', unit = 'DNP address', port = 'Port' }", table)
	require.NoError(t, err)
	require.Equal(t, []string{
		"devices.csv:4 R1 recloser 192.0.2.1:20000 unit 0", "devices.csv:5 R2 other 192.0.2.2:20001",
		"devices.csv:7 R3 recloser [2001:db8::3]:20002 unit 7", "devices.csv:8 R4 recloser pole-4.example:20000",
	}, devices)

	devices, err = readRegister(t, usualKeys+"columns.unit = ''", "node,address,unit,\nR1,192.0.2.1,North,5\n")
	require.NoError(t, err)
	require.Equal(t, []string{"devices.csv:2 R1 recloser 192.0.2.1:20000"}, devices)
}

func TestAnExportsOwnPortAndUnitAreIgnored(t *testing.T) {
	devices, err := readRegister(t, usualKeys+"columns = { node = 'ID', address = 'IP' }", "ID,IP,Port,Unit\nR1,192.0.2.1,2,340\n")
	require.NoError(t, err)
	require.Equal(t, []string{"devices.csv:2 R1 recloser 192.0.2.1:20000"}, devices)
}

func TestARegistersMistakesAreNamed(t *testing.T) {
	const head = "node,address,port,unit\n"
	for want, given := range map[string][2]string{
		"devices.csv:1: the header lacks the column address":         {usualKeys, "node,IP\nR1,192.0.2.1"},
		"devices.csv:1: the header lacks the column DNP":             {usualKeys + "columns.unit = 'DNP'", head + "R1,192.0.2.1"},
		"devices.csv:3: column address: the cell is empty":           {usualKeys, head + "R1,192.0.2.1\nR2"},
		`devices.csv:2: column address: "192000002001" is neither`:   {usualKeys, head + "R1,192000002001"},
		`devices.csv:2: column address: "192.0.2.001" is neither`:    {usualKeys, head + "R1,192.0.2.001"},
		`"192.0.2.1:20001" has another port than the row's own, 102`: {usualKeys, head + "R1,192.0.2.1:20001,102"},
		`"192.0.2.1:dnp" needs a port`:                               {usualKeys, head + "R1,192.0.2.1:dnp"},
		`"192.0.2.1" needs a port`:                                   {"file = 'devices.csv'\nprofile = 'recloser'", head + "R1,192.0.2.1"},
		"devices.csv:2: column unit":                                 {usualKeys, head + "R1,192.0.2.1,,North"},
		"devices.csv:2: column profile: it names no profile":         {"file = 'devices.csv'", head + "R1,192.0.2.1,102"},
		`register 1: columns has the key "host"`:                     {usualKeys + "columns.host = 'IP'", head},
		"put it in the inventory's folder":                           {"file = '../devices.csv'", head},
		"ends in .csv":                                               {"file = 'devices.xlsx'", head},
		"other.csv: no such file":                                    {"file = 'other.csv'", head},
	} {
		_, err := readRegister(t, given[0], given[1])
		require.ErrorContains(t, err, want)
	}
}
