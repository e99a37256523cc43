package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/roles"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// DefaultAPIAddress is where the API listens unless it is told otherwise.
const DefaultAPIAddress = "127.0.0.1:6470"

// API says where the HTTP API and the console are served.
type API struct {
	// Machine names the machine that runs it, on that one's first port. If there is one API, the default is the first machine.
	Machine string `toml:"machine" json:"-"`
	// Listen is the IP address and port for clients, by default 127.0.0.1:6470.
	Listen string `toml:"listen" json:"listen"`
	// Certificate and Key are PEM files on that machine. Any address but loopback needs both. Relative paths start at its folder.
	Certificate string `toml:"certificate" json:"certificate,omitempty"`
	Key         string `toml:"key" json:"key,omitempty"`
	// URL is where people's browsers reach it, if that is not its address. The other APIs' consoles link to it.
	URL string `toml:"url" json:"-"`
	// SignOn is the inventory's.
	SignOn *roles.SignOn `toml:"-" json:"sign_on,omitempty"`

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

func isWebAddress(text string) bool {
	address, err := url.Parse(text)
	return err == nil && address.Host != "" && slices.Contains([]string{"http", "https"}, address.Scheme)
}

// URLOn is where a browser reaches a machine's API. It is empty unless the inventory names the machine for one.
func (inv *Inventory) URLOn(m *Machine) string {
	i := slices.IndexFunc(inv.APIs, func(a *API) bool { return a.Machine == m.Name && !a.unnamed })
	if i < 0 {
		return ""
	}
	a := inv.APIs[i]
	address := url.URL{Scheme: "http", Host: a.Listen}
	if a.Certificate != "" {
		address.Scheme = "https"
	}
	if listen, _ := netip.ParseAddrPort(a.Listen); listen.Addr().IsUnspecified() {
		address.Host = m.Address(int(listen.Port()))
	}
	return cmp.Or(a.URL, address.String())
}

// PlacedAPI is an API, with its node and the index of its machine.
type PlacedAPI struct {
	*API
	Node node.ID
	On   int
}

// PlaceAPIs names the APIs' nodes, and lists them in that order. Each keeps the name that it has on its machine, and the rest take the first that are free.
func (inv *Inventory) PlaceAPIs(pins Pins) []PlacedAPI {
	pinned := map[int]node.ID{}
	for id, pin := range pins {
		if id.Role() == node.RoleOperator && inv.MachineOf(pin) >= 0 {
			pinned[inv.MachineOf(pin)] = id
		}
	}
	placed := make([]PlacedAPI, len(inv.APIs))
	for i, a := range inv.APIs {
		machine, _ := inv.Find(a.Machine) // it was checked
		if a.unnamed && len(pinned) > 0 {
			machine = slices.Min(slices.Collect(maps.Keys(pinned))) // it stays where it is
		}
		placed[i] = PlacedAPI{a, pinned[machine], machine}
	}
	for i := range placed {
		for index := 0; placed[i].Node == 0; index++ {
			if !slices.ContainsFunc(placed, func(p PlacedAPI) bool { return p.Node == node.Operator(index) }) {
				placed[i].Node = node.Operator(index)
			}
		}
	}
	slices.SortFunc(placed, func(a, b PlacedAPI) int { return cmp.Compare(a.Node, b.Node) })
	return placed
}

func (inv *Inventory) completeAPIs() error {
	if inv.SignOn != nil {
		if err := inv.SignOn.Check(); err != nil {
			return fmt.Errorf("[sign_on]: %w", err)
		}
	}
	for i, a := range inv.APIs {
		a.SignOn = inv.SignOn
		err := inv.completeAPI(a, inv.APIs[:i])
		switch {
		case err == nil:
		case len(inv.APIs) == 1:
			return fmt.Errorf("[api]: %w", err)
		default:
			return fmt.Errorf("[[api]] %d: %w", i+1, err)
		}
	}
	return nil
}

func (inv *Inventory) completeAPI(a *API, earlier []*API) error {
	a.unnamed = a.Machine == ""
	a.Machine, a.Listen = cmp.Or(a.Machine, inv.Machines[0].Name), cmp.Or(a.Listen, DefaultAPIAddress)
	switch {
	case a.unnamed && len(inv.APIs) > 1:
		return errors.New("it needs a machine, since there are several APIs")
	case slices.ContainsFunc(earlier, func(other *API) bool { return other.Machine == a.Machine }):
		return fmt.Errorf("machine %s has an API already", a.Machine)
	case a.URL != "" && !isWebAddress(a.URL):
		return fmt.Errorf("url is %q, and must be an address such as https://host:6470", a.URL)
	}
	_, err := inv.Find(a.Machine)
	return cmp.Or(err, a.Check())
}

// decode reads an inventory's text. The decoder takes [api] for a list of one, but not an inline table.
func decode(file, text string) (*Inventory, error) {
	inv := new(Inventory)
	err := files.DecodeTOML(file, text, inv)
	if err == nil || !strings.HasSuffix(err.Error(), " api: cannot be a TOML inline table") {
		return inv, err
	}
	var lone struct {
		API *API `toml:"api"`
		Inventory
	}
	err = files.DecodeTOML(file, text, &lone)
	lone.APIs = []*API{lone.API}
	return &lone.Inventory, err
}
