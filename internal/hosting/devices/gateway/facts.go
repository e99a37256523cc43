package gateway

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// flagsFact has the kinds of point that a DNP3 device has given with flags. Its node remembers that, and any move that has
// yet to show, so that a restart makes no doubtful reading a good one.
const flagsFact node.Fact = "dnp3_flags_given"

// recall runs before the node starts.
func (r *RelayDriver) recall() {
	memory := r.host.Memory
	r.kept = map[node.Fact]uint64{flagsFact: memory.Get(flagsFact), device.UnshownFact: memory.Get(device.UnshownFact)}
	r.flagged = dnp3.Kinds(r.kept[flagsFact])
	r.filter.Unpack(r.clock(time.Now()), r.kept[device.UnshownFact])
}

// remember follows each write and each reading.
func (r *RelayDriver) remember() {
	r.keep(flagsFact, uint64(r.flagged))
	r.keep(device.UnshownFact, r.filter.Pack())
}

func (r *RelayDriver) keep(fact node.Fact, value uint64) {
	if r.kept[fact] == value {
		return
	}
	r.kept[fact] = value
	r.host.Post(func(node.Time) {
		// A switch's next life must still find a memory blank to which no zone has added.
		if memory := r.host.Memory; memory.Blank() && r.device.Switch != nil {
			memory.Note(fact, value)
		} else {
			memory.Set(fact, value)
		}
	})
}
