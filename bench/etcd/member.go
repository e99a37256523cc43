package main

import (
	"cmp"
	"context"
	"expvar"
	"fmt"
	"net"
	"net/url"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3"

	"github.com/epochrelay/epochrelay/bench/rival"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/worker"
)

// host is one member of a substation's cluster in the rival, with the controller inside it.
type host struct {
	// seats has one for each zone. The first one's loop steps the controller.
	seats      []worker.Seat
	controller *rival.Controller
}

// startHost is a worker.Rival for the first of a substation's agents of some number.
func startHost(id node.ID, take func(node.ID) (worker.Seat, error)) error {
	tuning, err := rival.LoadTuning(os.Args[0])
	if err != nil {
		return err
	}
	// The test bed gives every process one processor, and etcd is made for several.
	runtime.GOMAXPROCS(tuning.Processors)
	agents, err := rival.Substation(id)
	if err != nil {
		return err
	}
	h := new(host)
	var zones []*plan.Zone
	var configs []node.Config
	for _, agent := range agents {
		seat, err := take(agent)
		if err != nil {
			return err
		}
		h.seats, zones, configs = append(h.seats, seat), append(zones, seat.Config.Zone), append(configs, seat.Setup)
	}
	h.controller = rival.NewController(zones, configs, h.seats[0].Conditions().Network.Jitter)
	for i, seat := range h.seats {
		if err := seat.Start(door{h, i}); err != nil {
			return err
		}
	}
	go func() {
		err := h.serve(tuning)
		h.seats[0].Post(func(node.Time) { h.seats[0].Loop().Stop(err) })
	}()
	return nil
}

// door is the controller as one zone's agent.
type door struct {
	*host
	zone int
}

func (d door) Receive(now node.Time, datagram []byte) { d.controller.Receive(now, d.zone, datagram) }

func (d door) Step(now node.Time) node.Time {
	if d.zone > 0 {
		d.seats[0].Wake()
		return node.Never
	}
	watchDisk(d.seats[0])
	return d.controller.Step(now)
}

// tuned returns a member's configuration, but for its addresses.
func tuned(name, dir, cluster string, tuning rival.Tuning) *embed.Config {
	cfg := embed.NewConfig()
	cfg.Name, cfg.Dir, cfg.InitialCluster, cfg.LogLevel = name, dir, cluster, "fatal"
	cfg.TickMs, cfg.ElectionMs, cfg.PreVote = uint(tuning.Tick.Milliseconds()), uint(tuning.Election.Milliseconds()), tuning.PreVote
	// The log is what makes a write durable; each commit of the database only stalls the writes behind it.
	cfg.BackendBatchInterval = 5 * time.Second
	cfg.AutoCompactionMode, cfg.AutoCompactionRetention = embed.CompactorModeRevision, "100000"
	debug.SetGCPercent(400)
	return cfg
}

// serve runs etcd. Its peers reach it by TLS, at the address that the agent has for datagrams. Its one client is in the same process.
func (h *host) serve(tuning rival.Tuning) error {
	seat := h.seats[0]
	own, network := seat.Config, seat.Conditions().Network
	cluster := []string{own.Node.String() + "=https://" + own.Listen}
	for _, peer := range own.Peers {
		if peer.ID.Role() == node.RoleAgent {
			cluster = append(cluster, peer.ID.String()+"=https://"+peer.Address)
		}
	}
	slices.Sort(cluster)
	cfg := tuned(own.Node.String(), own.Data, strings.Join(cluster, ","), tuning)
	// A member that comes back must not stand for election before its peers have found it.
	cfg.InitialElectionTickAdvance, cfg.PeerAutoTLS, cfg.ListenClientUrls, cfg.AdvertiseClientUrls = false, true, nil, nil
	cfg.AdvertisePeerUrls = []url.URL{{Scheme: "https", Host: own.Listen}}
	delayed := network.Delay+network.Jitter > 0
	if cfg.ListenPeerUrls = cfg.AdvertisePeerUrls; delayed {
		cfg.ListenPeerUrls = []url.URL{{Scheme: "https", Host: "127.0.0.1:0"}}
	}
	wal.SegmentSizeBytes = 16 << 20 // sixty members each reserve two
	server, err := embed.StartEtcd(cfg)
	if err != nil {
		return err
	}
	if delayed {
		front, err := net.Listen("tcp", own.Listen)
		if err != nil {
			return err
		}
		go delay(front, server.Peers[0].Addr().String(), network)
	}
	<-server.Server.ReadyNotify()
	seat.Post(func(node.Time) {
		for _, seat := range h.seats {
			seat.Emit(node.Recovered{})
		}
	})
	for client := v3client.New(server.Server); ; {
		changed := server.Server.LeaderChangedNotify()
		ctx, end := context.WithCancel(context.Background())
		// The server's own Term is that of the last entry applied, which is a round trip behind.
		if status := expvar.Get("raft.status").(expvar.Func)().(raft.Status); status.RaftState == raft.StateLeader {
			go h.lead(ctx, client, status.GetTerm())
		} else {
			seat.Post(func(node.Time) { h.controller.Follow() })
		}
		select {
		case <-changed:
			end()
		case err := <-server.Err():
			end()
			return err
		}
	}
}

const statePrefix, reignKey = "state/", "state/reign"

// lead hands the controller this member's own copy of the state, with no round trip. Its first write checks that copy.
func (h *host) lead(ctx context.Context, client *clientv3.Client, term uint64) {
	found, err := client.Get(ctx, statePrefix, clientv3.WithPrefix(), clientv3.WithSerializable())
	if err != nil {
		return // only the end of the term fails it
	}
	var values [][]byte
	for _, pair := range found.Kvs {
		if string(pair.Key) != reignKey {
			values = append(values, pair.Value)
		}
	}
	s := &store{host: h, ctx: ctx, client: client, term: term, read: found.Header.Revision}
	h.seats[0].Post(func(now node.Time) {
		if ctx.Err() == nil {
			h.controller.Lead(now, term, values, s)
		}
	})
}

// store is a rival.Store. etcd passes a deposed leader's writes on to the next, so each is conditional.
type store struct {
	*host
	ctx    context.Context
	client *clientv3.Client
	term   uint64
	// read is the revision that the controller started from, and reign that of its first write.
	read, reign int64
}

func (s *store) Write(lane int, value []byte, done func(node.Time)) {
	ops := []clientv3.Op{clientv3.OpPut(fmt.Sprint(statePrefix, lane), string(value))}
	fence := clientv3.Compare(clientv3.ModRevision(reignKey), "=", s.reign)
	if s.reign == 0 {
		fence = clientv3.Compare(clientv3.ModRevision(statePrefix), "<", s.read+1).WithPrefix()
		ops = append(ops, clientv3.OpPut(reignKey, ""))
	}
	go func() {
		for ; s.ctx.Err() == nil; time.Sleep(time.Millisecond) {
			switch answer, err := s.client.Txn(s.ctx).If(fence).Then(ops...).Commit(); {
			case err != nil:
				continue
			case answer.Succeeded:
				s.seats[0].Post(func(now node.Time) {
					s.reign = cmp.Or(s.reign, answer.Header.Revision)
					done(now)
				})
			default:
				s.lead(s.ctx, s.client, s.term) // the last leader's writes were still being applied
			}
			return
		}
	}()
}
