package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

func TestAQuietRelaysStayLastsOnlyWhileNothingIsMissed(t *testing.T) {
	for _, missed := range []bool{false, true} {
		w := newWatcher()
		w.spec = &Spec{Default: 3, WriteBound: time.Second, Ageing: device.Ageing{Watch: 50 * time.Second}}
		w.readAfter(2*time.Second, 3)
		first := w.present.number
		w.now += 50 * time.Second
		w.read(w.now)
		w.hearEvents(device.Answer{Events: device.Events{Incomplete: missed}})
		w.watch(w.now+ms, &w.state, device.Answer{Reading: &device.Reading{Group: 3}}, 1)
		require.Equal(t, missed, w.present.number > first)
		require.Equal(t, w.now, w.present.until)
	}
}
