package service

import (
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// claimRelay keeps a relay's gateway and its commissioning from running at once on one machine. A port cannot,
// since the machine's other nodes may share it. The claim is a name in the kernel, which ends with the process
// and needs no folder. It returns nil for a node that has no real relay.
func claimRelay(c *nodeconfig.Config) (io.Closer, error) {
	if c.Relay == nil || c.Device == nil || host.OrLinux(c.World) != (host.Linux{}) {
		return nil, nil
	}
	listen, err := Resolve(c.Listen)
	if err != nil {
		return nil, fmt.Errorf("%s: listen: %w", c.Node, err)
	}
	claim, err := net.ListenPacket("unixgram", fmt.Sprintf("@epochrelay/%s/%s", listen, c.Node))
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("%s is running already, or its relay is being commissioned", c.Node)
	}
	return claim, err
}

// couldClaim tries for the relay and the numbers that a running node would need on another configuration.
func (n *Node) couldClaim(c *nodeconfig.Config) error {
	if c.Node.Role() == node.RoleAgent {
		known, _ := record.ReadMembers(c.Data) // a damaged list stops no start
		if ownerOf(c, c.Deployment).Disowns(known.Label) {
			return nil // the folder would be set aside
		}
		return checkNumbers(c, known)
	}
	if next, _ := resolveIn(host.OrLinux(c.World), c.Listen); n.life.claim != nil && next == n.addresses.listen {
		return nil // it has that claim itself
	}
	claim, err := claimRelay(c)
	if claim == nil {
		return err
	}
	return claim.Close()
}
