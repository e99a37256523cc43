package main

import "github.com/epochrelay/epochrelay/manual/page"

func init() {
	declare("protocol", "The protocol's details",
		page.Text("[The design](../design.md) has the rules, and why they are safe. These are their timings, shortcuts and edge cases."),
		page.Section("Changes of mode"),
		page.Section("Switches"),
		page.Section("Leases and sites", prose("ordered-leases"), page.Text("### Finer rules for leases and sites")),
		page.Section("Standbys"),
		page.Section("A node that runs twice"),
		page.Section("Certificates and notices", page.Text("To save a hop, followers may send their signatures straight to the relays that move first. A node keeps such a grant aside until it has a majority's,\n"+
			"so to the rules of the design it is only a late message. It completes only a certificate that the leader has signed, and never the first of a term.\n"+
			"Five agents that lose two disks can lose such an entry, which was never acknowledged. Its number is still never reused, since the epoch\n"+
			"before it is committed and a new leader's first entry is empty. A change of mode must not lose its entry, so it takes this shortcut only among three agents. Where those are near each other, a follower tells only the first relay that moves, which passes the signature on within its process.")),
		page.Section("Backpressure", page.Text("`protocol/pace` makes every decision to hold something back.")),
		page.Section("Replacing a leader"),
		page.Section("Restarts", prose("recovery"), page.Text("### Finer rules for restarts")))
}
