// Package rig deploys a whole system in a test's own process, on emulated devices, and makes it fail.
// It serves the tests in the folders beside it. A change in how nodes are opened, run and stopped belongs here.
//
// Paths of files are relative to one of those folders, where `go test` runs.
package rig

import (
	"context"
	"flag"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/testbed/report/reporttest"
)

// Worlds has the host.World in which every api.Client finds the API on a host, if that is not this machine.
var Worlds sync.Map

func init() {
	direct := api.Connect
	api.Connect = func(ctx context.Context, network, address string) (net.Conn, error) {
		name, _, _ := net.SplitHostPort(address)
		if world, found := Worlds.Load(name); found {
			return world.(host.World).Dial(ctx, network, address)
		}
		return direct(ctx, network, address)
	}
}

// Main is each package's TestMain. It keeps the agents' complaints about their machines out of a test's output.
func Main(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	if flag.Parse(); testing.Short() {
		reporttest.TempDirsInMemory()
	}
	m.Run()
}
