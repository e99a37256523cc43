package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

var recloser = Spec{Default: 1, Others: 1, WriteBound: 2 * time.Second}

// farBench is a recloser with a standby, which switches in a second. Selecting, operating and reading each take a round trip.
type farBench struct {
	model.Bench
	trip, selectTimeout time.Duration
	stated              time.Duration
	mute                bool
}

func newFarBench(path model.Path, trip, selectTimeout time.Duration) farBench {
	b := model.NewBench(model.RelaySpec{Groups: make([]model.Group, 2), Start: 1, WriteBound: recloser.WriteBound, Path: path})
	b.Fail(model.Failures{Writes: model.WritesSlow, Delay: time.Second})
	return farBench{Bench: b, trip: trip, selectTimeout: selectTimeout}
}

func (farBench) Direct() bool { return true }
func (farBench) Paired() bool { return true }

func (b farBench) Switches() time.Duration { return b.stated }

func (b farBench) Do(command device.Command) device.Answer {
	answer := device.Answer{Outcome: device.Done, Mute: b.mute}
	if command.Op != device.Read {
		answer.LeftAt = b.Now() + b.trip + command.Stall
		b.SleepUntil(answer.LeftAt + b.trip/2)
		if answer.Outcome = device.Refused; b.trip+command.Stall <= b.selectTimeout {
			answer.Outcome = b.Write(command.Op, command.Group)
		}
		b.SleepUntil(b.Now() + b.trip/2)
		answer.AcceptedAt = b.Now()
	}
	b.SleepUntil(b.Now() + command.Pause + b.trip/2)
	answer.Reading = b.Bench.Do(device.Command{Op: device.Read}).Reading
	b.SleepUntil(b.Now() + b.trip/2)
	return answer
}

func TestASelectTimeoutIsJudgedAlikeOnAnyLink(t *testing.T) {
	for _, c := range []struct {
		trip, selectTimeout time.Duration
		passes              bool
	}{
		{10 * ms, time.Second, true}, {300 * ms, time.Second, true}, {900 * ms, time.Second, true},
		{10 * ms, 1100 * ms, false}, {120 * ms, 1200 * ms, false}, {300 * ms, 1400 * ms, false}, {500 * ms, 1600 * ms, false},
	} {
		err := Commission(recloser, newFarBench(model.Path{}, c.trip, c.selectTimeout), func(string) {})
		require.Equal(t, c.passes, err == nil, "%+v: %v", c, err)
		require.NotErrorIs(t, err, ErrUnjudged)
	}
}

func TestARelayBehindAFrontEndIsGivenItsLag(t *testing.T) {
	spec := recloser
	spec.Lag = 10 * time.Second
	b := newFarBench(model.Path{Lag: 9 * time.Second}, 10*ms, time.Second)
	require.ErrorIs(t, Commission(spec, b, func(string) {}), errUntimed)
	b.stated = time.Second
	require.NoError(t, Commission(spec, b, func(string) {}))
	b.selectTimeout = 1100 * ms
	require.ErrorIs(t, Commission(spec, b, func(string) {}), errLandsLate)
}

func TestARelayThatIsLeftToSendEventsMustSendThem(t *testing.T) {
	b := newFarBench(model.Path{}, 10*ms, time.Second)
	b.mute = true
	require.ErrorIs(t, Commission(recloser, b, func(string) {}), errMute)
}

// starvedBench oversleeps, as a busy machine does.
type starvedBench struct{ modelBench }

func (b starvedBench) SleepUntil(at time.Duration) { b.modelBench.SleepUntil(at + 2*time.Second) }

func TestATestOnAStarvedMachineSaysNothingAgainstTheRelay(t *testing.T) {
	require.ErrorIs(t, Commission(threeGroups, starvedBench{newModelBench(false, 5*time.Second)}, func(string) {}), ErrUnjudged)
}

func TestASoundRelayPassesWhateverItsWriteBound(t *testing.T) {
	for _, bound := range []time.Duration{10 * ms, 20 * ms, 50 * ms, 150 * ms} {
		spec, b := threeGroups, newModelBench(false, 5*time.Second)
		entered := b.Spec()
		spec.WriteBound, entered.WriteBound = bound, bound
		b.Load(entered)
		require.NoError(t, Commission(spec, b, func(string) {}), bound)
	}
}

