package main

import (
	"context"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

// reign is one member's time as leader.
type reign struct {
	member int
	term   uint64
	over   context.Context
	end    context.CancelFunc
}

// client has a connection to each member. It writes to the leader, as epochrelay's nodes do:
// going through a follower would cost two more hops.
type client struct {
	cluster *cluster
	members [members]*clientv3.Client
}

func dial(ctx context.Context, endpoints ...string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Context: ctx, Endpoints: endpoints, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: time.Second,
		}),
	}})
}

func (c *cluster) connect(ctx context.Context) (*client, error) {
	all := &client{cluster: c}
	for i := range c.members {
		var err error
		if all.members[i], err = dial(ctx, c.members[i].AdvertisedClient); err != nil {
			return nil, err
		}
		all.members[i].ActiveConnection().Connect()
	}
	return all, nil
}

// connectToAny is for a feeder's relays, whose watches are so spread over the members.
func (c *cluster) connectToAny(ctx context.Context) (*clientv3.Client, error) {
	var endpoints []string
	for i := range c.members {
		endpoints = append(endpoints, c.members[i].AdvertisedClient)
	}
	return dial(ctx, endpoints...)
}

// followLeader keeps c.reign current, for all clients at once and without the network's delay.
// It returns when there is a first leader.
func (c *cluster) followLeader(ctx context.Context) error {
	for i := range c.members {
		direct, err := dial(ctx, c.members[i].Client)
		if err != nil {
			return err
		}
		maintenance := clientv3.NewMaintenanceFromMaintenanceClient(clientv3.RetryMaintenanceClient(direct, direct.ActiveConnection()), direct)
		go func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				status, err := maintenance.Status(ctx, "")
				if old := c.reign.Load(); err == nil && status.Leader == status.Header.MemberId && (old == nil || status.RaftTerm > old.term) {
					next := &reign{member: i, term: status.RaftTerm}
					next.over, next.end = context.WithCancel(ctx)
					if !c.reign.CompareAndSwap(old, next) {
						next.end()
					} else if old != nil {
						old.end()
					}
				}
			}
		}()
	}
	for deadline := time.Now().Add(30 * time.Second); c.reign.Load() == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return errors.New("etcd elected no leader")
		}
	}
	return nil
}

// write repeats a write until it succeeds, at once if the leader changes. A late twin is
// harmless, since values are numbered.
func (c *client) write(ctx context.Context, ops ...clientv3.Op) {
	for ctx.Err() == nil {
		leader := c.cluster.reign.Load()
		if _, err := c.members[leader.member].Txn(leader.over).Then(ops...).Commit(); err == nil {
			return
		}
		select {
		case <-leader.over.Done():
		case <-time.After(5 * time.Millisecond):
		}
	}
}

// watchAll watches a prefix on every member, so that the first to apply a write tells of it.
func (c *client) watchAll(ctx context.Context, prefix string) <-chan clientv3.WatchResponse {
	merged := make(chan clientv3.WatchResponse, 64)
	for _, member := range c.members {
		go func() {
			for response := range member.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(1)) {
				merged <- response
			}
		}()
	}
	return merged
}
