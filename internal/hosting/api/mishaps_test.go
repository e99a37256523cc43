package api_test

import (
	"bytes"
	"errors"
	"flag"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/report/reporttest"
)

// alone stops the other feeders' agents and relays, which only cost a long test time.
func (c *cluster) alone() *cluster {
	for id, stop := range c.stops {
		if role := id.Role(); (role == node.RoleAgent || role == node.RoleRelay) && id.Zone() != 0 {
			stop()
		}
	}
	return c
}

// lossy is a world in which datagrams are lost and late.
type lossy struct {
	host.World
	host.Medium

	mutex         sync.Mutex
	random        *rand.Rand
	loss          float64
	least, jitter time.Duration
}

func newLossy(w host.World, seed uint64) *lossy {
	return &lossy{World: w, Medium: w.(host.Medium), random: rand.New(rand.NewPCG(seed, 2))}
}

func (l *lossy) set(loss float64, jitter time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.loss, l.jitter = loss, jitter
}

func (l *lossy) NewLoop() (*host.Loop, error) { return host.NewLoopOn(l), nil }

func (l *lossy) Bind(address host.Address, arrive func([]byte)) (host.Port, error) {
	return l.Medium.Bind(address, func(datagram []byte) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		switch delay := l.least + time.Duration(l.random.Float64()*float64(l.jitter)); {
		case l.random.Float64() < l.loss:
		case delay == 0:
			arrive(datagram)
		default:
			time.AfterFunc(delay, func() { arrive(datagram) })
		}
	})
}

// box is an agent's machine, with a clock that can be wrong and a disk that can be full.
type box struct {
	c  *cluster
	id node.ID
	// certified, if set, hears of each epoch.
	certified func(node.Certified)

	wrong, slow         atomic.Int64
	stateFull           atomic.Bool
	recordFull, stopped bool
}

func (b *box) Wall() time.Time { return time.Now().Add(time.Duration(b.wrong.Load())) }

func (b *box) Write(write func() error) error {
	if b.stateFull.Load() {
		return syscall.ENOSPC
	}
	time.Sleep(time.Duration(b.slow.Load()))
	return write()
}

// boxes moves the first feeder's agents onto such machines, one at a time.
func (c *cluster) boxes(certified func(node.Certified)) (all []*box) {
	for _, id := range c.agents() {
		b := &box{c: c, id: id, certified: certified}
		c.stops[id]()
		b.start()
		time.Sleep(time.Second)
		all = append(all, b)
	}
	return all
}

func (b *box) start() {
	stop := b.c.launch(b.id, func(n *service.Node, _ *slog.Logger) (service.Work, error) {
		n.Observe(func(event node.Event) {
			if e, ok := event.(node.Certified); ok && b.certified != nil {
				b.certified(e)
			}
		})
		return n.AgentWork(b)
	})
	b.stopped = false
	b.c.stops[b.id] = sync.OnceFunc(func() {
		b.stopped = true
		if err := stop(); err != nil {
			require.True(b.c.t, errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.ENOTDIR), "no mishap explains %v", err)
		}
	})
	b.c.t.Cleanup(b.c.stops[b.id])
}

func (b *box) record() string { return filepath.Join(b.c.data, b.id.String(), record.Folder) }

// fill makes every write of the record fail, or lets them work again.
func (b *box) fill(full bool) {
	synctest.Wait()
	dir := b.record()
	switch {
	case full == b.recordFull:
	case full:
		require.NoError(b.c.t, errors.Join(os.MkdirAll(dir, 0o700), os.Rename(dir, dir+".full"), os.WriteFile(dir, nil, 0o600)))
	default:
		require.NoError(b.c.t, errors.Join(os.Remove(dir), os.Rename(dir+".full", dir)))
	}
	b.recordFull = full
}

// crash stops the agent with no last write, and takes some bytes off the end of its record.
func (b *box) crash(unsynced int) {
	full := b.recordFull
	b.fill(true)
	b.c.stops[b.id]()
	b.fill(false)
	days, _ := filepath.Glob(filepath.Join(b.record(), "*.jsonl"))
	for _, day := range days {
		text, err := os.ReadFile(day)
		require.NoError(b.c.t, err)
		synced := bytes.LastIndex(text, []byte(`"header"`)) + 100
		require.NoError(b.c.t, os.Truncate(day, int64(min(len(text), max(synced, len(text)-unsynced)))))
	}
	b.fill(full)
}

// TestMain keeps the agents' complaints about their machines out of a test's output.
func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	if flag.Parse(); testing.Short() {
		reporttest.TempDirsInMemory()
	}
	m.Run()
}
