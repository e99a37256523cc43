// Command epochrelay-node is all that a substation needs: an agent, a relay's gateway, or a site's.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/commands/cli"
)

func main() {
	root := &cobra.Command{Use: "epochrelay-node", Short: "Run an agent, or the gateway to a relay or a site"}
	root.AddCommand(cli.Agent(), cli.Relay(), cli.Site(), cli.Reload())
	os.Exit(cli.Main(root, os.Args[1:], os.Stdout, os.Stderr))
}
