// Command epochrelay keeps protection relays on safe, mutually consistent setting groups.
package main

import (
	"os"

	"github.com/epochrelay/epochrelay/internal/commands"
)

func main() {
	os.Exit(commands.Main(os.Args[1:], os.Stdout, os.Stderr))
}
