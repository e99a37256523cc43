package commands

import (
	"fmt"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // a control room's machine may have no table of zones
)

// userClock reads times as people write them. It never takes the machine's own zone, which on a server is seldom theirs.
type userClock struct {
	now time.Time
	// zone is the name of the one that they have given, if any.
	zone string
}

func parseAny(text string, layouts ...string) (time.Time, bool) {
	for _, layout := range layouts {
		if at, err := time.Parse(layout, text); err == nil {
			return at, true
		}
	}
	return time.Time{}, false
}

func (c userClock) read(given string) (time.Time, error) {
	const minutes, seconds = "2006-01-02T15:04", "2006-01-02T15:04:05"
	if wait, err := time.ParseDuration(given); err == nil && strings.HasPrefix(given, "+") {
		return c.now.Add(wait), nil
	}
	text := strings.Replace(strings.ToUpper(strings.TrimSpace(given)), " ", "T", 1)
	if at, zoned := parseAny(text, seconds+"Z07:00", minutes+"Z07:00", seconds+"Z0700", minutes+"Z0700"); zoned {
		return at, nil
	}
	wall, read := parseAny(text, seconds, minutes, "15:04:05", "15:04")
	zone, err := time.LoadLocation(strings.TrimPrefix(c.zone, ":"))
	switch {
	case !read:
		return wall, fmt.Errorf("%q is not a time such as 2030-05-01T06:00-07:00, 06:00 or +2h", given)
	case c.zone == "":
		return wall, fmt.Errorf("%q has no time zone; give --time-zone, such as America/Los_Angeles, or write it as in 2030-05-01T06:00-07:00", given)
	case err != nil:
		return wall, fmt.Errorf("%q is not a time zone such as America/Los_Angeles or UTC; give one with --time-zone", c.zone)
	case wall.Year() != 0:
		return onlyInstant(wall, zone)
	}
	year, month, day := c.now.In(zone).Date()
	at, err := onlyInstant(wall.AddDate(year, int(month)-1, day-1), zone)
	if err == nil && at.Before(c.now) {
		err = fmt.Errorf("%s has passed today in %s, and could mean today or tomorrow; give its date, as in %s", given, zone, at.AddDate(0, 0, 1).Format(minutes))
	}
	return at, err
}

// onlyInstant returns the one at which a zone's clocks show what wall does in UTC. As they are put forward or back, there are none or two.
func onlyInstant(wall time.Time, zone *time.Location) (time.Time, error) {
	var instants []time.Time
	for _, days := range []int{-1, 1} {
		_, offset := wall.AddDate(0, 0, days).In(zone).Zone()
		at := wall.Add(-time.Duration(offset) * time.Second).In(zone)
		if _, then := at.Zone(); then == offset && !slices.ContainsFunc(instants, at.Equal) {
			instants = append(instants, at)
		}
	}
	if len(instants) != 1 {
		return wall, fmt.Errorf("the clocks of %s change around %s, and skip or repeat it; write it with its offset, as in 2030-05-01T06:00-07:00", zone, wall.Format(time.DateTime))
	}
	return instants[0], nil
}
