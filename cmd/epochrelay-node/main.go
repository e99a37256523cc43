// Command epochrelay-node is all that a substation needs: agents, and the gateways to relays and sites.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/commands/cli"
	"github.com/epochrelay/epochrelay/internal/files"
)

func main() {
	root := &cobra.Command{Use: "epochrelay-node", Short: "Run a machine's agents, and its gateways to relays and sites"}
	root.AddCommand(cli.Serve(), cli.Agent(), cli.Relay(), cli.Site(), cli.Reload())
	root.AddCommand(cli.Orders()...)
	files.ProtectInputs()
	os.Exit(cli.Main(root, os.Args[1:], os.Stdout, os.Stderr))
}
