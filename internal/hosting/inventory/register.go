package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// Register is a CSV file of devices, one in each row, as an asset register exports it.
type Register struct {
	// File is its path, from the inventory's folder. It must be in that folder or below it, and end in `.csv`.
	File string `toml:"file"`
	// Columns gives the file's own heading for any of `node`, `address`, `port`, `profile`, `unit` and `ied`. Otherwise that word is the
	// heading, though once any is given, `port` and `unit` are read only if they are too. The first two must be there. Other columns
	// are ignored, and so is one whose heading is given as "".
	Columns map[string]string `toml:"columns,omitempty"`
	// Profile is for the rows that name none.
	Profile string `toml:"profile,omitempty"`
	// Port is for the rows that have none, in their address or in a column.
	Port int `toml:"port,omitempty"`
}

var registerKeys = []string{"node", "address", "port", "profile", "unit", "ied"}

const lastPort = 65535

// readRegisters adds the devices of each.
func (inv *Inventory) readRegisters(file string) error {
	for i, r := range inv.Registers {
		if err := r.validate(); err != nil {
			return fmt.Errorf("%s: register %d: %w", file, i+1, err)
		}
		devices, err := r.read(filepath.Join(filepath.Dir(file), r.File))
		if err != nil {
			return err
		}
		inv.Devices = append(inv.Devices, devices...)
	}
	return nil
}

func (r Register) validate() error {
	switch {
	case !strings.EqualFold(filepath.Ext(r.File), ".csv"):
		return fmt.Errorf("file is %q, and must be a name that ends in .csv", r.File)
	case !filepath.IsLocal(r.File):
		return fmt.Errorf("file is %q: put it in the inventory's folder, and give its path from there, so that a backup can restore the two together", r.File)
	case r.Port < 0 || r.Port > lastPort:
		return fmt.Errorf("port %d is not from 1 to %d", r.Port, lastPort)
	case r.heading("node") == "" || r.heading("address") == "":
		return errors.New("columns: node and address each need a heading")
	}
	for _, key := range slices.Sorted(maps.Keys(r.Columns)) {
		if !slices.Contains(registerKeys, key) {
			return fmt.Errorf("columns has the key %q; it may have %s", key, strings.Join(registerKeys, ", "))
		}
	}
	return nil
}

// heading is empty for a column that is not to be read.
func (r Register) heading(key string) string {
	if heading, given := r.Columns[key]; given {
		return heading
	}
	if (key == "port" || key == "unit") && len(r.Columns) > 0 {
		return "" // an export may well have a "Port" or a "Unit" of its own
	}
	return key
}

// cell is empty if its column is absent, or is not to be read.
func (r Register) cell(row sheet.Row, key string) string {
	if r.heading(key) == "" {
		return ""
	}
	return row.Text(r.heading(key))
}

func (r Register) read(path string) (devices []Device, _ error) {
	var required []string
	for _, key := range registerKeys {
		if key == "node" || key == "address" || r.Columns[key] != "" {
			required = append(required, r.heading(key))
		}
	}
	table, err := sheet.Read(path, required...)
	if err != nil {
		return nil, err
	}
	for _, row := range table.Rows {
		d := Device{
			Node: row.Name(r.heading("node")), Address: r.address(row), Profile: cmp.Or(r.cell(row, "profile"), r.Profile), IED: r.cell(row, "ied"),
			Source: fmt.Sprintf("%s:%d", path, row.Line),
		}
		if d.Profile == "" {
			row.Failf(cmp.Or(r.heading("profile"), "profile"), "it names no profile, and nor does the [[register]]")
		}
		if r.cell(row, "unit") != "" {
			d.Unit = new(row.Int(r.heading("unit")))
		}
		devices = append(devices, d)
	}
	// A register has many columns for other readers, so those that are left unread are no mistake.
	return devices, table.Err()
}

// address joins a row's host and port.
func (r Register) address(row sheet.Row) string {
	column := r.heading("address")
	text, port := row.Name(column), r.Port
	if r.cell(row, "port") != "" {
		port = row.Int(r.heading("port"))
	}
	host, own, err := net.SplitHostPort(text)
	if err != nil {
		host = strings.Trim(text, "[]")
	} else {
		given, _ := strconv.Atoi(own) // 0 is refused below
		if r.cell(row, "port") != "" && given != port {
			row.Failf(column, "%q has another port than the row's own, %d", text, port)
		}
		port = given
	}
	switch {
	case !isHost(host):
		row.Failf(column, "%q is neither an IP address nor a host's name", text)
	case port < 1 || port > lastPort:
		row.Failf(column, "%q needs a port from 1 to %d: give it after a colon, in a column, or in the [[register]]", text, lastPort)
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

// isHost refuses what a spreadsheet makes of an address that it takes for a number, such as 10064000002 or 10.064.000.002.
func isHost(text string) bool {
	_, err := netip.ParseAddr(text)
	return err == nil || (isPlain(text) && strings.Trim(text, "0123456789.") != "")
}
