package main

import "github.com/epochrelay/epochrelay/manual/page"

func init() {
	declare("testbed", "The test bed",
		page.Text("This is what `sim`, `search`, `run` and `spread` model, and how. [Testing](../testing.md) says how to use them, and [Scenarios](scenarios.md) what they play."),
		page.Section("The grid and its devices"),
		page.Section("Virtual time"),
		page.Section("The search", page.Section("What a seed draws"), page.Section("Judging a seed"), page.Section("Switches")),
		page.Section("Planted bugs"),
		page.Section("Real processes"),
		page.Section("Failures on real processes"),
		page.Section("Across machines", page.Text("The machines are listed in an [inventory](inventory.md), as for a deployment.")),
		page.Section("Losing a machine"),
		page.Section("Longer runs"))
}
