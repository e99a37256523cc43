// Command epochrelay-node is all that a substation needs: agents, and the gateways to relays and sites.
package main

import (
	"os"

	"github.com/epochrelay/epochrelay/internal/commands/cli"
	"github.com/epochrelay/epochrelay/internal/files"
)

func main() {
	files.ProtectInputs()
	os.Exit(cli.Main(cli.NodeRoot(), os.Args[1:], os.Stdout, os.Stderr))
}
