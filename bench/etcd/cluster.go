package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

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
	reign   atomic.Pointer[reign]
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
	cfg.TickMs, cfg.ElectionMs = 5, 50 // any shorter, and it deposes its leader under load
	// The log is what makes a write durable; each commit of the database only stalls the watchers.
	cfg.BackendBatchInterval = 5 * time.Second
	debug.SetGCPercent(400)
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

// killLeaders plays the scenario's first kill of leaders, of which etcd has one.
func (c *cluster) killLeaders(s *scenario.Scenario, start time.Time) error {
	for _, event := range s.Events {
		if event.Kind != scenario.Kill || event.Target != scenario.Leader {
			continue
		}
		for at := event.At; at < s.Duration; at += event.Every {
			time.Sleep(time.Until(start.Add(at)))
			leader := &c.members[c.reign.Load().member]
			leader.kill()
			time.Sleep(event.For)
			if err := leader.start(); err != nil || event.Every == 0 {
				return err
			}
		}
		break
	}
	return nil
}
