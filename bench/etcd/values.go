package main

import (
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// report is a site's wish, an operator's mode or a relay's group, numbered by its sender.
type report struct {
	from  node.ID
	seq   uint64
	value uint8
}

func (r *report) Fields(c *codec.Codec) {
	codec.Whole(c, &r.from)
	codec.Whole(c, &r.seq)
	codec.Whole(c, &r.value)
}

// order is what a zone's relays watch: the assignment, and how much of it is released.
type order struct {
	number           uint64
	target, released []plan.Group
	// includes has the newest status of each of the zone's sites, and the newest order, that it takes into account.
	includes []uint64
}

func (o *order) Fields(c *codec.Codec) {
	codec.Whole(c, &o.number)
	wire.Groups(c, &o.target)
	wire.Groups(c, &o.released)
	codec.List(c, &o.includes, codec.Whole)
}

func reportsKey(station int) string { return fmt.Sprintf("reports/%d/", station) }
func orderKey(zone int) string      { return fmt.Sprint("orders/", zone) }

func put(key string, v codec.Value) clientv3.Op {
	return clientv3.OpPut(key, string(codec.Append(nil, v)))
}
