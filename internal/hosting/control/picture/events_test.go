package picture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func flood(log *Log, zone int, at time.Time) {
	for range keptPerZone {
		log.add(zone, &Event{At: at, Kind: "status"})
	}
}

func TestAZonesNotableEventsOutlastItsRoutineOnes(t *testing.T) {
	log, zone := NewLog(2), 1
	log.add(0, &Event{Kind: "held", Notable: true})
	log.add(zone, &Event{Kind: "held", Notable: true})
	log.add(zone, &Event{Kind: "transfer", Notable: true, Echo: true})
	flood(log, zone, time.Now())
	page, _ := log.Read(Filter{Zone: &zone, Notable: true})
	require.Len(t, page.Events, 2)
	page, _ = log.Read(Filter{Notable: true})
	require.Len(t, page.Events, 2, "an echo is only in its zone's list")
}

func TestAnExportKnowsWhatOnlyAZonesOwnListHad(t *testing.T) {
	log, zone, at := NewLog(2), 1, time.Now().Add(time.Minute)
	log.add(zone, &Event{At: at, Kind: "status", Echo: true})
	flood(log, zone, at.Add(time.Hour))
	events, whole := log.Between(&zone, at.Add(-time.Second), at.Add(time.Second))
	require.True(t, len(events) == 1 || !whole.Before(at), "the event is gone, with no gap")
}

func TestAReaderFromALifeWithALaterClockIsToldOfAGap(t *testing.T) {
	log := NewLog(1)
	log.add(0, &Event{Kind: "released"})
	page, _ := log.Read(Filter{After: time.Now().Add(time.Hour).UnixMicro()})
	require.True(t, page.Gap)
	require.Len(t, page.Events, 1)
}

func TestNoTimeBeforeAStepOfTheClockIsVouchedFor(t *testing.T) {
	for _, step := range []time.Duration{0, time.Hour, -time.Hour} {
		log, began := NewLog(1), time.Now().Round(0)
		log.watchClock(began, 0)
		log.add(0, &Event{At: began, Kind: "switched"})
		now := began.Add(time.Minute + step)
		log.watchClock(now, time.Minute)
		events, whole := log.Between(nil, began.Add(-time.Second), began.Add(time.Second))
		require.Equal(t, step != 0, events[0].Doubt != "")
		require.Equal(t, step != 0, !whole.Before(now))
	}
}
