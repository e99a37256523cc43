package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/epochrelay/epochrelay/bench/pool"
	"github.com/epochrelay/epochrelay/bench/rival"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

const members = 3

// member is one etcd process of the plain rival. Others reach it at its advertised addresses, which add the delay.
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
	// Any shorter, and this one cluster deposes its leader under load.
	cfg := tuned(m.Name, m.Dir, m.Cluster, rival.Tuning{Tick: 5 * time.Millisecond, Election: 50 * time.Millisecond, PreVote: true})
	cfg.ListenPeerUrls, cfg.AdvertisePeerUrls = urls(m.Peer), urls(m.AdvertisedPeer)
	cfg.ListenClientUrls, cfg.AdvertiseClientUrls = urls(m.Client), urls(m.AdvertisedClient)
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

// killLeaders plays the scenario's kills of leaders, of which this cluster has one. They must not overlap.
func (c *cluster) killLeaders(s *scenario.Scenario, start time.Time) (outages []pool.Outage, err error) {
	for _, event := range s.Events {
		if event.Kind != scenario.Kill || event.Target != scenario.Leader {
			continue
		}
		time.Sleep(time.Until(start.Add(event.At)))
		reign := c.reign.Load()
		leader, from := &c.members[reign.member], time.Since(start)
		leader.kill()
		select {
		case <-reign.over.Done():
		case <-time.After(event.For):
		}
		outages = append(outages, pool.Outage{From: from, To: time.Since(start)})
		time.Sleep(time.Until(start.Add(event.At + event.For)))
		if err := leader.start(); err != nil {
			return nil, err
		}
	}
	return outages, nil
}

// reserve returns a free loopback address, and one that leads to it across the network.
func reserve(network scenario.Network) (direct, delayed string, err error) {
	probe, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", "", err
	}
	defer func() { _ = probe.Close() }()
	front, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", "", err
	}
	go delay(front, probe.Addr().String(), network)
	return probe.Addr().String(), front.Addr().String(), nil
}
