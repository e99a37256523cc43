package main

import "github.com/epochrelay/epochrelay/manual/page"

func init() {
	declare("formats", "Formats",
		page.Text("A format may gain keys. Any other change takes a new version, and the old sample must still open."),
		page.Section("Stored", page.Text("Each stored file names its version: in a key `version` if it is JSON or TOML, and otherwise in its header. "+
			"Whatever an earlier version has stored still opens."), prose("stored-formats")),
		page.Section("Sent"))
}
