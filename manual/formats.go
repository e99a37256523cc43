package main

import "github.com/epochrelay/epochrelay/manual/page"

func init() {
	declare("formats", "Formats",
		page.Text("A format may gain keys. Any other change takes a new version, and the old sample must still open."),
		page.Section("Stored", page.Text("A format's sample is in the test that is linked, or in `testdata` beside it.")),
		page.Section("Sent"))
}
