package rig

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Alone stops the other feeders' agents and relays, which only cost a long test time.
func (c *Cluster) Alone() *Cluster {
	for id, stop := range c.Stops {
		if role := id.Role(); (role == node.RoleAgent || role == node.RoleRelay) && id.Zone() != 0 {
			stop()
		}
	}
	return c
}

// Lossy is a world in which datagrams are lost and late.
type Lossy struct {
	host.World
	host.Medium

	mutex         sync.Mutex
	random        *rand.Rand
	loss          float64
	least, jitter time.Duration
}

func NewLossy(w host.World, seed uint64) *Lossy {
	return &Lossy{World: w, Medium: w.(host.Medium), random: rand.New(rand.NewPCG(seed, 2))}
}

func (l *Lossy) Set(loss float64, jitter time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.loss, l.jitter = loss, jitter
}

func (l *Lossy) NewLoop() (*host.Loop, error) { return host.NewLoopOn(l), nil }

func (l *Lossy) Bind(address host.Address, arrive host.Arrive) (host.Port, error) {
	return l.Medium.Bind(address, func(datagram []byte, source netip.AddrPort) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		switch delay := l.least + time.Duration(l.random.Float64()*float64(l.jitter)); {
		case l.random.Float64() < l.loss:
		case delay == 0:
			arrive(datagram, source)
		default:
			time.AfterFunc(delay, func() { arrive(datagram, source) })
		}
	})
}

// Box is an agent's machine, with a clock that can be wrong and a disk that can be full.
type Box struct {
	c  *Cluster
	ID node.ID
	// certified, if set, hears of each epoch.
	certified func(node.Certified)

	Wrong, Slow         atomic.Int64
	StateFull           atomic.Bool
	recordFull, Stopped bool
}

func (b *Box) Wall() time.Time { return time.Now().Add(time.Duration(b.Wrong.Load())) }

func (b *Box) Plain() bool { return !b.StateFull.Load() && b.Slow.Load() == 0 }

func (b *Box) Write(write func() error) error {
	if b.StateFull.Load() {
		return syscall.ENOSPC
	}
	time.Sleep(time.Duration(b.Slow.Load()))
	return write()
}

// Boxes moves the first feeder's agents onto such machines, one at a time.
func (c *Cluster) Boxes(certified func(node.Certified)) (all []*Box) {
	for _, id := range c.Agents() {
		b := &Box{c: c, ID: id, certified: certified}
		c.Stops[id]()
		b.Start()
		time.Sleep(time.Second)
		all = append(all, b)
	}
	return all
}

func (b *Box) Start() {
	stop := b.c.Launch(b.ID, func(n *service.Node, _ *slog.Logger) (service.Work, error) {
		n.Observe(func(event node.Event) {
			if e, ok := event.(node.Certified); ok && b.certified != nil {
				b.certified(e)
			}
		})
		return n.AgentWork(b)
	})
	b.Stopped = false
	b.c.Stops[b.ID] = sync.OnceFunc(func() {
		b.Stopped = true
		if err := stop(); err != nil {
			require.True(b.c.T, errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.ENOTDIR), "no mishap explains %v", err)
		}
	})
	b.c.T.Cleanup(b.c.Stops[b.ID])
}

func (b *Box) Record() string { return filepath.Join(b.c.Data, b.ID.String(), record.Folder) }

// Fill makes every write of the record fail, or lets them work again.
func (b *Box) Fill(full bool) {
	synctest.Wait()
	dir := b.Record()
	switch {
	case full == b.recordFull:
	case full:
		require.NoError(b.c.T, errors.Join(os.MkdirAll(dir, 0o700), os.Rename(dir, dir+".full"), os.WriteFile(dir, nil, 0o600)))
	default:
		require.NoError(b.c.T, errors.Join(os.Remove(dir), os.Rename(dir+".full", dir)))
	}
	b.recordFull = full
}

// Crash stops the agent with no last write, and takes some bytes off the end of its record.
func (b *Box) Crash(unsynced int) {
	full := b.recordFull
	b.Fill(true)
	b.c.Stops[b.ID]()
	b.Fill(false)
	days, _ := filepath.Glob(filepath.Join(b.Record(), "*.jsonl"))
	for _, day := range days {
		text, err := os.ReadFile(day)
		require.NoError(b.c.T, err)
		synced := bytes.LastIndex(text, []byte(`"header"`)) + 100
		require.NoError(b.c.T, os.Truncate(day, int64(min(len(text), max(synced, len(text)-unsynced)))))
	}
	b.Fill(full)
}
