package main

import "github.com/epochrelay/epochrelay/manual/page"

func init() {
	const in = "testbed/history."
	kinds := func(first string) page.Block { return page.Constants("`k`", in+first) }
	declare("history", "The history of a run",
		page.Text("`run` and `sim` record all that [the checker](report.md) needs, and it reads nothing else. This page has enough to write another checker."),
		page.Section("Files", page.Constants("In every run's folder", in+"GridFile"), page.Constants("In some", in+"UsageFile")),
		page.Section("The header", page.Keys(in+"Header", "json")),
		page.Section("Records",
			page.Text("A stream has one JSON object on each line, such as "+page.Code(`{"t":3300,"k":"active","n":"r0.1","group":3,"cause":"grant"}`)+
				". **A key that is left out is zero**, false or empty."),
			page.Keys(in+"Record", "json")),
		page.Section("Kinds of record",
			page.Section("What nodes say", kinds("Switched")),
			page.Section("What devices do", page.Text("The history takes no node's word for these. They go on while the node is paused or dead."), kinds("Active")),
			page.Section("What happens on the true grid", kinds("Load")),
			page.Section("What the test bed does", kinds("Begin")),
			page.Section("What operators do", kinds("Hold"), kinds("Stands")),
			page.Section("What a relay's two nodes do", kinds("Serves")),
			page.Section("What only a search records", kinds("Lower"))),
		page.Section("Certificates", page.Keys(in+"Certificate", "json"), page.Text("`modes` has these keys:"), page.Keys("protocol/node.Modes", "json")),
		page.Section("Failures", page.Keys(in+"Failure", "json")),
		page.Section("Faults", page.Keys(in+"ShortCircuit", "json"), page.Text("Each of `relays` has these keys:"), page.Keys(in+"Seen", "json")),
		page.Section("Costs", page.Keys(in+"Cost", "json")),
		page.Section("The plan's table"))
}
