package main

import "github.com/epochrelay/epochrelay/manual/page"

func init() {
	const in = "testbed/report."
	keys := func(structure string) page.Block { return page.Keys(in+structure, "json") }
	declare("report", "The checker and its report",
		page.Text("`run` and `sim` end by checking their [history](history.md) against the [promises](../promises.md). `epochrelay check DIR` does that again."),
		page.Section("Checking a run"),
		page.Section("What is checked",
			page.Section("P1"), page.Section("P2"), page.Section("P3"), page.Section("P4"), page.Section("P5"), page.Section("P6"),
			page.Section("Convergence"),
			page.Section("Invariants", page.Text("The promises rest on these, so a breach fails the run though no fault may have met it. "+
				"The names are those of the [models](../../models/README.md). A lease has slack that would hide a small mistake, so a search "+
				"also records each device's true timer and what each leader believes. Rules that need those are marked (search)."))),
		page.Section("Exposure", page.Text("A fault that goes wrong for one of these causes is counted as exposure, and not as a breach of P1."),
			page.Constants("Cause", in+"Cause")),
		page.Section("Allowances"),
		page.Section("report.json", page.Text("`at_s` counts from the scenario's time zero."), keys("Report")),
		page.Section("Parts of report.json",
			page.Section("Verdicts", keys("Verdict")),
			page.Section("Samples", keys("Waits")),
			page.Section("`settle_ms`", keys("Settle")),
			page.Section("`faults`", keys("Faults")),
			page.Section("`switches`", keys("AllSwitches")),
			page.Section("`by_mode`", keys("Mode")),
			page.Section("Schemes", keys("Compared")),
			page.Section("`group_changes`", keys("GroupChanges")),
			page.Section("`fallbacks`", page.Constants("The first cause that the history shows during the lease", in+"FallbackCause")),
			page.Section("`activity`", keys("Activity")),
			page.Section("`cost`", keys("Cost"))),
		page.Section("report.html", page.Text("The page starts with the worst violation, if there is one. It has the figures, the distribution of settle times, "+
			"and any feeder's groups over time, with its faults and failures. Drag the timeline to zoom.")))
}
