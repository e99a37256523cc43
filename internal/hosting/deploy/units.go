package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const unitsFolder = "systemd"

// Command is the subcommand that runs a node of a role.
func Command(role node.Role) string {
	return map[node.Role]string{node.RoleAgent: "agent", node.RoleRelay: "relay", node.RoleSite: "site", node.RoleOperator: "api"}[role]
}

// program is the smallest that has a role's subcommand.
func program(role node.Role) string {
	if role == node.RoleOperator {
		return "epochrelay"
	}
	return "epochrelay-node"
}

// processors is how many cores a node's own process may use. Only the API has work for more than one.
func processors(role node.Role) int {
	if role == node.RoleOperator {
		return 4
	}
	return 1
}

// serviceUnit takes a description, the lines that run the program, its processors and its open files. Its one capability is for ports below 1024.
const serviceUnit = `[Unit]
Description=epochrelay %s
Wants=network-online.target
After=network-online.target
PartOf=epochrelay.target
StartLimitIntervalSec=0

[Service]
%s
Restart=always
RestartSec=1
User=epochrelay
Environment=GOMAXPROCS=%d
LimitNOFILE=%d
StateDirectory=epochrelay
UMask=0077
NoNewPrivileges=yes
CapabilityBoundingSet=CAP_NET_BIND_SERVICE
AmbientCapabilities=CAP_NET_BIND_SERVICE
ProtectSystem=strict
ProtectHome=yes
PrivateTmp=yes
PrivateDevices=yes
RestrictAddressFamilies=AF_INET AF_INET6 AF_UNIX
`

// runsNode takes a program, a subcommand and the machine's folder.
const runsNode = `ExecStart=/usr/local/bin/%[1]s %[2]s %[3]s/%%i.json --reload-socket %%t/epochrelay-%%i/reload
ExecReload=/usr/local/bin/%[1]s reload %%t/epochrelay-%%i/reload
RuntimeDirectory=epochrelay-%%i
RuntimeDirectoryPreserve=yes`

// runsMachine takes the minutes for a start or a reload, and the lines of log in 30 s. It keeps its runtime folder, which lists the nodes that
// a person has stopped.
const runsMachine = `Type=notify
ExecStart=/usr/local/bin/epochrelay-node serve ` + configFolder + ` --socket ` + nodeconfig.Socket + `
ExecReload=/usr/local/bin/epochrelay-node reload ` + nodeconfig.Socket + `
RuntimeDirectory=epochrelay
RuntimeDirectoryPreserve=yes
WatchdogSec=10
TimeoutStartSec=%dmin
TimeoutStopSec=10
LogRateLimitIntervalSec=30
LogRateLimitBurst=%d`

// usualOpenFiles is systemd's own limit, where it is recent. It leaves room for the nodes that reloads add.
const usualOpenFiles = 512 << 10

// The unit gives `serve` 2 minutes to start or reload, and one more for each 500 nodes. It may log 10,000 lines in 30 s, and as many
// again for each 500 nodes.
//
//reference:deployment Processes and reloads
func machineUnit(nodes []node.ID) string {
	const nodesPerStep, usualLines = 500, 10_000
	steps := len(nodes) / nodesPerStep
	runs := fmt.Sprintf(runsMachine, 2+steps, usualLines*(1+steps))
	return fmt.Sprintf(serviceUnit, "agents and gateways", runs, service.Divide(nodes).Loops, max(usualOpenFiles, service.OpenFiles(nodes)))
}

const serveUnit = "epochrelay-serve.service"

func templateUnit(role node.Role) string { return "epochrelay-" + Command(role) + "@.service" }

const targetUnit = `[Unit]
Description=epochrelay nodes of this machine
%s
[Install]
WantedBy=multi-user.target
`

// writeUnits makes a machine's folder, with a unit for each kind of process and a target that starts them all.
func writeUnits(folder string, nodes []node.ID, served bool) error {
	// An empty one is removed, since the other layout may have left it.
	units := map[string]string{serveUnit: "", templateUnit(node.RoleAgent): "", templateUnit(node.RoleRelay): "", templateUnit(node.RoleSite): ""}
	var wants strings.Builder
	for _, id := range nodes {
		role := id.Role()
		switch command := Command(role); {
		case !served || role == node.RoleOperator:
			runs := fmt.Sprintf(runsNode, program(role), command, configFolder)
			units[templateUnit(role)] = fmt.Sprintf(serviceUnit, command+" %i", runs, processors(role), usualOpenFiles)
			fmt.Fprintf(&wants, "Wants=epochrelay-%s@%s.service\n", command, id)
		case units[serveUnit] == "":
			units[serveUnit] = machineUnit(nodes)
			fmt.Fprintf(&wants, "Wants=%s\n", serveUnit)
		}
	}
	units["epochrelay.target"] = fmt.Sprintf(targetUnit, wants.String())
	if err := os.MkdirAll(filepath.Join(folder, unitsFolder), 0o700); err != nil {
		return err
	}
	for name, text := range units {
		var err error
		if file := filepath.Join(folder, unitsFolder, name); text == "" {
			err = os.RemoveAll(file)
		} else {
			err = files.Replace(file, []byte(text), files.Public)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
