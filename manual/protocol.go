package main

import "github.com/epochrelay/epochrelay/manual/page"

func init() {
	declare("protocol", "The protocol's details",
		page.Text("[The design](../design.md) has the rules, and why they are safe. These are their timings, shortcuts and edge cases."),
		page.Section("Changes of mode"),
		page.Section("Switches"),
		page.Section("Leases and sites"),
		page.Section("People at relays"),
		page.Section("Certificates and notices"),
		page.Section("Backpressure", page.Text("`protocol/pace` makes every decision to hold something back.")),
		page.Section("Orders from several APIs"),
		page.Section("Replacing a leader"),
		page.Section("Restarts"))
}
