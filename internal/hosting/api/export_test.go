package api

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

// Worlds has the host.World in which every Client finds the API on a host, if that is not this machine.
var Worlds sync.Map

func init() {
	direct := connect
	connect = func(ctx context.Context, network, address string) (net.Conn, error) {
		name, _, _ := net.SplitHostPort(address)
		if world, found := Worlds.Load(name); found {
			return world.(host.World).Dial(ctx, network, address)
		}
		return direct(ctx, network, address)
	}
}

// Description is openapi.yaml.
func Description() []byte { return description }

// Codes lists every error's code.
func Codes() []control.Code { return slices.Collect(maps.Keys(statuses())) }

// Routes describes each route in a line.
func Routes() (lines []string) {
	for _, rt := range (&Server{Client: new(control.Client)}).routes() {
		lines = append(lines, fmt.Sprint(rt.method, " ", strings.TrimSuffix(rt.path, "{$}"), " ", rt.access, " ", slices.Sorted(slices.Values(rt.query)), " ", rt.body > 0))
	}
	return lines
}
