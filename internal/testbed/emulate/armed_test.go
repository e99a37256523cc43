package emulate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestAnArmedSelectionLeavesNoSoonerThanItMay(t *testing.T) {
	behindAModem(t, func(t *testing.T, w *wired, _ *modem) {
		w.turn("lag 200ms")
		w.driver.Do(device.Command{Op: device.Select, Group: 3, By: node.Never})
		first := <-w.answers
		require.InDelta(t, 200*time.Millisecond, first.Arming, float64(time.Millisecond))

		notBefore := first.AcceptedAt + 700*time.Millisecond
		w.driver.Do(device.Command{Op: device.Select, Group: 2, By: node.Never, NotBefore: notBefore})
		require.InDelta(t, notBefore+200*time.Millisecond, (<-w.answers).AcceptedAt, float64(time.Millisecond))
		time.Sleep(time.Minute)
	})
}

func TestASelectionIsStoppedBetweenItsSelectAndItsOperate(t *testing.T) {
	for name, stop := range map[string]func(*wired){
		"by its node": func(w *wired) { w.driver.CallOff() },
		"by a visit":  func(w *wired) { w.turn("local on"); time.Sleep(10 * time.Millisecond); w.turn("local off") },
	} {
		behindAModem(t, func(t *testing.T, w *wired, _ *modem) {
			w.turn("lag 200ms")
			w.driver.Do(device.Command{Op: device.Select, Group: 3, By: node.Never, Stall: 300 * time.Millisecond})
			time.Sleep(100 * time.Millisecond)
			stop(w)
			require.Equal(t, device.Refused, (<-w.answers).Outcome, name)
			time.Sleep(2 * time.Second)
			require.EqualValues(t, 4, w.Group(), name)
			require.Equal(t, device.Done, w.do(device.Select, 3).Outcome, name)
			time.Sleep(time.Minute)
		})
	}
}
