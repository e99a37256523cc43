package model

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// schedule is a device's time, and what it has undertaken to do.
type schedule struct {
	now   time.Duration
	tasks timeline.Agenda[func()]
}

func (s *schedule) after(delay time.Duration, do func()) { s.tasks.Add(s.now+delay, do) }
