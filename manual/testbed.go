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
		page.Section("Across machines", page.Text("1. List the machines in an [inventory](inventory.md), and prepare the run:\n"+
			"\n"+
			"   ```sh\n"+
			"   epochrelay spread prepare storm --inventory machines.toml --out prepared\n"+
			"   ```\n"+
			"\n"+
			"2. Copy the program and `prepared/play/` to every machine. Start each within 8 minutes of the first:\n"+
			"\n"+
			"   ```sh\n"+
			"   epochrelay spread play prepared --machine north --out share --data /srv/disks\n"+
			"   ```\n"+
			"\n"+
			"3. Gather each machine's `NAME.share.json` and `NAME.history.gz` under `shares/`, and check them together:\n"+
			"\n"+
			"   ```sh\n"+
			"   epochrelay spread merge prepared shares --out out\n"+
			"   ```")),
		page.Section("Losing a machine"),
		page.Section("Longer runs"))
}
