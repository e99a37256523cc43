package main

import (
	"io/fs"
	"strings"

	"github.com/epochrelay/epochrelay/manual/page"
	"github.com/epochrelay/epochrelay/scenarios"
)

func init() {
	const in = "testbed/scenario."
	event := func(keys ...string) page.Block { return page.Keys(in+"Event", "key", keys...) }
	kinds := func(names ...string) page.Block { return page.Constants("Kind", in+"Kind", names...) }
	declare("scenarios", "Scenarios",
		page.Text("A scenario is a TOML file that gives a grid, a network and a list of events. [Testing](../testing.md) says how to play one, and the [tutorial](../tutorial.md) writes one."),
		page.Section("The file", page.Keys(in+"Scenario", "key"),
			page.Section("[grid]", page.Keys(in+"Grid", "key")),
			page.Section("[network]", page.Text("Nothing here touches the link between a node and its device."), page.Keys(in+"Network", "key")),
			page.Section("[links]", page.Keys(in+"Links", "key"))),
		page.Section("Events", event("kind", "at", "for", "every", "draw")),
		page.Section("Events on the grid",
			kinds("churn", "cloud_front", "day", "mass_trip", "switching", "short_circuit", "open_switch", "outage", "mode", "island", "restoration", "machines"),
			event("rate", "skew", "sites", "trace", "fraction", "name", "stands", "notice", "planned", "by_hand", "during_switch"),
			page.Constants("`stands`", in+"UntilCancelled")),
		page.Section("Targets", page.Text("A failure or a hold picks its nodes by these keys."),
			event("target", "count", "same_feeder", "with_mode", "leased", "unrelied", "needed", "only", "except"), page.Constants("`target`", in+"Target")),
		page.Section("Failures of nodes",
			kinds("kill", "pause", "wipe", "stale_disk", "partition", "network", "clock", "slow_link", "bad_path", "slow_disk", "full_disk"),
			event("process_only", "one_way", "direction", "agents_only", "field_only", "step", "drift", "delay")),
		page.Section("Failures of devices", page.Constants("Kind", in+"RestartDevice"),
			event("mode", "group", "fenced", "doubted", "restarts", "forgotten"),
			page.Text("The `mode` of `bad_writes` is one of these, or `mixed` (the default), in which each write is sound or meets one of the first five."),
			page.Constants("`mode`", "testbed/model.Writes", `-""`, "-held")),
		page.Section("Aimed failures",
			page.Text("Some mistakes show only if a failure comes within a millisecond of one step of the protocol. "+
				"So in `sim`, any failure can wait for a record of the [history](history.md)."),
			event("on", "wait", "lag")),
		page.Section("Holds", kinds("hold"), event("wordy", "by", "wavers", "unheard")),
		page.Section("[operation]", page.Keys(in+"Operation", "key"), page.Constants("`kind`", in+"Procedure"), page.Constants("`blunder`", in+"Blunder")),
		page.Section("Controls", page.Text("`--control NAME` swaps in a wrong behaviour, to show that the checks can fail."),
			page.Constants("Control", "testbed/history.Control")),
		page.Section("Shipped scenarios",
			page.Text("A name will do in place of a file. Most run on Larkspur, a generated utility of 120 feeders, 4,800 relays and 1,300 sites, or on its mixed form."),
			shippedScenarios))
}

func shippedScenarios(w *page.Writer) {
	names, _ := fs.Glob(scenarios.Files, "*.toml") // only a bad pattern fails
	page.Rows([]string{"Name", "Shows"}, names, func(name string) []string {
		comment, _, _ := strings.Cut(string(w.Read("scenarios/"+name)), "\nname =")
		return []string{"[" + strings.TrimSuffix(name, ".toml") + "](../../scenarios/" + name + ")", strings.ReplaceAll(comment, "# ", "")}
	})(w)
}
