package launch

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/daemon"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// forEver is how long a training cluster's scenario lasts. Its events keep their own lengths.
const forEver = 50 * 365 * 24 * time.Hour

// Training says how a training cluster is served.
type Training struct {
	API inventory.API
	Log *slog.Logger
	// Ready is called once every relay holds an epoch, with the folder that has the tokens.
	Ready func(url, folder string)
}

// Train keeps a timeline's nodes and simulated grid running on this machine, with the API and its
// drills, until the context ends. It keeps no history, and leaves nothing behind.
func Train(ctx context.Context, t *timeline.Timeline, options Options, training Training) error {
	dir, err := os.MkdirTemp("", "epochrelay-train-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	share, machine, err := openWhole(t.Lasting(forEver), dir, options)
	if err != nil {
		return err
	}
	defer machine.close(share)
	machine.number[node.Operator(0)] = len(machine.number) + 1
	operator, err := share.openOperator(&training)
	if err != nil {
		return err
	}
	share.trainer = &trainer{desk: operator.API.Desk, ready: func() { training.Ready(operator.API.URL(), share.Data) }}
	operator.API.Drills = share.trainer

	both, running := errgroup.WithContext(ctx)
	both.Go(func() error { return operator.Run(running) })
	both.Go(func() error { _, err := share.Play(running); return err })
	if err := both.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// openOperator furnishes the share's data folder as the API's.
func (s *Share) openOperator(training *Training) (*daemon.Daemon, error) {
	id, t := node.Operator(0), s.Timeline
	c := service.Configure(t.Plan, id, s.Machine.Listen(id), s.peer)
	c.API, c.Dir, c.Key = &training.API, s.Data, filepath.Join(s.Data, c.Key)
	if err := errors.Join(api.Furnish(s.Data, t.Stations[0].Part.Grid, t.Plan), s.Secret.key(id).Save(c.Key)); err != nil {
		return nil, err
	}
	return daemon.Open(c, training.Log)
}
