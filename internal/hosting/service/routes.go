package service

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// storeRoutesAfter lets the routes that change together share a write.
const storeRoutesAfter = time.Second

// routesFile, in a node's data folder, says where it last found the peers that dial out. After a restart it
// can then reach them at once, and need not wait for a knock. Nothing but that time is lost with the file.
func routesFile(c *nodeconfig.Config) string {
	return filepath.Join(c.Data, "routes-"+c.Node.String()+".json")
}

type storedRoutes struct {
	Version int               `json:"version"`
	Peers   map[node.ID]route `json:"peers"`
}

// route is where a peer was found, while it was on a machine.
type route struct {
	DialsFrom string         `json:"dials_from"`
	Address   netip.AddrPort `json:"address"`
}

// routes is a node's part in dialling out, at either end.
type routes struct {
	found map[node.ID]route
	// changes counts those of found. The file has the first stored of them, and a write is on its way while that is fewer.
	changes, stored int
	dials           []node.ID
}

// readRoutes returns none if the file cannot be used.
func readRoutes(c *nodeconfig.Config) map[node.ID]route {
	found := map[node.ID]route{}
	if c.Data == "" {
		return found
	}
	var stored storedRoutes
	err := files.ReadJSON(routesFile(c), &stored)
	files.Release(routesFile(c))
	if err == nil && stored.Version != nodeconfig.Version {
		err = fmt.Errorf("%s: version is %d, and this build reads %d", routesFile(c), stored.Version, nodeconfig.Version)
	}
	if err == nil {
		maps.Copy(found, stored.Peers)
	} else if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the last addresses of gateways that dial out cannot be read", "node", c.Node, "error", err)
	}
	return found
}

// route takes in which peers dial out, or are to be dialled.
func (n *Node) route(peers []nodeconfig.Peer) {
	r, before := &n.routes, n.routes.found
	r.found, r.dials = map[node.ID]route{}, nil
	for _, peer := range peers {
		if n.Config.DialsFrom != "" {
			r.dials = append(r.dials, peer.ID)
			n.Wake() // a new peer is dialled at once
		}
		if peer.DialsFrom == "" {
			continue
		}
		n.AwaitPeer(peer.ID)
		if last := before[peer.ID]; last.DialsFrom == peer.DialsFrom && last.Address.IsValid() {
			n.setRoute(peer.ID, last)
		}
	}
}

func (n *Node) setRoute(peer node.ID, to route) {
	if n.SetPeer(peer, to.Address) == nil { // or else the node listened on another kind of address then
		n.routes.found[peer] = to
	}
}

// Dials implements node.Routes.
func (n *Node) Dials() []node.ID { return n.routes.dials }

// Follow implements node.Routes.
func (n *Node) Follow(peer node.ID) {
	r, to := &n.routes, route{n.addresses.written[peer].DialsFrom, n.Source()}
	n.setRoute(peer, to)
	slog.Info("peer followed", "node", n.Config.Node, "peer", peer, "machine", to.DialsFrom, "address", to.Address)
	if r.changes == r.stored && n.Config.Data != "" {
		n.storeRoutesSoon()
	}
	r.changes++
}

func (n *Node) storeRoutesSoon() { n.NewTimer(n.storeRoutes).Set(n.Loop().Now() + storeRoutesAfter) }

func (n *Node) storeRoutes() {
	r, c := &n.routes, n.Config
	changes, content := r.changes, storedRoutes{nodeconfig.Version, maps.Clone(r.found)}
	n.behind(chores)(func() {
		if err := errors.Join(os.MkdirAll(c.Data, 0o700), files.ReplaceJSON(routesFile(c), content, files.Public)); err != nil {
			slog.Warn("the addresses of gateways that dial out cannot be kept", "node", c.Node, "error", err)
		}
		n.Post(func(node.Time) {
			r.stored = changes
			if r.stored < r.changes {
				n.storeRoutesSoon()
			}
		})
	})
}
