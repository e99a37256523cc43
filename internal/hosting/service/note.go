package service

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// note is a file beside a relay's configuration. It has the relay's default while commissioning tries other modes'
// groups, which nothing but a write would end.
type note struct {
	path string
	log  *slog.Logger
}

// Leave implements relay.Bench.
func (n note) Leave(home plan.Group) (end func(back bool)) {
	held := make(chan os.Signal, 1)
	signal.Notify(held, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	if err := files.ReplaceJSON(n.path, int(home), files.Public); err != nil {
		n.log.Warn("if this test is killed, the next will not know the relay's group", "error", err)
	}
	return func(back bool) {
		if signal.Stop(held); back {
			_ = os.Remove(n.path) // one that stays is named to the person
		}
	}
}

// Left implements relay.Bench.
func (n note) Left() (home plan.Group, path string) {
	defer files.Release(n.path)
	if files.ReadJSON(n.path, &home) != nil {
		return plan.Inactive, n.path
	}
	return home, n.path
}
