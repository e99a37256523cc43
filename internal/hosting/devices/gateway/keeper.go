package gateway

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

const (
	// armingTime is how late the watchdog may run. The plan's stagger allows for it, and the
	// longest hold still ends within 5 s.
	armingTime = 50 * time.Millisecond
	// unknownGroup stands for a value that is no group.
	unknownGroup plan.Group = math.MaxUint8
)

// keeper is the goroutine that talks to a relay. Only box is shared.
type keeper struct {
	poller
	box    mailbox
	host   Host
	device Device
	top    plan.Group
	dial   func() (relayPort, error)

	// started is when the gateway did, or Never once its last life's lease is over.
	started node.Time

	port  relayPort
	armed node.Time
	// A selection's outcome is open until the relay shows awaited, or until giveUp.
	awaited plan.Group
	giveUp  node.Time
	refused bool
}

func newKeeper(host Host, device Device, top plan.Group) (*keeper, error) {
	dial, err := device.relayDialer(int(top))
	return &keeper{poller: newPoller(host, device), host: host, device: device, top: top, dial: dial, started: host.Now()}, err
}

func (k *keeper) hasWatchdog() bool { return k.device.Watchdog != "" }

func (k *keeper) firstGroup() int64 {
	if k.device.ZeroBased {
		return 0
	}
	return 1
}

// instruct is called from the machine's goroutine. An Inactive order is none.
func (k *keeper) instruct(order plan.Group, deadline node.Time) {
	k.box.Lock()
	defer k.box.Unlock()
	if order != plan.Inactive {
		k.box.order, k.box.wanted = order, order
	}
	if order != plan.Inactive || deadline != k.box.deadline {
		k.box.deadline = deadline
		k.poke()
	}
}

func (k *keeper) run(ctx context.Context) {
	k.repeat(ctx, func() (err error) {
		if k.port, err = k.dial(); err != nil {
			return err
		}
		err = k.poll(ctx, k.exchange)
		_ = k.port.Close() // the reason for leaving is the one to log
		k.armed = 0
		k.publish(relay.State{}, plan.Inactive)
		return err
	})
}

// exchange arms the watchdog, reads the relay and carries out an order, in that order: no
// group but the default is selected unless the watchdog is running.
func (k *keeper) exchange() error {
	k.box.Lock()
	order, wanted, deadline, before := k.box.order, k.box.wanted, k.box.deadline, k.box.seen.Group
	k.box.Unlock()
	// A lease is only as long as its own group can be kept. A relay that is still on a faster
	// one, because it is slow or has refused, must keep to the old deadline.
	if before >= wanted {
		if err := k.arm(deadline); err != nil {
			return fmt.Errorf("setting the watchdog: %w", err)
		}
	}
	asked := k.host.Now()
	value, pickup, err := k.port.read()
	if err != nil {
		return err
	}
	state := relay.State{Group: unknownGroup, Busy: pickup}
	if group := value - k.firstGroup() + 1; group >= 1 && group <= math.MaxUint8 {
		state.Group = plan.Group(group)
	}
	if k.inheriting(asked, state.Group) {
		return nil
	}
	if state.Group != before {
		k.poke() // the watchdog may have been waiting for this
	}
	if state.Group == k.awaited || asked >= k.giveUp {
		k.awaited, k.giveUp = plan.Inactive, 0
	}
	if k.giveUp != 0 {
		order = plan.Inactive // it waits its turn
	}
	// An order that is passed over here is given again, if the machine still wants it.
	if order != plan.Inactive && order != state.Group && !pickup && (order == k.top || k.host.Now() < k.armed) {
		err = k.choose(order)
	}
	k.publish(state, order)
	return err
}

// inheriting reports whether the last life's lease may still bind the relay, or its last
// selection may still be under way. Renewing that lease or cutting it short would each put
// the fallbacks out of order.
func (k *keeper) inheriting(now node.Time, group plan.Group) bool {
	age := now - k.started
	if k.started != node.Never && k.top > 1 && (age < k.device.switchTime() || group != k.top && age < plan.LongestLease) {
		return true
	}
	k.started = node.Never
	return false
}

func (k *keeper) arm(deadline node.Time) error {
	const attempts = 3
	if !k.hasWatchdog() || deadline == k.armed {
		return nil
	}
	for range attempts {
		start := k.host.Now()
		if deadline <= start {
			return nil
		}
		// Part of the lease passes on our clock and the rest on the relay's. Neither drifts by
		// more than 1%, so the whole does not either.
		if err := k.port.arm((deadline - start).Milliseconds() + 1); err != nil {
			return err
		}
		// A write that was held up runs late by as much, so it is made again.
		if k.host.Now()-start <= armingTime {
			k.armed = deadline
			return nil
		}
	}
	return fmt.Errorf("the relay takes over %v to answer", armingTime)
}

func (k *keeper) choose(group plan.Group) error {
	err := k.port.choose(int64(group) - 1 + k.firstGroup())
	if errors.Is(err, errRefused) {
		if !k.refused {
			k.log.Warn("relay refused a group", "group", group, "error", err)
		}
		k.refused = true
		return nil
	}
	k.refused = false
	k.awaited, k.giveUp = group, k.host.Now()+k.device.switchTime()
	k.poke() // read it back at once
	return err
}

// publish tells the machine what was seen, and which order has been dealt with.
func (k *keeper) publish(state relay.State, dealtWith plan.Group) {
	state.Pending = k.giveUp != 0
	seen := sighting{state, k.armed}
	k.box.Lock()
	changed := seen != k.box.seen || dealtWith != plan.Inactive
	k.box.seen = seen
	if k.box.order == dealtWith {
		k.box.order = plan.Inactive
	}
	k.box.Unlock()
	if changed {
		k.host.Wake()
	}
}
