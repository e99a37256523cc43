package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

const members = 3

// member is one etcd process. Others reach it at its advertised addresses, which add the delay.
type member struct {
	Name, Dir, Cluster               string
	Peer, Client                     string
	AdvertisedPeer, AdvertisedClient string
	process                          *exec.Cmd
}

type cluster struct {
	dir     string
	members [members]member
}

func urls(address string) []url.URL { return []url.URL{{Scheme: "http", Host: address}} }

// serve is a member's process.
func serve(description string) error {
	var m member
	if err := json.Unmarshal([]byte(description), &m); err != nil {
		return err
	}
	cfg := embed.NewConfig()
	cfg.Name, cfg.Dir, cfg.InitialCluster, cfg.LogLevel = m.Name, m.Dir, m.Cluster, "fatal"
	cfg.ListenPeerUrls, cfg.AdvertisePeerUrls = urls(m.Peer), urls(m.AdvertisedPeer)
	cfg.ListenClientUrls, cfg.AdvertiseClientUrls = urls(m.Client), urls(m.AdvertisedClient)
	cfg.TickMs, cfg.ElectionMs = 20, 100 // the same silence as epochrelay waits for
	cfg.AutoCompactionMode, cfg.AutoCompactionRetention = embed.CompactorModeRevision, "100000"
	server, err := embed.StartEtcd(cfg)
	if err != nil {
		return err
	}
	return <-server.Err()
}

func startCluster(network scenario.Network) (*cluster, error) {
	dir, err := os.MkdirTemp("", "etcd-rival")
	c := &cluster{dir: dir}
	var peers []string
	for i := range c.members {
		m := &c.members[i]
		m.Name = fmt.Sprint("m", i)
		m.Dir = filepath.Join(dir, m.Name)
		var peerErr, clientErr error
		m.Peer, m.AdvertisedPeer, peerErr = reserve(network)
		m.Client, m.AdvertisedClient, clientErr = reserve(network)
		err = errors.Join(err, peerErr, clientErr)
		peers = append(peers, m.Name+"=http://"+m.AdvertisedPeer)
	}
	for i := range c.members {
		if c.members[i].Cluster = strings.Join(peers, ","); err == nil {
			err = c.members[i].start()
		}
	}
	if err != nil {
		c.stop()
	}
	return c, err
}

func (m *member) start() error {
	description, err := json.Marshal(m)
	if err != nil {
		return err
	}
	m.process = exec.Command("/proc/self/exe", "-member", string(description))
	m.process.Stderr, m.process.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return m.process.Start()
}

func (m *member) kill() {
	if m.process != nil && m.process.Process != nil {
		_ = m.process.Process.Kill()
		_ = m.process.Wait()
	}
}

func (c *cluster) stop() {
	for i := range c.members {
		c.members[i].kill()
	}
	_ = os.RemoveAll(c.dir)
}

func (c *cluster) connect(ctx context.Context) (*clientv3.Client, error) {
	cfg := clientv3.Config{Context: ctx, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: time.Second,
		}),
	}}
	for i := range c.members {
		cfg.Endpoints = append(cfg.Endpoints, c.members[i].AdvertisedClient)
	}
	return clientv3.New(cfg)
}

// killLeaders plays the scenario's first kill of leaders, of which etcd has one.
func (c *cluster) killLeaders(ctx context.Context, s *scenario.Scenario, start time.Time) error {
	for _, event := range s.Events {
		if event.Kind != scenario.Kill || event.Target != scenario.Leader {
			continue
		}
		client, err := c.connect(ctx)
		for at := event.At; err == nil && at < s.Duration; at += event.Every {
			time.Sleep(time.Until(start.Add(at)))
			if err = c.killLeader(ctx, client, event.For); event.Every == 0 {
				break
			}
		}
		return err
	}
	return nil
}

func (c *cluster) killLeader(ctx context.Context, client *clientv3.Client, down time.Duration) error {
	for i := range c.members {
		m := &c.members[i]
		status, err := client.Status(ctx, m.Client)
		if err == nil && status.Leader == status.Header.MemberId {
			m.kill()
			time.Sleep(down)
			return m.start()
		}
	}
	return errors.New("no leader to kill")
}

// write repeats a write until it succeeds. One sent to a dying leader would otherwise hang for
// seconds, so the first tries are short; a late twin is harmless, since values are numbered.
func write(ctx context.Context, client *clientv3.Client, ops ...clientv3.Op) {
	for try := 0; ctx.Err() == nil; try++ {
		attempt, cancel := context.WithTimeout(ctx, 75*time.Millisecond<<min(try/3, 5))
		_, err := client.Txn(attempt).Then(ops...).Commit()
		cancel()
		if err == nil {
			return
		}
		time.Sleep(5 * time.Millisecond)
	}
}
