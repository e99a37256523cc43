package main

import "github.com/epochrelay/epochrelay/manual/page"

func init() {
	keys := func(only ...string) page.Block { return page.Keys("hosting/devices/gateway.Device", "toml", only...) }
	declare("profiles", "Device profiles",
		page.Text("A `[profile.NAME]` in the inventory describes one kind of [relay](../devices.md#profiles), [switchgear](../switchgear.md) or [inverter](../inverters.md). "+
			"`deploy` refuses a key that the protocol has no use for."),
		page.Section("Any device", keys("protocol", "unit", "master", "switch_ms", "poll_ms", "timeout_ms", "ca", "certificate", "key")),
		page.Section("Relays and switchgear", keys("local", "arm", "healthy", "alive", "alive_ms", "direct")),
		page.Section("Relays", keys("select", "select_bits", "active", "active_bits", "active_early", "zero_based", "stamp", "stamp_bits",
			"pickup", "tag", "pulse", "was_leased", "watchdog", "integrity_s", "fresh_within_s")),
		page.Section("Switchgear", page.Text("`[profile.NAME.switch]` needs all of these."), page.Keys("hosting/devices/gateway.SwitchPoints", "toml")),
		page.Section("MMS", keys("report", "t_selector", "s_selector", "p_selector", "ap_title", "ae_qualifier", "password")),
		page.Section("Inverters", keys("deadband", "requests_per_s", "sole_writer", "restart_s", "reads_restart", "timers_tested", "follows_changes")),
		page.Section("Points", page.Text("Addresses are those on the wire, counted from 0.")))

	declare("devices", "What gateways do",
		page.Text("These are the finer rules for [relays](../devices.md), [switchgear](../switchgear.md) and [inverters](../inverters.md). "+
			"T and W are those of [the heartbeat](../devices.md#the-heartbeat). "+
			"[The journal](../../journal/device-drivers.md#checks-against-other-programs) has the checks against other protocol stacks."),
		page.Section("Readings", prose("readings"), page.Text("### Finer rules for readings")),
		page.Section("Writes"),
		page.Section("Connections"),
		page.Section("Moving a relay"),
		page.Section("Commissioning and the pass"),
		page.Section("Switchgear", prose("switchgear"), page.Text("### Finer rules for switchgear")),
		page.Section("Inverters", page.Text("A limit lease is a site's undertaking to keep to a limit for some seconds, on which the relays' faster groups rest."),
			prose("inverters"), page.Text("### Finer rules for inverters")))

	declare("emulators", "Emulators",
		page.Text("[`epochrelay emulate`](commands.md#epochrelay-emulate) stands in for a device on its own protocol. The relay answers at any unit or outstation address."),
		page.Section("Points of the relay"),
		page.Section("Switchgear"),
		page.Section("The inverter"),
		page.Section("Knobs",
			page.Text("A line on standard input turns a knob. It has the knob's name and one value, as in `slow 800ms`. A value of `sound`, `off` or `0s` ends a misbehaviour."),
			page.Section("Of a relay", knobs("bench.go", "Knobs")),
			page.Section("Of switchgear", knobs("switch.go", "Knobs")),
			page.Section("Of both", knobs("bench.go", "withCommon"), knobs("manners.go", "withManners")),
			page.Section("Of an inverter", knobs("inverter_bench.go", "Knobs"))))
}

func knobs(file, function string) page.Block {
	return func(w *page.Writer) {
		page.Rows([]string{"Knob", "Effect"}, w.Elements("internal/testbed/emulate/"+file, function), func(e page.Element) []string {
			return []string{page.Code(e.Key), e.Comment}
		})(w)
	}
}
