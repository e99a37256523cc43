package query

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
)

func TestAPartialPeriodSaysThatItWasOfTheOtherFastTrip(t *testing.T) {
	kept := record.Terms{Standing: achieved.Standing{Ordered: plan.FastTrip, Gives: plan.FastTrip}.With(achieved.Of("R2", achieved.Bypassed, "was bypassed", ""))}
	s := logState{Ordered: plan.FastTrip, Mode: plan.FastTrip, Terms: &kept}
	require.Len(t, s.period(nil).Exceptions, 1)
	s.Ordered = plan.HeadAlone
	p := s.period(nil)
	require.Equal(t, []string{plan.HeadAlone, achieved.Partial}, []string{p.Ordered, p.Achieved})
	require.Contains(t, fmt.Sprint(p.Exceptions), "still on their groups for fast-trip")
}

func TestAZoneThatHasYetToFindItsModeIsNotSaidToBeOrderedNormal(t *testing.T) {
	s := logState{Phase: record.ModeUnknown, Under: []record.Order{{ID: "fire", Mode: plan.FastTrip}}}
	require.Equal(t, record.ModeUnknown, s.period(nil).Ordered)
	var stay Stay
	(&query{InForce: &record.Certificate{Phase: record.ModeUnknown}}).judgeMode(&stay)
	require.Equal(t, record.ModeUnknown, stay.OrderedMode)

	s.Ordered = plan.FastTrip
	require.Equal(t, plan.FastTrip, s.period(nil).Ordered)
}