// blinkingBench cannot be read for a moment as it switches.
type blinkingBench struct {
	farBench
	wrote *time.Duration
}

func (b blinkingBench) Do(command device.Command) device.Answer {
	if command.Op == device.Select {
		*b.wrote = b.Now()
	}
	answer := b.farBench.Do(command)
	if since := b.Now() - *b.wrote; since > 600*ms && since < time.Second {
		answer.Reading = nil
	}
	return answer
}

func TestARelayMayShowNoGroupAsItSwitches(t *testing.T) {
	require.NoError(t, Commission(recloser, blinkingBench{newFarBench(model.Path{}, 10*ms, time.Second), new(time.Duration)}, func(string) {}))
}

// No reading can come sooner than a round trip after a write, so a move of a second looks like one that takes no time.
func TestAMoveThatIsQuickerThanItsLinkCountsTowardsTheFence(t *testing.T) {
	b := newFarBench(model.Path{}, 1100*ms, recloser.WriteBound)
	require.ErrorIs(t, Commission(recloser, b, func(string) {}), errUntimed)
	b.stated = time.Second
	require.ErrorIs(t, Commission(recloser, b, func(string) {}), errLandsLate)

	b.Fail(model.Failures{Writes: model.WritesSlow, Delay: 500 * ms})
	b.stated, b.selectTimeout = 500*ms, 1500*ms
	require.NoError(t, Commission(recloser, b, func(string) {}))
}

func TestASelectTimeoutThatIsJustTooLongFailsOnASlowLink(t *testing.T) {
	for _, stated := range []time.Duration{0, 100 * ms, recloser.WriteBound} {
		for _, trip := range []time.Duration{10 * ms, 500 * ms, 900 * ms} {
			b := newFarBench(model.Path{}, trip, 1100*ms)
			b.stated = stated
			if stated == 100*ms {
				b.selectTimeout = 1050 * ms // a move that can be timed counts, whatever the profile says
			}
			require.ErrorIs(t, Commission(recloser, b, func(string) {}), errLandsLate, "%v, %v", stated, trip)
		}
	}
}

// unevenBench takes a second over some moves, by their number and their group, and a tenth over the others.
type unevenBench struct {
	farBench
	moves  *int
	isSlow func(move int, to plan.Group) bool
}

func (b unevenBench) Do(command device.Command) device.Answer {
	if command.Op == device.Select {
		*b.moves++
		b.Fail(model.Failures{Writes: model.WritesSlow, Delay: 100 * ms})
		if b.isSlow(*b.moves, command.Group) {
			b.Fail(model.Failures{Writes: model.WritesSlow, Delay: time.Second})
		}
	}
	return b.farBench.Do(command)
}

func TestARelayWhoseMovesDifferIsJudgedByItsSlowest(t *testing.T) {
	for name, isSlow := range map[string]func(int, plan.Group) bool{
		"there":       func(_ int, to plan.Group) bool { return to == 2 },
		"back":        func(_ int, to plan.Group) bool { return to == 1 },
		"every third": func(move int, _ plan.Group) bool { return move%3 == 0 },
	} {
		for _, trip := range []time.Duration{10 * ms, 50 * ms, 200 * ms} {
			for _, stated := range []time.Duration{0, time.Second} {
				b := unevenBench{newFarBench(model.Path{}, trip, 1250*ms), new(int), isSlow}
				b.stated = stated
				require.ErrorIs(t, Commission(recloser, b, func(string) {}), errLandsLate, "%s, %v, %v", name, trip, stated)
				b.selectTimeout = 500 * ms
				require.NoError(t, Commission(recloser, b, func(string) {}), "%s, %v, %v", name, trip, stated)
			}
		}
	}
}

func TestARelayThatIsSlowOnlyToAnotherGroupIsJudgedByThatMove(t *testing.T) {
	const symptom = "it passed, though a write can land after the write bound"
	bugtest.Open(t, symptom)
	spec := recloser
	spec.Others = 2
	b := unevenBench{newFarBench(model.Path{}, 50*ms, 1250*ms), new(int), func(_ int, to plan.Group) bool { return to == 3 }}
	installed := b.Spec()
	installed.Groups = make([]model.Group, 3)
	b.Load(installed)
	require.Error(t, Commission(spec, b, func(string) {}), symptom)
}
