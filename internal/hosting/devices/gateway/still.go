package gateway

import (
	"errors"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// longestStill is far longer than the voltages, frequency and energy of a live inverter all keep their values.
const longestStill = 10 * time.Second

var (
	errStill     = errors.New("none of its registers changes, so they may be a logger's stored ones: give direct = true if there is no logger")
	errUnstirred = errors.New("none of its registers has changed yet")
)

// checkAge says why the last reading may be a stored one.
//
// Without `direct`, an inverter is believed only for 10 s after any of its registers has changed. Its site otherwise counts at
// nameplate. One that may be limited is also believed for its first 10 s, since its limit counts only once that reads back.
//
//reference:devices Inverters
func (s *SiteDriver) checkAge() error {
	switch {
	case s.device.Direct || time.Since(s.inverter.Stirred()) <= longestStill:
	case time.Since(s.levels.found) > longestStill:
		return errStill
	case s.levels.site.Control != plan.Permit:
		return errUnstirred
	}
	return nil
}
