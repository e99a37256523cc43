package rig

import (
	"bytes"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// queue has the datagrams of one node that the network holds up, each as the call that delivers it.
type queue struct {
	from    node.ID
	waiting []func()
}

// HoldUp keeps all that a node sends until stop is called. Those datagrams arrive when deliver is called, even if the node has stopped.
func (n *Network) HoldUp(from node.ID) (stop, deliver func()) {
	q := &queue{from: from}
	n.Counting.Lock()
	defer n.Counting.Unlock()
	n.queues = append(n.queues, q)
	stop = func() {
		n.Counting.Lock()
		defer n.Counting.Unlock()
		n.queues = slices.DeleteFunc(n.queues, func(other *queue) bool { return other == q })
	}
	return stop, func() {
		stop()
		for _, arrive := range q.waiting {
			arrive()
		}
		q.waiting = nil
	}
}

// holdsUp puts a datagram into its sender's queue, if that has one.
func (n *Network) holdsUp(from node.ID, to host.Address, datagram []byte) bool {
	n.Counting.Lock()
	defer n.Counting.Unlock()
	i := slices.IndexFunc(n.queues, func(q *queue) bool { return q.from == from })
	if i < 0 {
		return false
	}
	arrive, kept := n.bound[string(to)], bytes.Clone(datagram)
	if arrive != nil {
		n.queues[i].waiting = append(n.queues[i].waiting, func() { arrive(kept) })
	}
	return true
}
