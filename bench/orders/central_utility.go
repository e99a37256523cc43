package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

const (
	// Every size has the reclosers for each feeder that the full one has.
	fullFeeders, fullReclosers = 3600, 20000
	regions                    = 5
	// Each centre has a server of relays' nodes for so many feeders. It has half of them, and stands by for the rest. Serving all takes 14,000 open files.
	feedersPerPair = 450
	// A recloser takes a second to switch, and the link may add as much.
	writeBound = 2 * time.Second
)

func (c *central) writeGrid(file string) (name string, err error) {
	shape := generate.Shape{Feeders: c.feeders, Relays: c.feeders * fullReclosers / fullFeeders, Seed: uint64(c.seed), Mixed: true, FireRisk: new(1.0), Islands: new(0.0)}
	if c.grid, err = generate.Utility(shape); err != nil {
		return "", err
	}
	kind := *grid.DefaultType()
	kind.Name, kind.WriteBound, kind.Heartbeat, kind.PowerUp = "recloser", writeBound, false, "last"
	for r := range c.grid.Relays {
		c.grid.Relays[r].Type = &kind
	}
	return fmt.Sprint("central-", c.feeders, "-", c.seed), c.grid.WriteFile(file)
}

// centreOf has the servers of relays' nodes in the east and the west by turns. Each pair stand by for each other.
func centreOf(m int) int {
	if m < centres {
		return m
	}
	return (m - centres) % 2
}

func (c *central) machines() (each []string, _ error) {
	for m := range centres + c.yards {
		keys := fmt.Sprintf("host = %q\nlisten = %q\ncentre = %q\nruns = [%q]\n", c.front(m), c.host(m), centreNames[centreOf(m)], kindNames[kindOf(m)])
		if m >= centres {
			keys += fmt.Sprintf("standby = %q\n", machine(centres+((m-centres)^1)))
		}
		each = append(each, keys)
	}
	return each, c.network.open(c.deployment, len(each))
}

// drawRegions divides the feeders evenly.
func (c *central) drawRegions() {
	for number := range c.specs {
		c.specs[number] = regionSpec{Number: number, Certificates: c.dir}
	}
	for z, zone := range c.plan.Zones {
		spec := &c.specs[z*regions/len(c.plan.Zones)]
		for r := range zone.Relays {
			spec.Reclosers = append(spec.Reclosers, recloser{zone.Relays[r].Name, relay.SpecOf(zone, r)})
			c.reclosers = append(c.reclosers, zone.Relays[r].Name)
		}
	}
}

const cellularKeys = `integrity_s = %d
ca = %q
certificate = %[3]q
key = %[3]q
[[register]]
file = "reclosers.csv"
columns = { node = "Device ID", address = "IP address", port = "Port" }
profile = "emulator"
`

func (c *central) registerFile() string { return filepath.Join(c.dir, "reclosers.csv") }

func (c *central) field() ([]byte, error) {
	c.drawRegions()
	integrity := 50
	if c.brisk {
		integrity = 5
	}
	text := fmt.Appendf([]byte(stampKey), cellularKeys, integrity, filepath.Join(c.dir, authorityFile), filepath.Join(c.dir, serverFile))
	register := []byte("Device ID,Region,IP address,Port\n")
	var addresses []net.IP
	for number, spec := range c.specs {
		addresses = append(addresses, farAddress(number).AsSlice())
		for i, r := range spec.Reclosers {
			register = fmt.Appendf(register, "%s,%d,%s,%d\n", r.Name, number+1, farAddress(number), firstRecloserPort+i)
		}
	}
	return text, errors.Join(os.WriteFile(c.registerFile(), register, 0o600), writeCertificates(c.dir, addresses))
}

func (c *central) emulate() (err error) {
	for number, spec := range c.specs {
		if c.regions[number], err = c.startRegion(spec); err != nil {
			return err
		}
	}
	_, err = c.meet(false) // which waits until they listen
	return err
}

// meet tells every modem whether it is dark, and returns what each has used.
func (c *central) meet(mourning bool) (map[string]usage, error) {
	used := map[string]usage{}
	for number, r := range c.regions {
		if err := r.meet(weather{c.dark, mourning}, used); err != nil {
			return nil, fmt.Errorf("region %d: %w", number, err)
		}
	}
	return used, nil
}
