package gateway

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/mms"
)

type mmsPort struct {
	*mms.Client
	points[mms.Name]
}

func mmsDialer(d Device) (func() (relayPort, error), error) {
	names, err := parsePoints(d, func(point string, _ bool) (mms.Name, error) { return mms.ParseName(point) })
	return func() (relayPort, error) {
		client, err := mms.Dial(d.Address, d.timeout())
		return mmsPort{client, names}, err
	}, err
}

func (p mmsPort) read() (group int64, pickup bool, err error) {
	values, err := p.Read(p.polled...)
	if err != nil {
		return 0, false, err
	}
	return values[0].N, slices.ContainsFunc(values[1:], func(v mms.Value) bool { return v.N != 0 }), nil
}

func (p mmsPort) choose(group int64) error {
	err := p.Write(p.selector, mms.Value{Type: mms.Unsigned, N: group})
	if _, answered := errors.AsType[mms.AccessError](err); answered {
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	return err
}

func (p mmsPort) arm(milliseconds int64) error {
	return p.Write(p.watchdog, mms.Value{Type: mms.Integer, N: milliseconds})
}
