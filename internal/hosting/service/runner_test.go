package service

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host/bubble"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

var victim, neighbour = node.Relay(0, 0), node.Relay(0, 1)

const tick = 10 * time.Millisecond

// ticking is one life of a node, with a machine that only counts its steps.
type ticking struct {
	*Node
	born          time.Time
	steps         atomic.Int64
	broken, ended atomic.Bool
}

func (*ticking) Receive(node.Time, []byte) {}

func (m *ticking) Step(now node.Time) node.Time {
	if m.broken.Load() {
		panic("broken")
	}
	m.steps.Add(1)
	return now + tick
}

// yard is a machine's folder, and the process that runs it.
type yard struct {
	*Folder
	t         *testing.T
	world     *bubble.World
	dir, data string
	// opening, if set, comes before each life's work is made.
	opening func(node.ID) error
	// end stops the process.
	end func()

	mu    sync.Mutex
	lives map[node.ID][]*ticking
}

func inYard(t *testing.T, test func(*testing.T, *yard)) {
	bubble.Test(t, func(t *testing.T, w *bubble.World) {
		y := &yard{t: t, world: w, dir: t.TempDir(), data: t.TempDir(), lives: map[node.ID][]*ticking{}}
		y.write(victim, nil)
		y.write(neighbour, nil)
		y.boot()
		defer func() { y.end() }()
		test(t, y)
	})
}

func (y *yard) boot() {
	process, err := NewProcessIn(y.world)
	require.NoError(y.t, err)
	runner := NewRunner(process)
	y.Folder, err = OpenFolder(runner, y.dir, filepath.Join(y.data, "stopped"), y.member)
	require.NoError(y.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- runner.Serve(ctx) }()
	y.end = func() {
		cancel()
		require.NoError(y.t, <-ended)
	}
}

func (y *yard) file(id node.ID) string { return filepath.Join(y.dir, nodeconfig.FileName(id)) }

func (y *yard) write(id node.ID, change func(*nodeconfig.Config)) {
	c := &nodeconfig.Config{
		Version: nodeconfig.Version, Node: id, Plan: strings.Repeat("0", 64), Listen: "127.0.0.1:7001", Key: keys.FileName(id), Data: "data",
		Relay: &relay.Spec{Agents: 3, Default: 1}, Zone: &plan.Zone{Index: id.Zone(), Agents: 3}, API: &inventory.API{},
	}
	if change != nil {
		change(c)
	}
	key := filepath.Join(y.dir, keys.FileName(id))
	require.NoError(y.t, errors.Join(c.Save(y.file(id)), os.RemoveAll(key), keys.FromSeed(id, [32]byte{1}).Save(key)))
}

func (y *yard) member(id node.ID) Member {
	m := FromFile(id, y.file(id), filepath.Join(y.data, id.String()))
	load := m.Load
	m.Log, m.Build = slog.New(slog.DiscardHandler), y.build
	m.Load = func() (*nodeconfig.Config, error) {
		c, err := load()
		if err == nil {
			c.World = y.world
		}
		return c, err
	}
	return m
}

func (y *yard) build(n *Node, log *slog.Logger) (Work, error) {
	id, m := n.Config.Node, &ticking{Node: n, born: time.Now()}
	y.mu.Lock()
	y.lives[id] = append(y.lives[id], m)
	y.mu.Unlock()
	if y.opening != nil {
		if err := y.opening(id); err != nil {
			return Work{}, err
		}
	}
	if id.Role() == node.RoleAgent {
		return n.NewWork(log)
	}
	return Work{Machine: m, Talk: func(ctx context.Context) {
		<-ctx.Done()
		m.ended.Store(true)
	}}, nil
}

func (y *yard) livesOf(id node.ID) []*ticking {
	y.mu.Lock()
	defer y.mu.Unlock()
	return y.lives[id]
}

// requireUndisturbed requires that the neighbour has had one life, and missed no step of it.
func (y *yard) requireUndisturbed() {
	y.t.Helper()
	synctest.Wait()
	lives := y.livesOf(neighbour)
	require.Len(y.t, lives, 1)
	require.Greater(y.t, lives[0].steps.Load(), int64(time.Since(lives[0].born)/tick))
}

