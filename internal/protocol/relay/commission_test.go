package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

func TestCommissioningLeavesARelayOnTheModesGroupThatItFound(t *testing.T) {
	spec := threeGroups
	spec.Others = 1
	for _, c := range []struct {
		keepsGroup bool
		fallback   plan.Group
		err        string
	}{{}, {keepsGroup: true, err: "came up on group 1"}, {fallback: 3, err: "put it on group 4 by hand"}} {
		b := newModelBench(c.keepsGroup, 5*time.Second)
		entered := b.Spec()
		entered.Groups, entered.Start = append(entered.Groups, model.Group{Fallback: c.fallback}), 4
		b.Load(entered)
		if err := Commission(spec, b, func(string) {}); c.err == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, c.err)
		}
		require.Equal(t, c.fallback == 0, b.Read().Group == 4)
	}
}

func TestAModesGroupThatFallsBackGetsNoPass(t *testing.T) {
	spec, b := threeGroups, newModelBench(false, 5*time.Second)
	entered := b.Spec()
	spec.Others, entered.Groups = 2, append(entered.Groups, model.Group{}, model.Group{Fallback: 3})
	b.Load(entered)
	require.ErrorContains(t, Commission(spec, b, func(string) {}), "on group 3 and not 5")
}

// mortalBench keeps a note, and is killed once it has given a number of commands.
type mortalBench struct {
	modelBench
	commands int
	note     plan.Group
}

func (b *mortalBench) Do(command device.Command) device.Answer {
	answer := b.modelBench.Do(command)
	if b.commands--; b.commands == 0 {
		panic(b)
	}
	return answer
}

func (b *mortalBench) Left() (plan.Group, string) { return b.note, "the note" }

func (b *mortalBench) Leave(home plan.Group) func(bool) {
	b.note = home
	return func(back bool) {
		if back {
			b.note = plan.Inactive
		}
	}
}

func TestNoTestTakesTheGroupThatAKilledOneLeftForTheRelaysMode(t *testing.T) {
	spec := threeGroups
	spec.Others = 2
	commission := func(b *mortalBench) (killed bool, err error) {
		defer func() { killed = recover() == b }()
		return false, Commission(spec, b, func(string) {})
	}
	stranded := 0
	for commands := 1; ; commands++ {
		b := &mortalBench{modelBench: newModelBench(false, 5*time.Second), commands: commands}
		entered := b.Spec()
		entered.Groups = append(entered.Groups, model.Group{}, model.Group{})
		b.Load(entered)
		killed, err := commission(b)
		if b.SleepUntil(b.Now() + time.Minute); killed && b.Read().Group != spec.Default {
			stranded++
			_, err = commission(b)
			require.ErrorContains(t, err, "put it on group 3 by hand")
			b.Do(device.Command{Op: device.Select, Group: spec.Default, By: node.Never})
			b.SleepUntil(b.Now() + time.Minute)
		}
		if killed {
			_, err = commission(b)
		}
		require.NoError(t, err)
		require.Equal(t, []plan.Group{spec.Default, plan.Inactive}, []plan.Group{b.Read().Group, b.note})
		if !killed {
			break
		}
	}
	require.NotZero(t, stranded)
}

// darkBench is a relay whose port is found only a while after its protection is up.
type darkBench struct {
	modelBench
	hidden time.Duration
	// known says that the bench can tell how long it was not looking.
	known bool
}

func (b darkBench) Do(command device.Command) device.Answer {
	if b.Up() {
		return b.modelBench.Do(command)
	}
	b.Advance(b.Due() + b.hidden)
	return device.Answer{}
}

func (b darkBench) AwayAt(node.Time) node.Time {
	if b.known {
		return b.Now() - b.hidden
	}
	return b.Now()
}

func TestALateLookAtAPowerUpPassesNothing(t *testing.T) {
	require.NoError(t, Commission(threeGroups, darkBench{newModelBench(false, 5*time.Second), 100 * ms, true}, func(string) {}))
	require.ErrorIs(t, Commission(threeGroups, darkBench{newModelBench(true, 5*time.Second), 1100 * ms, true}, func(string) {}), errLate)
}

// Its port turns every call down until the timer has hidden where it came up. Only a person at the panel can see that.
func TestAPortThatComesUpLateHidesNoWrongGroup(t *testing.T) {
	bugtest.Open(t, "An error is expected but got nil")
	require.Error(t, Commission(threeGroups, darkBench{newModelBench(true, 5*time.Second), 1100 * ms, false}, func(string) {}))
}

