package main

import "github.com/epochrelay/epochrelay/manual/page"

func init() {
	declare("inventory", "The inventory",
		page.Text("This TOML file lists a deployment's machines and devices. [Deploying](../deploy.md#the-inventory) has an example."),
		page.Section("The top of the file", page.Text("An address or a port that is given here applies to every machine."), page.Keys("hosting/inventory.Inventory", "toml")),
		page.Section("`[[machine]]`", page.Keys("hosting/inventory.Machine", "toml")),
		page.Section("`[[api]]`", page.Keys("hosting/inventory.API", "toml")),
		page.Section("`[sign_on]`", prose("sign-on"), page.Keys("hosting/roles.SignOn", "toml")),
		page.Section("`[[sign_on.group]]`", page.Keys("hosting/roles.Group", "toml")),
		page.Section("`[[device]]`", page.Keys("hosting/inventory.Device", "toml")),
		page.Section("`[[register]]`", page.Keys("hosting/inventory.Register", "toml")))
	declare("deployment", "Details of a deployment",
		page.Text("This adds to [deploying](../deploy.md) and [upkeep](../upkeep.md)."),
		page.Section("Deploying"), page.Section("Processes and reloads"),
		page.Section("Without systemd", prose("systemd")), page.Section("A process for each node", prose("layouts")),
		page.Section("Logs"), page.Section("Cellular links", prose("metered")),
		page.Section("Finding a machine's trouble", prose("troubles")), page.Section("Data folders"), page.Section("Backups"),
		page.Section("Restoring across a rollout", prose("restoring"), page.Text("Relays' nodes remember that a rollout had begun, and ignore the old plan's agents. If no relay was loaded and no equipment changed, give `epochrelay rollout abandon site`, and copy and reload. Otherwise finish that rollout:\n"+
			"\n"+
			"1. Stop the nodes of the relays that were already loaded, and leave them stopped until `change-sites`.\n"+
			"2. Begin the same change again.\n"+
			"3. Take its steps with `--unheard` for `'r*'`, `'a*'` and any node that refuses its old plan. After a loaded relay's wave, name it with `--loaded`.")))
	declare("rollout", "Details of a change of plan",
		page.Text("This adds to [changing the plan](../rollout.md)."),
		page.Section("What each step checks"), page.Section("Giving your word", prose("unheard")), page.Section("The proof"), page.Section("During a change"),
		page.Section("Modes and waivers"), page.Section("Going back"), page.Section("Amendments"))
	declare("security", "Keys, ciphers and tokens",
		page.Text("This adds to [security](../security.md)."),
		page.Section("Keys"), page.Section("Revoked keys"), page.Section("Datagrams"), page.Section("Vouchers"), page.Section("Tokens"))
	declare("files", "How files are read and written",
		page.Text("Every command treats your files in the same way. An input that is past a limit is refused before it is decoded."),
		page.Section("Outputs"), page.Section("Limits on inputs"))
}