func TestAPanicRestartsOnlyItsNodeAsANewBoot(t *testing.T) {
	for name, breakIt := range map[string]func(*ticking){
		"machine": func(m *ticking) { m.broken.Store(true) },
		"input":   func(m *ticking) { m.Post(func(node.Time) { panic("broken") }) },
		"timer": func(m *ticking) {
			m.Post(func(now node.Time) { m.NewTimer(func() { panic("broken") }).Set(now + tick) })
		},
		"goroutine": func(m *ticking) { m.Go(func() { panic("broken") }) },
		"driver":    func(m *ticking) { m.deviceHost(nil).Tasks.Go(func() { panic("broken") }) },
		"error":     func(m *ticking) { m.Fail(errors.New("broken")) },
	} {
		t.Run(name, func(t *testing.T) {
			inYard(t, func(t *testing.T, y *yard) {
				require.NoError(t, y.Reload())
				breakIt(y.livesOf(victim)[0])
				time.Sleep(time.Second)
				lives, status := y.livesOf(victim), y.Statuses()[victim]
				require.Len(t, lives, 2)
				require.NotEqual(t, lives[0].Setup.Boot, lives[1].Setup.Boot)
				require.True(t, lives[0].ended.Load(), "its driver has ended")
				require.Less(t, lives[0].steps.Load(), int64(5))
				require.Equal(t, Running, status.State)
				require.ErrorContains(t, status.Cause, "broken")
				y.requireUndisturbed()
			})
		})
	}
}

func TestAnAgentThatPanicsGivesUpItsFolder(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		agent := node.Agent(0, 0)
		y.write(agent, nil)
		require.NoError(t, y.Reload())
		y.livesOf(agent)[0].Post(func(node.Time) { panic("broken") })
		time.Sleep(time.Second)
		require.Equal(t, Running, y.Statuses()[agent].State)
		require.Equal(t, 1, y.Statuses()[agent].Failures)
		y.requireUndisturbed()
	})
}

// A node that fails, or cannot start, logs why and starts again. It first waits 0.25 s, and twice as long after each further
// failure, up to 10 s.
func TestANodeThatCannotStartIsTriedEverMoreSlowly(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		var mended atomic.Bool
		y.opening = func(id node.ID) error {
			if id == victim && !mended.Load() {
				panic("no disk")
			}
			return nil
		}
		require.ErrorContains(t, y.Reload(), "no disk")
		time.Sleep(40 * time.Second)
		var waits []float64
		for lives := y.livesOf(victim); len(lives) > 1; lives = lives[1:] {
			waits = append(waits, lives[1].born.Sub(lives[0].born).Seconds())
		}
		require.Equal(t, []float64{0.25, 0.5, 1, 2, 4, 8, 10, 10}, waits)
		require.Equal(t, Failed, y.Statuses()[victim].State)
		mended.Store(true)
		require.NoError(t, y.Reload(), "a reload does not wait for the next attempt")
		require.Equal(t, Running, y.Statuses()[victim].State)
		y.requireUndisturbed()
	})
}

// A node's neighbours run on while its device or its files hang.
func TestNodesWhoseDisksHangDelayNoNeighbour(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		answers := make(chan struct{})
		y.opening = func(id node.ID) error {
			if id != neighbour {
				<-answers
			}
			return nil
		}
		for zone := range 2 * nodesAtOnce {
			y.write(node.Agent(zone, 0), nil)
		}
		require.ErrorContains(t, y.Reload(), "r0.0 has not finished")
		require.Greater(t, time.Since(y.livesOf(neighbour)[0].born), nodePatience-time.Second)
		require.ErrorContains(t, y.Restart([]string{"r0.0"}), "r0.0 has not finished")
		require.Len(t, y.livesOf(victim), 1, "two lives never have the files at once")
		close(answers)
		synctest.Wait()
		require.Zero(t, y.livesOf(victim)[0].steps.Load())
		require.Equal(t, Running, y.Statuses()[victim].State)
		y.requireUndisturbed()
	})
}

func TestAHungGoroutineDelaysTheNextLifeButNoStop(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		require.NoError(t, y.Reload())
		answers := make(chan struct{})
		y.livesOf(victim)[0].Go(func() { <-answers })
		require.NoError(t, y.Stop([]string{"r0.0"}))
		require.ErrorContains(t, y.Start([]string{"r0.0"}), "has not finished")
		close(answers)
		synctest.Wait()
		require.Equal(t, Running, y.Statuses()[victim].State)
		y.requireUndisturbed()
	})
}

// `serve` refuses to start a second agent of one zone, since one failure would then stop both. It never loads an API's key or
// tokens.
func TestWhoMayNotShareAProcess(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		for _, id := range []node.ID{node.Agent(0, 0), node.Agent(1, 1), node.Operator(0)} {
			y.write(id, nil)
		}
		require.NoError(t, y.Reload())
		require.Empty(t, y.livesOf(node.Operator(0)))
		require.ErrorContains(t, <-y.runner.Start(y.member(node.Operator(0))), "the API needs one of its own")
		y.write(node.Agent(0, 1), nil)
		require.ErrorContains(t, y.Reload(), "a0.1 cannot share a process with a0.0")
		require.NoError(t, os.Remove(y.file(node.Agent(0, 0))))
		require.NoError(t, y.Reload(), "one may take the other's place")
		y.requireUndisturbed()
	})
}

