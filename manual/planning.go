package main

import "github.com/epochrelay/epochrelay/manual/page"

func init() {
	declare("planning", "The proof and the planner",
		page.Text("[Planning and the proof](../planning.md) explains the words and the commands. A site's cap is the top of its output in an envelope."),
		page.Sorted("The checks"),
		page.Section("The states", page.Text("Every check holds in all of these states, for ladders and modes alike.")),
		page.Section("How currents are bounded"),
		page.Section("What is left out", page.Text("These come on top of [what every proof leaves out](../planning.md#what-is-left-out).")),
		page.Section("Large fuses"),
		page.Section("Refusals", page.Text("These causes are common:\n"+
			"\n"+
			"| Cause | What to try |\n"+
			"|---|---|\n"+
			"| A far fault draws little more than the load | Add a relay further out, or accept a lower resistance |\n"+
			"| Each relay in series raises the ground pickups before it by its section's imbalance | Use fewer relays in series |\n"+
			"| Rooftop solar blurs the direction of weak ground faults | Give relays `directional = false` |\n"+
			"| A large rotating generator on a weak feeder hides far faults from the backup | Add a relay, or accept `no_backup` |\n"+
			"| The feeder is ungrounded, so a ground fault draws almost nothing | Add a grounding bank |")),
		page.Section("How groups are chosen"),
		page.Section("Schemes and kept settings"),
		page.Section("The output folder"),
		page.Section("groups.csv", page.Text("The columns `mode` and `fallback` are [for modes](modes.md#your-own-groups).")),
		page.Section("summary.json", page.Text("Besides counts, its main keys are these."),
			page.Keys("planning/planner/figures.Summary", "json", "refused_transfers", "coverage", "clearing_times", "no_fast_trip", "still_reclosing",
				"fuse_bands", "operate_s", "bound_s", "selective_s", "gain", "sensitivity")),
		page.Section("The study"))

	declare("modes", "Modes",
		page.Text("[The manual](../modes.md) explains each mode. These are the finer rules."),
		page.Section("What is proven"),
		page.Section("Fast trips"),
		page.Section("Restorations"),
		page.Section("Islands"),
		page.Section("Your own groups", prose("own-groups")),
		page.Section("In the plan file",
			page.Text("`plan.jsonl.gz` has a line of JSON with the version, the digest and the sites, and then one for each feeder's zone. These keys of a zone bear on modes:"),
			page.Keys("planning/plan.Zone", "json", "modes", "lacks", "remedy", "longest_s", "compared"),
			page.Text("Each mode has the keys below. A move has `relay`, `to` and `after`, and a side step has `relay` and `to`."),
			page.Keys("planning/plan.Mode", "json"),
			page.Text("These keys of a relay bear on modes, or on the [gain](../gain.md):"),
			page.Keys("planning/plan.Relay", "json", "others", "baseline", "selective", "on_tie", "pin", "full")))

	declare("settings", "Exported settings and templates",
		page.Text("[Loading settings](../settings.md) gives the steps."),
		page.Section("What is exported"),
		page.Section("What is compared"),
		page.Section("Templates", page.Text("A template is a TOML file."), page.Keys("planning/makers.template", "toml"),
			page.Text("Each `setting` has these keys:"), page.Keys("planning/makers.setting", "toml")),
		page.Section("The built-in templates"))

	declare("optimise", "Optimising from tables of currents",
		page.Text("[`epochrelay optimise`](commands.md#epochrelay-optimise) chooses each directional relay's plug and time multiplier, in a radial or a meshed system. "+
			"Every backup keeps its margin, and the sum of the relays' own operate times is least. [The journal](../../journal/optimise.md) has its results on published systems."),
		page.Section("Input", page.Text("Both tables are [CSV files](import.md#csv-files). Give `--tms` the relay's real step, since rounding afterwards can cost margin:\n\n"+
			"    epochrelay optimise --relays relays.csv --pairs pairs.csv --plugs 0.5,1,2 --tms 0.1:1.1:0.01")),
		page.Section("Output", page.Keys("planning/docr.Solution", "json")),
		page.Section("Method"))

	declare("trials", "Trials of finished plans",
		page.Text("The [proof](planning.md) rests on bounds on currents. A trial looks for a state and a fault that those missed. "+
			"It solves the whole grid with every site's real current, and reads operate times off each group that the plan would allow. "+
			"[The journal](../../journal/current-bounds.md#trials-of-finished-plans) has the commands and results of long runs."),
		page.Section("States and faults"),
		page.Sorted("Checks"),
		page.Section("What is excused"),
		page.Section("The plan against fixed settings", page.Text("[What adapting gains](../gain.md) describes the utilities, and gives the conclusion.\n"+
			"\n"+
			"    go test ./internal/testbed/trial -run none -bench 'Fixed//seed=290[12]' -benchtime 1x -timeout 0 -first 2901\n"+
			"\n"+
			"The plan is made with `--scheme leases`. It has two rivals, each with one setting for normal running, transfers and islands alike. `fixed` is the fastest found, and may stop relays from tripping. In `selective` every relay trips, so a fault cuts off the same customers as under the plan.\n"+
			"Both keep the margins, but neither has to provide backups, guard conductors or leave room for growth.\n"+
			"\n"+
			"| | The plan | `selective` | `fixed` |\n"+
			"|---|---|---|---|\n"+
			"| Mixed: mean clearing time, ms | 323–327 | 330–334 | 163–165 |\n"+
			"| Mixed: customers cut off | 17% | 17% | 35–37% |\n"+
			"| Mixed: faults missed in an island | None | 4–7% | None |\n"+
			"| Mixed: faults missed in a restoration | None | 0.3–0.5% | 0.01–0.04% |\n"+
			"| Plain: mean clearing time, ms | 363–371 | 351–358 | 90 |\n"+
			"| Plain: customers cut off | 15–16% | 15–16% | About 100% |\n"+
			"\n"+
			"These figures may flatter the plan. The rivals come from a local search, and a [second search](../../journal/fixed-setting.md#a-second-search) improved `selective` by up to 1%.\n"+
			"The plan's groups are also taken to follow the sites instantly.")),
		page.Sorted("Families of small grids", page.Text("Bounds fail on unusual equipment sooner than on many faults, so many small grids are tried too.")))

	declare("generated", "Generated utilities",
		page.Text("A scenario's `[grid]` gives the totals of feeders, relays and sites, and a seed. "+
			"Any shape from 1 to 5,000 feeders works, with 3 to 60 relays and 0 to 100 sites on each. Values are drawn evenly from the ranges below."),
		page.Section("The plain utility"),
		page.Section("The mixed utility", page.Text("`profile = \"mixed\"` is closer to a North American utility. It is the plain one, with these changes.")),
		page.Section("The fused utility", page.Text("`profile = \"fused\"` has line fuses on its laterals, as most real feeders do. It is the mixed one, with these changes.")))
}