// unpluggedBench is a relay whose link drops for a while, each time that its power is to be cut.
type unpluggedBench struct {
	modelBench
	backAt *node.Time
	// witnessed says that a connection to it outlasts that.
	witnessed bool
}

func (b unpluggedBench) CyclePower()    { *b.backAt = b.Now() + 2500*ms }
func (b unpluggedBench) StayedUp() bool { return b.witnessed }

func (b unpluggedBench) Do(command device.Command) device.Answer {
	if b.Now() < *b.backAt {
		return device.Answer{}
	}
	return b.modelBench.Do(command)
}

func TestALinkThatDropsDoesNotPassForAPowerCut(t *testing.T) {
	require.ErrorIs(t, Commission(threeGroups, unpluggedBench{newModelBench(true, 5*time.Second), new(node.Time), true}, func(string) {}), errNotCut)
}

// It does not speak DNP3, and takes no second connection or is behind a converter. Every answer is then that of a power cut.
func TestALinkThatDropsUnwitnessedDoesNotPassForAPowerCut(t *testing.T) {
	bugtest.Open(t, "An error is expected but got nil")
	require.Error(t, Commission(threeGroups, unpluggedBench{newModelBench(true, 5*time.Second), new(node.Time), false}, func(string) {}))
}

// oneTimerBench is a relay whose timer is not restarted by a change between leased groups.
type oneTimerBench struct {
	modelBench
	shown *plan.Group
}

func (b oneTimerBench) Do(command device.Command) device.Answer {
	if leased := b.Read().Group < 3; command.Op == device.Select {
		if *b.shown = command.Group; leased && command.Group < 3 {
			command.Op = device.Read
		}
	}
	answer := b.modelBench.Do(command)
	if answer.Reading != nil && answer.Reading.Group < 3 {
		answer.Reading.Group = *b.shown
	}
	return answer
}

func TestAChangeOfGroupMustRestartTheTimer(t *testing.T) {
	err := Commission(threeGroups, oneTimerBench{newModelBench(false, 5*time.Second), new(plan.Group)}, func(string) {})
	require.ErrorContains(t, err, "just short of the timeout after a change of group")
}

// storeBench is behind a converter that answers from its store while the relay has no power.
type storeBench struct {
	modelBench
	stored *device.Answer
}

func (b storeBench) Do(command device.Command) device.Answer {
	if answer := b.modelBench.Do(command); answer.Reading != nil {
		*b.stored = answer
	}
	return *b.stored
}

func TestAConverterThatAnswersForADeadRelayGetsNoPass(t *testing.T) {
	err := Commission(threeGroups, storeBench{newModelBench(false, 5*time.Second), new(device.Answer)}, func(string) {})
	require.ErrorContains(t, err, "without being seen to lose power")
}

// expiringBench is behind a converter that fails writes while the relay has no power, and answers reads from its store for a time.
type expiringBench struct {
	modelBench
	keeps    time.Duration
	stored   **device.Reading
	storedAt *node.Time
}

func (b expiringBench) Do(command device.Command) device.Answer {
	answer := b.modelBench.Do(command)
	if answer.Reading != nil {
		*b.stored, *b.storedAt = answer.Reading, b.Now()
	} else if b.Now() < *b.storedAt+b.keeps {
		answer.Reading = *b.stored
	}
	return answer
}

func TestAConverterWhoseStoreExpiresGetsNoPass(t *testing.T) {
	commission := func(keeps time.Duration) error {
		return Commission(threeGroups, expiringBench{newModelBench(false, 5*time.Second), keeps, new(*device.Reading), new(node.Time)}, func(string) {})
	}
	require.NoError(t, commission(0))
	for _, keeps := range []time.Duration{3 * time.Second, 300 * ms} {
		require.ErrorContains(t, commission(keeps), "stored")
	}
}

// doubtedBench is a relay that takes writes and gives no reading for a while, each time that its power is to be cut.
type doubtedBench struct{ unpluggedBench }

func (b doubtedBench) Do(command device.Command) device.Answer {
	answer := b.modelBench.Do(command)
	if b.Now() < *b.backAt {
		answer.Reading, answer.Doubt = nil, device.OutOfService
	}
	return answer
}

func TestASpellOfDoubtDoesNotPassForAPowerCut(t *testing.T) {
	b := doubtedBench{unpluggedBench{modelBench: newModelBench(true, 5*time.Second), backAt: new(node.Time)}}
	require.ErrorIs(t, Commission(threeGroups, b, func(string) {}), errNotCut)
}