// A reload restarts only the nodes whose plan, address or device has changed. The others keep their leases. Without systemd,
// give `epochrelay-node reload SOCKET`, or send SIGHUP.
func TestAReloadRestartsOnlyTheNodesThatNeedIt(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		require.NoError(t, y.Reload())
		nextPlan := func(c *nodeconfig.Config) { c.Plan, c.Turn = strings.Repeat("1", 64), 1 }
		for _, step := range []struct {
			what, refusal string
			lives         int
			change        func(*nodeconfig.Config)
		}{
			{"nothing", "", 1, nil},
			{"peers", "", 1, func(c *nodeconfig.Config) {
				c.Peers = []nodeconfig.Peer{{Public: keys.Generate(node.Agent(0, 0)).Public(), Address: "127.0.0.2:7001"}}
			}},
			{"identity and days", "", 1, func(c *nodeconfig.Config) { c.Deployment, c.RecordDays = "ours", 9 }},
			{"address", "", 2, func(c *nodeconfig.Config) { c.Listen = "127.0.0.1:7002" }},
			{"settings", "", 3, func(c *nodeconfig.Config) { c.Relay.Default = 2 }},
			{"plan", "", 4, nextPlan},
			{"an older folder", "its folder is an older one", 4, nil},
			{"no key", "missing.key", 4, func(c *nodeconfig.Config) { nextPlan(c); c.Key = "missing.key" }},
			{"another node's file", "and not of r0.0", 4, func(c *nodeconfig.Config) { c.Node = neighbour }},
			{"a later version", "version is 9", 4, func(c *nodeconfig.Config) { c.Version = 9 }},
		} {
			y.write(victim, step.change)
			if step.refusal == "" {
				require.NoError(t, y.Reload(), step.what)
			} else {
				require.ErrorContains(t, y.Reload(), step.refusal, step.what)
			}
			require.Len(t, y.livesOf(victim), step.lives, step.what)
			require.Equal(t, Running, y.Statuses()[victim].State, step.what)
		}

		added := node.Relay(0, 2)
		y.write(added, nil)
		require.NoError(t, errors.Join(os.Remove(y.file(victim)), y.Reload()))
		require.Equal(t, map[node.ID]Status{neighbour: {State: Running}, added: {State: Running}}, y.Statuses())
		require.True(t, y.livesOf(victim)[3].ended.Load())

		require.NoError(t, os.RemoveAll(y.dir))
		require.ErrorIs(t, y.Reload(), os.ErrNotExist)
		time.Sleep(time.Second)
		y.requireUndisturbed()
	})
}

// **`SOCKET.stopped`,** which lists the nodes that are stopped, has a key `version`.
func TestAStoppedNodeStaysStoppedThroughReloadsAndRestartsOfItsProcess(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		require.NoError(t, y.Reload())
		require.ErrorIs(t, y.Stop([]string{"r0.1", "r9.*"}), ErrNoSuchNode)
		require.NoError(t, errors.Join(y.Stop([]string{"r0.0"}), y.Reload()))
		y.requireUndisturbed()
		marks, err := os.ReadFile(y.marks)
		require.NoError(t, err)
		require.JSONEq(t, `{"version": 1, "nodes": ["r0.0"]}`, string(marks))
		y.end()
		y.boot()
		require.NoError(t, y.Reload())
		require.Equal(t, map[node.ID]Status{victim: {State: Stopped}, neighbour: {State: Running}}, y.Statuses())
		require.Len(t, y.livesOf(victim), 1)
		require.NoError(t, y.Start([]string{"r*"}))
		require.Len(t, y.livesOf(victim), 2)
		require.Len(t, y.livesOf(neighbour), 2, "one that runs is left alone")
	})
}

// If the whole process hangs for 10 s, systemd's watchdog restarts it.
func TestThePulseEndsWhileTheLoopHangs(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		var beats atomic.Int64
		go y.runner.Pulse(t.Context(), time.Second, func() { beats.Add(1) })
		time.Sleep(3500 * time.Millisecond)
		y.runner.loops[0].Post(func() { time.Sleep(time.Minute) })
		time.Sleep(time.Minute - time.Second)
		require.EqualValues(t, 3, beats.Load())
		time.Sleep(2 * time.Second)
		require.Greater(t, beats.Load(), int64(3))
	})
}
