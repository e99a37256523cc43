package rig

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/daemon"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Served is a world in which a cluster has a process for each machine.
type Served struct{ host.World }

// server is the one process of a machine's nodes.
type server struct {
	*service.Folder
	Runner *service.Runner
	// Lives has each node's latest.
	Lives sync.Map
}

// serverOf returns that of a machine's folder, which it starts with no nodes if need be.
func (c *Cluster) serverOf(dir string) *server {
	if s := c.Servers[dir]; s != nil {
		return s
	}
	process, err := service.NewProcessIn(c.World)
	require.NoError(c.T, err)
	writer, err := service.WriterFolder(dir, c.Data)
	require.NoError(c.T, err)
	c.T.Cleanup(service.Loops{process}.ShareWrites(writer))
	s := &server{Runner: service.NewRunner(process)}
	s.Folder, err = service.OpenFolder(s.Runner, dir, "", func(id node.ID) service.Member {
		m := c.Member(id)
		m.Build = func(n *service.Node, log *slog.Logger) (service.Work, error) {
			s.Lives.Store(id, n)
			return n.NewWork(log)
		}
		return m
	})
	require.NoError(c.T, err)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- s.Runner.Serve(ctx) }()
	c.T.Cleanup(func() {
		cancel()
		require.NoError(c.T, <-ended)
	})
	c.Servers[dir] = s
	return s
}

// serve starts a node in its machine's process.
func (c *Cluster) serve(id node.ID) (stop func() error) {
	s := c.serverOf(filepath.Dir(c.Files[id]))
	require.NoError(c.T, s.Start([]string{id.String()}))
	life, _ := s.Lives.Load(id)
	c.Nodes[id] = &daemon.Daemon{Runner: s.Runner, Node: life.(*service.Node)}
	return func() error { return <-s.Runner.Stop(id) }
}
