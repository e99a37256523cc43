package gateway

import (
	"errors"
	"fmt"
)

// relayPort is one connection to a relay. Groups are as the device numbers them.
type relayPort interface {
	read() (group int64, pickup bool, err error)
	// choose wraps errRefused if the relay said no. After any other error it may have said yes.
	choose(group int64) error
	arm(milliseconds int64) error
	Close() error
}

var errRefused = errors.New("refused")

// points is a relay's points in one protocol's terms.
type points[P any] struct {
	selector, watchdog P
	// polled is the active group and then the pickups.
	polled []P
}

func parsePoints[P any](d Device, parse func(point string, written bool) (P, error)) (points[P], error) {
	var problems []error
	one := func(key, point string, written bool) P {
		parsed, err := parse(point, written)
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", key, err))
		}
		return parsed
	}
	p := points[P]{selector: one("select", d.Select, true), polled: []P{one("active", d.Active, false)}}
	for _, pickup := range d.Pickup {
		p.polled = append(p.polled, one("pickup", pickup, false))
	}
	if d.Watchdog != "" {
		p.watchdog = one("watchdog", d.Watchdog, true)
	}
	return p, errors.Join(problems...)
}
