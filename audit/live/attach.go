package live

import (
	"fmt"
	"io"
	"log"
	"regexp"
	"strings"

	"github.com/simonvetter/modbus"
)

// This file puts the audit's devices into the grid and the inventory.

const profiles = `[profile.modbus-plain]
` + modbusPoints + `[profile.modbus-watchdog]
watchdog = "holding:1"
` + modbusPoints + `[profile.mms-plain]
` + mmsPoints + `[profile.mms-watchdog]
watchdog = '{ied}PROT/GAPC1$SP$OpDlTmms$setVal'
` + mmsPoints + `[profile.inverter]
protocol = "sunspec"
switch_ms = %d
`

const modbusPoints = `protocol = "modbus"
select = "holding:0"
active = "input:0"
pickup = ["discrete:0"]
`

const mmsPoints = `protocol = "mms"
select = '{ied}PROT/LLN0$SP$SGCB$ActSG'
pickup = ['{ied}PROT/PTOC1$ST$Str$general']
`

// withGateways makes a relay of each feeder plain, and gives every other a watchdog.
func withGateways(grid []byte) []byte {
	grid = regexp.MustCompile(`\[\[relay\]\]\n`).ReplaceAll(grid, []byte("${0}gateway = 'watchdog'\n"))
	return regexp.MustCompile(`'watchdog'(\nname = '(F1.R7|F2.R8)')`).ReplaceAll(grid, []byte("'plain'$1"))
}

// attach starts a device for every relay, half of them on MMS, and for every third solar site.
// Clients speak for the rest. It returns their part of the inventory.
func (c *cluster) attach() (text string, err error) {
	text = fmt.Sprintf(profiles, 100+bit(c.Operations)*int(slowness.Milliseconds()))
	serve := func(d *device, profile string, mms *relay) {
		address := fmt.Sprintf("%s5:%d", c.subnet, 20000+len(c.servers))
		text += fmt.Sprintf("[[device]]\nnode = %q\nprofile = %q\naddress = %q\n", d.name, profile, address)
		if mms != nil {
			d.port, text = &mmsPort{relay: mms, address: address}, text+"ied = 'BAY'\n"
		} else if err == nil {
			d.port, err = modbus.NewServer(&modbus.ServerConfiguration{URL: "tcp://" + address, Logger: log.New(io.Discard, "", 0)}, d)
		}
		if err == nil {
			c.servers, err = append(c.servers, d.port), d.port.Start()
		}
	}
	for _, z := range c.plan.Zones {
		for i := range z.Relays {
			r := newRelay(c.world, fmt.Sprintf("r%d.%d", z.Index, i), &z.Relays[i])
			if c.relays = append(c.relays, r); i%2 == 0 {
				serve(&r.device, "mms-"+z.Relays[i].Gateway, r)
			} else {
				serve(&r.device, "modbus-"+z.Relays[i].Gateway, nil)
			}
		}
	}
	for i, site := range c.plan.Sites {
		if name := fmt.Sprint("s", i); i%3 == 0 && strings.Contains(site.Name, "solar") {
			c.inverters[name] = newInverter(c.world, name)
			serve(&c.inverters[name].device, "inverter", nil)
		}
	}
	return text, err
}
