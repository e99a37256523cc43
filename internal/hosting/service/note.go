package service

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// note is a file that has a relay's default while commissioning tries other modes' groups, which nothing but a write would end.
type note struct {
	// paths are its places, the best first.
	paths []string
	// above has the data folder in it. Only the gateway may make that one, as it must own it.
	above string
	log   *slog.Logger
}

// noteOf prefers the data folder, since a copy of the machine's folder deletes what lies beside the configuration.
// Another plan numbers the groups otherwise.
func noteOf(c *nodeconfig.Config, log *slog.Logger) note {
	n := note{paths: []string{c.Path(c.Node.String() + ".commissioning")}, log: log}
	if c.Data != "" {
		name := fmt.Sprintf("%s-%.12s.commissioning", c.Node, c.Plan)
		n.above = filepath.Dir(c.Data)
		n.paths = slices.Insert(n.paths, 0, filepath.Join(c.Data, name), filepath.Join(n.above, name))
	}
	return n
}

// Leave implements relay.Bench.
func (n note) Leave(home plan.Group) (end func(back bool)) {
	held := make(chan os.Signal, 1)
	signal.Notify(held, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	_ = os.MkdirAll(n.above, 0o755) // the last place needs none
	var err error
	for _, path := range n.paths {
		if err = files.ReplaceJSON(path, int(home), files.Public); err == nil {
			break
		}
	}
	if err != nil {
		n.log.Warn("if this test is killed, the next will not know the relay's group", "error", err)
	}
	return func(back bool) {
		if signal.Stop(held); back {
			for _, path := range n.paths {
				_ = files.Remove(path) // one that stays is named to the person
			}
		}
	}
}

// Left implements relay.Bench.
func (n note) Left() (home plan.Group, path string) {
	for _, path := range n.paths {
		err := files.ReadJSON(path, &home)
		if files.Release(path); err == nil {
			return home, path
		}
	}
	return plan.Inactive, ""
}
