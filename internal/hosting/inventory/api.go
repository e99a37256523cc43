package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
)

// DefaultAPIAddress is where the API listens unless it is told otherwise.
const DefaultAPIAddress = "127.0.0.1:6470"

// API says where the HTTP API and the console are served.
type API struct {
	// Machine defaults to the first. The API's node takes its first port.
	Machine string `toml:"machine" json:"-"`
	// Listen is an IP address and a port.
	Listen string `toml:"listen" json:"listen"`
	// Certificate and Key are PEM files on that machine. Relative paths start at its folder.
	Certificate string `toml:"certificate" json:"certificate,omitempty"`
	Key         string `toml:"key" json:"key,omitempty"`

	// unnamed says that the inventory left Machine out.
	unnamed bool
}

// Check refuses settings that would send tokens over a network in the clear.
func (a *API) Check() error {
	address, err := netip.ParseAddrPort(a.Listen)
	switch {
	case err != nil:
		return fmt.Errorf("listen is %q, and must be an IP address with a port, such as %s", a.Listen, DefaultAPIAddress)
	case (a.Certificate == "") != (a.Key == ""):
		return errors.New("certificate and key go together")
	case a.Certificate == "" && !address.Addr().IsLoopback():
		return fmt.Errorf("%s is not a loopback address, so it needs a TLS certificate and key", address)
	}
	return nil
}

// APIMachine is the API's. Unless the inventory names one, it stays where it is.
func (inv *Inventory) APIMachine(pin Pin) int {
	if pinned := inv.MachineOf(pin); pinned >= 0 && inv.API.unnamed {
		return pinned
	}
	named, _ := inv.Find(inv.API.Machine) // it was checked
	return named
}

func (inv *Inventory) completeAPI() error {
	a := inv.API
	if a == nil {
		return nil
	}
	a.unnamed = a.Machine == ""
	a.Machine, a.Listen = cmp.Or(a.Machine, inv.Machines[0].Name), cmp.Or(a.Listen, DefaultAPIAddress)
	_, err := inv.Find(a.Machine)
	if err = cmp.Or(err, a.Check()); err != nil {
		return fmt.Errorf("[api]: %w", err)
	}
	return nil
}
