package rig

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// queue has the datagrams that a node sends between two times, each as the call that delivers it.
type queue struct {
	sender      node.ID
	from, until time.Time
	waiting     []func()
}

// HoldUp keeps all that a node sends. Those datagrams arrive when the result is called, even if the node has stopped.
func (n *Network) HoldUp(sender node.ID) (deliver func()) {
	return n.HoldUpLater(sender, 0, 24*time.Hour)
}

// HoldUpLater is HoldUp for what a node sends in a span that begins after a delay. Later datagrams overtake those.
func (n *Network) HoldUpLater(sender node.ID, delay, span time.Duration) (deliver func()) {
	q := &queue{sender: sender, from: time.Now().Add(delay), until: time.Now().Add(delay + span)}
	n.Counting.Lock()
	defer n.Counting.Unlock()
	n.queues = append(n.queues, q)
	return func() {
		n.Counting.Lock()
		n.queues = slices.DeleteFunc(n.queues, func(other *queue) bool { return other == q })
		n.Counting.Unlock()
		for _, arrive := range q.waiting {
			arrive()
		}
	}
}

// holdsUp puts a datagram into its sender's queue, if that has one.
func (n *Network) holdsUp(sender node.ID, to host.Address, datagram []byte) bool {
	n.Counting.Lock()
	defer n.Counting.Unlock()
	now := time.Now()
	i := slices.IndexFunc(n.queues, func(q *queue) bool { return q.sender == sender && !now.Before(q.from) && now.Before(q.until) })
	if i < 0 {
		return false
	}
	arrive, kept := n.bound[string(to)], bytes.Clone(datagram)
	if arrive != nil {
		n.queues[i].waiting = append(n.queues[i].waiting, func() { arrive(kept, netip.AddrPort{}) })
	}
	return true
}
