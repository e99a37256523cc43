// Command direct is epochrelay's command line with the rival's nodes in place of its own, so `direct run` and `direct spread` play a
// scenario on the same test bed and check it. The program of bench/etcd must lie beside it, as `etcd`: linking that here would
// weigh on thousands of relays' processes.
package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/epochrelay/epochrelay/bench/rival"
	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/worker"
)

func main() {
	if len(os.Args) < 4 || os.Args[1] != "worker" {
		args := os.Args[1:]
		if plays := len(args) > 1 && (args[0] == "run" || args[1] == "prepare" || args[1] == "play"); plays {
			args = append(args, "--agents-apart")
		}
		os.Exit(commands.Main(args, os.Stdout, os.Stderr))
	}
	if err := work(os.Args[3]); err != nil {
		fmt.Fprintln(os.Stderr, "direct:", err)
		os.Exit(1)
	}
}

// work is the process of a node, or of several of which this is the first.
func work(name string) error {
	var id node.ID
	if err := id.UnmarshalText([]byte(name)); err != nil {
		return err
	}
	if id.Role() == node.RoleAgent {
		agents, err := rival.Substation(id)
		if err != nil {
			return err
		}
		if agents[0] == id {
			return syscall.Exec(filepath.Join(filepath.Dir(os.Args[0]), "etcd"), os.Args, os.Environ())
		}
	}
	return worker.MainOf(rival.StartField)
}
