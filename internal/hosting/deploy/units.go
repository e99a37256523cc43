package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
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

// processors is how many cores a node may use. Only the API has work for more than one.
func processors(role node.Role) int {
	if role == node.RoleOperator {
		return 4
	}
	return 1
}

const serviceUnit = `[Unit]
Description=epochrelay %[1]s %%i
Wants=network-online.target
After=network-online.target
PartOf=epochrelay.target
StartLimitIntervalSec=0

[Service]
ExecStart=/usr/local/bin/%[4]s %[1]s %[2]s/%%i.json --reload-socket %%t/epochrelay-%%i/reload
ExecReload=/usr/local/bin/%[4]s reload %%t/epochrelay-%%i/reload
RuntimeDirectory=epochrelay-%%i
Restart=always
RestartSec=1
User=epochrelay
Environment=GOMAXPROCS=%[3]d
StateDirectory=epochrelay
UMask=0077
NoNewPrivileges=yes
CapabilityBoundingSet=
ProtectSystem=strict
ProtectHome=yes
PrivateTmp=yes
PrivateDevices=yes
RestrictAddressFamilies=AF_INET AF_INET6 AF_UNIX
`

const targetUnit = `[Unit]
Description=epochrelay nodes of this machine
%s
[Install]
WantedBy=multi-user.target
`

// writeUnits makes a machine's folder, with a template for each role and a target that
// starts its nodes.
func writeUnits(folder string, nodes []node.ID) error {
	units := map[string]string{}
	var wants strings.Builder
	for _, id := range nodes {
		command := Command(id.Role())
		units["epochrelay-"+command+"@.service"] = fmt.Sprintf(serviceUnit, command, configFolder, processors(id.Role()), program(id.Role()))
		fmt.Fprintf(&wants, "Wants=epochrelay-%s@%s.service\n", command, id)
	}
	units["epochrelay.target"] = fmt.Sprintf(targetUnit, wants.String())
	if err := os.MkdirAll(filepath.Join(folder, unitsFolder), 0o700); err != nil {
		return err
	}
	for name, text := range units {
		if err := files.Replace(filepath.Join(folder, unitsFolder, name), []byte(text), files.Public); err != nil {
			return err
		}
	}
	return nil
}
