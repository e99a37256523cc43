package live

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"net"
	"strings"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file puts the audit's devices into the inventory.

const profiles = `[profile.modbus]
protocol = "modbus"
poll_ms = %[1]d
select = "holding:0"
active = "input:0"
stamp = "input:1"
direct = true
pickup = ["discrete:0"]
local = "discrete:1"
pulse = "coil:0"
arm = "coil:1"
was_leased = "discrete:2"
tag = "discrete:3"
[profile.mms]
active = '{ied}PROT/GGIO1$ST$IntIn1$stVal'
` + mmsPoints + `[profile.mms-actsg]
` + mmsPoints + `[profile.dnp3-polled]
poll_ms = %[1]d
` + dnp3Points + `[profile.dnp3-events]
` + dnp3Points + `[profile.inverter]
protocol = "sunspec"
sole_writer = true
direct = true
switch_ms = %[2]d
`

const mmsPoints = `protocol = "mms"
poll_ms = %[1]d
select = '{ied}PROT/LLN0$SP$SGCB$ActSG'
pickup = ['{ied}PROT/PTOC1$ST$Str$general']
local = '{ied}PROT/LLN0$ST$Loc$stVal'
pulse = '{ied}PROT/GAPC1$CO$SPCSO1$Oper'
arm = '{ied}PROT/GGIO1$CO$SPCSO1$Oper'
direct = true
was_leased = '{ied}PROT/GGIO1$ST$Ind1$stVal'
`

const dnp3Points = `protocol = "dnp3"
select = "analog-output:0"
active = "counter:0"
pickup = ["binary:0"]
local = "binary:1"
pulse = "binary-output:0"
arm = "binary-output:1"
direct = true
was_leased = "binary:2"
tag = "binary:3"
`

// attach makes a device for every relay, and for every third solar site. Clients speak for the rest.
// It returns their part of the inventory.
func (c *cluster) attach() string {
	// One machine could not answer a whole utility's gateways 50 times a second.
	polled := map[bool]int{false: 20, true: 250}[c.Part == Machines]
	text := []string{fmt.Sprintf(profiles, polled, 100+bit(c.Part == Operations)*int(slowness.Milliseconds()))}
	for _, z := range c.plan.Zones {
		for i := range z.Relays {
			text = append(text, c.attachRelay(z, i, false))
		}
	}
	for i, site := range c.plan.Sites {
		if name := fmt.Sprint("s", i); i%3 == 0 && strings.Contains(site.Name, "solar") && c.Part != Machines {
			c.inverters[name] = newInverter(c.world, name)
			text = append(text, c.connect(&c.inverters[name].device, site.Name, "inverter", c.inverters[name], nil))
		} else if site.Control == spec.Switched && c.Part == Switchgear {
			text = append(text, c.attachController(site))
		}
	}
	return strings.Join(text, "")
}

// attachRelay takes each protocol in turn. In a fleet, feeders that will get no order are not polled.
func (c *cluster) attachRelay(z *spec.Zone, index int, bypassed bool) string {
	r := newRelay(c.world, fmt.Sprintf("r%d.%d", z.Index, index), &z.Relays[index])
	c.do(func() { r.bypassed, c.relays = bypassed, append(c.relays, r) })
	switch {
	case c.Part == Standbys:
		return c.attachRecloser(r)
	case c.Part == Machines && z.Mode(fastTrip) == nil:
		return c.connect(&r.device, r.planned.Name, "dnp3-events", nil, dnp3Port{points: r, scan: 200 * time.Millisecond}.serve)
	case len(c.relays)%3 == 0:
		return c.connect(&r.device, r.planned.Name, []string{"dnp3-polled", "dnp3-events"}[len(c.relays)%2], nil, dnp3Port{points: r, scan: 5 * time.Millisecond}.serve)
	case len(c.relays)%6 == 4 && c.Part == Failures:
		return c.connect(&r.device, r.planned.Name, "mms-actsg", nil, mmsPort{r}.serve) + "ied = 'BAY'\n"
	case len(c.relays)%3 == 1:
		return c.connect(&r.device, r.planned.Name, "mms", nil, mmsPort{r}.serve) + "ied = 'BAY'\n"
	}
	r.showsStamp = true
	return c.connect(&r.device, r.planned.Name, "modbus", stampedPort{modbusPort{r}, r}, nil)
}

// attachController takes each protocol in turn. Which comes first is drawn.
func (c *cluster) attachController(site spec.Site) string {
	g := newController(c.world, site)
	c.controllers[site.Index] = g
	switch (site.Index + c.dice("protocols").IntN(3)) % 3 {
	case 0:
		return c.connect(&g.device, site.Name, "dnp3-switch", nil, dnp3Port{points: g, scan: 5 * time.Millisecond}.serve) +
			switchProfile("dnp3", func(n int) string { return fmt.Sprint("binary:", n) }, func(n int) string { return fmt.Sprint("binary-output:", n) })
	case 1:
		return c.connect(&g.device, site.Name, "mms-switch", nil, mmsPort{g}.serve) +
			switchProfile("mms", func(n int) string { return "BAYPROT/" + mmsSignals[n] }, func(n int) string { return "BAYPROT/" + mmsBits[n] })
	}
	return c.connect(&g.device, site.Name, "modbus-switch", modbusPort{g}, nil) +
		switchProfile("modbus", func(n int) string { return fmt.Sprint("discrete:", n) }, func(n int) string { return fmt.Sprint("coil:", n) })
}

func switchProfile(protocol string, signal, bit func(number int) string) string {
	text := fmt.Sprintf("[profile.%s-switch]\nprotocol = %[1]q\ndirect = true\nswitch_ms = %d\nlocal = %q\n", protocol, switchTime.Milliseconds(), signal(localSignal))
	for position, name := range []string{"home", "open", "away"} {
		text += fmt.Sprintf("switch.at_%s = %q\nswitch.to_%[1]s = %[3]q\n", name, signal(homeSignal+position), bit(homeBit+position))
	}
	return text + fmt.Sprintf("switch.request = %q\nswitch.ask = %q\nswitch.withdraw = %q\n", signal(requestSignal), bit(askBit), bit(withdrawBit))
}

// connect gives a device the next port, and returns its entry in the inventory.
func (c *cluster) connect(d *device, name, profile string, handler modbus.RequestHandler, stream func(net.Conn)) string {
	host, port := c.subnet+"5", 20000+len(c.devices)
	if c.Part == Machines {
		host, port = c.fleet.Devices, c.fleet.FirstPort+len(c.devices)
	}
	if d.port = (&tcpPort{address: bound(host, port), serve: stream}); handler != nil {
		// A machine that loses its power leaves its connections open. The address is well formed.
		d.port, _ = modbus.NewServer(&modbus.ServerConfiguration{URL: "tcp://" + bound(host, port), MaxClients: 100, Logger: log.New(io.Discard, "", 0)}, handler)
	}
	c.devices = append(c.devices, d)
	return fmt.Sprintf("[[device]]\nnode = %q\nprofile = %q\naddress = '%s:%d'\n", name, profile, host, port)
}

// bound is the address on which a host listens.
func bound(host string, port int) string {
	if !net.ParseIP(host).IsLoopback() {
		host = "0.0.0.0"
	}
	return fmt.Sprintf("%s:%d", host, port)
}

func (c *cluster) serve() (err error) {
	for _, d := range c.devices {
		err = cmp.Or(err, d.port.Start())
	}
	return err
}
