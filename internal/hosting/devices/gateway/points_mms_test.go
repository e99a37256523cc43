package gateway

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/mms"
)

// twoBlocks is a relay whose LD0 is on group 2, and whose PROT has an ActSG of its own.
type twoBlocks struct {
	// absentFor counts the requests for which PROT does not exist yet.
	absentFor, group, health atomic.Int64
	// blockless is set while PROT lacks only its ActSG.
	blockless atomic.Bool
	// opener is shared by its associations.
	opener relayOpener
}

func (r *twoBlocks) open(t *testing.T) relayPort {
	number := func(domain, item string, read func() int64) mms.Variable {
		return mms.Variable{Domain: domain, Item: item, Type: mms.Integer, Size: 8, Read: read}
	}
	good := func(domain, item string) mms.Variable {
		return mms.Variable{Domain: domain, Item: item, Type: mms.Bits, Size: -13, Fixed: "\x03\x00\x00"}
	}
	on := func() int64 { return mms.BehaviourOn }
	all := []mms.Variable{
		number("", "LLN0$SP$SGCB$ActSG", func() int64 { return 2 }), number("", "LLN0$ST$Beh$stVal", on),
		number("", "LLN0$ST$Health$stVal", r.health.Load), good("", "LLN0$ST$Health$q"),
		number("PROT", "LLN0$SP$SGCB$ActSG", r.group.Load), number("PROT", "LLN0$ST$Beh$stVal", on), number("PROT", "PTOC1$ST$Beh$stVal", on),
		{Domain: "PROT", Item: "PTOC1$ST$Str$general", Type: mms.Boolean}, good("PROT", "PTOC1$ST$Str$q"),
	}
	server := &mms.Server{Domain: "LD0"}
	server.Refresh = func() {
		if server.Variables = all; r.absentFor.Add(-1) >= 0 {
			server.Variables = all[:4]
		} else if r.blockless.Load() {
			server.Variables = slices.Concat(all[:4], all[5:])
		}
	}
	near, far := net.Pipe()
	go func() { _ = server.Serve(far) }() // it ends with the pipe
	t.Cleanup(func() { require.NoError(t, near.Close()) })
	if r.opener == nil {
		var err error
		r.opener, err = mmsOpener(Device{
			Select: "LD0/LLN0$SP$SGCB$ActSG", Active: "LD0/LLN0$SP$SGCB$ActSG", Healthy: "LD0/LLN0$ST$Health$stVal", Pickup: []string{"PROT/PTOC1$ST$Str$general"},
		})
		require.NoError(t, err)
	}
	port, err := r.opener(newConnection(near), func(error) {})
	require.NoError(t, err)
	return port
}

func TestGroupsAreComparedWheneverABootEnds(t *testing.T) {
	for requests := range int64(8) {
		synctest.Test(t, func(t *testing.T) {
			var relay twoBlocks
			relay.absentFor.Store(requests)
			relay.group.Store(1)
			relay.health.Store(1)
			port := relay.open(t)
			for range 10 {
				_, err := port.read()
				require.Error(t, err, "after a boot of %d requests", requests)
			}
			relay.group.Store(2)
			_, err := port.read()
			require.NoError(t, err)
		})
	}
}

func TestGroupsAreComparedAfterABlockWasMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var relay twoBlocks
		relay.group.Store(1)
		relay.health.Store(1)
		port := relay.open(t)
		for step, missing := range []bool{false, true, true, true, false, false} {
			relay.blockless.Store(missing)
			_, err := port.read()
			require.Error(t, err, step)
		}
		relay.group.Store(2)
		_, err := port.read()
		require.NoError(t, err)
	})
}

func TestABlockThatIsMissingAsAnAssociationBeginsIsStillCompared(t *testing.T) {
	for _, seenBefore := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var relay twoBlocks
			relay.group.Store(1)
			relay.health.Store(1)
			if seenBefore {
				_, err := relay.open(t).read()
				require.Error(t, err)
			}
			relay.blockless.Store(true)
			port := relay.open(t)
			_, err := port.read()
			require.Equal(t, seenBefore, err != nil)
			relay.blockless.Store(false)
			for range 2 {
				_, err = port.read()
				require.Error(t, err)
			}
			require.ErrorContains(t, err, "select the groups")
		})
	}
}

func TestABlockThatIsMissingCostsNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var relay twoBlocks
		relay.health.Store(1)
		relay.blockless.Store(true)
		port := relay.open(t)
		for reading := range 4 {
			before := relay.absentFor.Load() // it counts requests down
			_, err := port.read()
			require.NoError(t, err)
			require.True(t, reading == 0 || before-relay.absentFor.Load() == 1)
			time.Sleep(time.Minute)
		}
	})
}

func TestAHealthOfAlarmIsNotHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var relay twoBlocks
		relay.group.Store(2)
		port := relay.open(t)
		for _, health := range []int64{1, 2, 3, 1} {
			relay.health.Store(health)
			_, err := port.read()
			require.Equal(t, health == 3, err != nil, "Health is %d: %v", health, err)
		}
	})
}
