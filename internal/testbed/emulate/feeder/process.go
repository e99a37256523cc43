package feeder

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/epochrelay/epochrelay/internal/hosting/daemon"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// A node's process reads orders, a byte each, from its first extra file.
const (
	ordersFile        = 3
	orderReload  byte = 'r'
	orderCut     byte = 'c'
	orderConnect byte = 'h'
)

// cutter loses all that an agent sends, while it is cut.
type cutter struct {
	node.Outside
	cut atomic.Bool
}

func (c *cutter) Send(to node.ID, datagram []byte) {
	if !c.cut.Load() {
		c.Outside.Send(to, datagram)
	}
}

// Serve runs a deployed node in a process that spawn started. The node goes on from an event
// only once that is in the history, which so stays in the order of cause and effect.
func Serve(ctx context.Context, file, disk string) error {
	c, err := service.Load(file)
	if err != nil {
		return err
	}
	c.Data = disk
	d, err := daemon.Open(c, slog.New(slog.NewJSONHandler(os.Stderr, nil)))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	records, network := json.NewEncoder(os.Stdout), &cutter{Outside: d.Node.Setup.Outside}
	d.Node.Setup.Outside = network
	d.Node.Observe(func(event node.Event) {
		if record, kept := history.FromEvent(0, c.Node, event); kept {
			err := records.Encode(&record)
			if _, readErr := os.Stdin.Read(make([]byte, 1)); err != nil || readErr != nil {
				cancel(cmp.Or(err, readErr))
			}
		}
	})
	go func() {
		orders, order := os.NewFile(ordersFile, "orders"), make([]byte, 1)
		for {
			if _, err := orders.Read(order); err != nil {
				cancel(err)
				return
			}
			if order[0] == orderReload {
				d.Reload(file)
			} else {
				network.cut.Store(order[0] == orderCut)
			}
		}
	}()
	return d.Run(ctx)
}

// spawn runs a node as a process of its own, which is stopped by SIGKILL. An agent keeps its disk.
func (y *yard) spawn(m *member) (err error) {
	if m.disk == "" {
		if m.disk, err = os.MkdirTemp(y.scratch, "disk"); err != nil {
			return err
		}
	}
	args := slices.Concat(y.Program, []string{m.file, filepath.Join(m.disk, "state")})
	cmd := exec.Command(args[0], args[1:]...) //nolint:gosec,noctx // this program; m.stop ends it
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=1"), y.logFile
	records, outErr := cmd.StdoutPipe()
	answers, inErr := cmd.StdinPipe()
	theirs, orders, pipeErr := os.Pipe()
	cmd.ExtraFiles = []*os.File{theirs}
	if err := errors.Join(outErr, inErr, pipeErr); err != nil {
		return err
	}
	if err := errors.Join(cmd.Start(), theirs.Close()); err != nil {
		return errors.Join(err, orders.Close())
	}
	var listening sync.WaitGroup
	listening.Go(func() {
		y.listen(m, records, answers)
		if err := cmd.Wait(); cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			y.fail(errors.Join(errors.New(m.id.String()+" ended by itself; see "+LogFile), err))
		}
	})
	m.order = func(order byte) { _, _ = orders.Write([]byte{order}) } // a dead process is reported above
	m.stop = func() {
		_ = cmd.Process.Kill()
		listening.Wait()
		_ = orders.Close()
		m.stop = nil
		y.world.enter(func() { m.recovered = false })
	}
	return nil
}

// listen records what a process says until it dies, but for what its device does.
func (y *yard) listen(m *member, records io.Reader, answers io.Writer) {
	for decoder := json.NewDecoder(records); ; {
		var r history.Record
		if decoder.Decode(&r) != nil {
			return
		}
		y.world.enter(func() {
			m.adopted, m.recovered = m.adopted || r.Kind == history.Adopted, m.recovered || r.Kind == history.Recovered
			if r.Kind != history.Switched && r.Kind != history.Limited {
				y.world.note(r)
			}
		})
		_, _ = answers.Write([]byte{0}) // it may just have been killed
	}
}
