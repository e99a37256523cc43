package service

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// filesHeld is how many files a node keeps open: its folder and two slots, its device's connection, and its claim on a relay.
var filesHeld = map[node.Role]int{node.RoleAgent: 3, node.RoleSite: 4, node.RoleRelay: 5}

const (
	// processFiles are its sockets, its writer's files and those of its loops.
	processFiles = 32 + 3*mostLoops
	// mostBusyNodes can be inside the gates at once, and each then has filesInPassing more open.
	mostBusyNodes, filesInPassing = 128, 2
)

// OpenFiles is how many a process needs for some nodes.
//
// `serve` needs 3 open files for each agent, 4 for each site's node, 5 for each relay's node, and up to 384 more. It refuses to start with
// a lower limit, and a reload then starts no new node. The units allow 524,288, or what the machine needs.
//
//reference:deployment Processes and reloads
func OpenFiles(nodes []node.ID) int {
	need := processFiles + filesInPassing*min(len(nodes), mostBusyNodes)
	for _, id := range nodes {
		need += filesHeld[id.Role()]
	}
	return need
}

// checkOpenFiles fails if the process may not open enough files for some nodes. Go has raised its soft limit as far as it can.
func checkOpenFiles(nodes []node.ID) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if need := OpenFiles(nodes); limit.Cur < uint64(need) {
		return fmt.Errorf("this machine's nodes need %d open files, and the process may have %d: raise LimitNOFILE in its unit, or ulimit -n, and start it again", need, limit.Cur)
	}
	return nil
}
