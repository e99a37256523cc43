package sunspec

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A trial's times leave each timer a second's leeway, and half a second more for the request that looks at it.
const (
	trialSeconds, lastTrialSeconds = 6, 2
	leeway                         = time.Second
	lookAfter                      = leeway + 500*time.Millisecond
)

// timer is what has been seen of a revert timer. Model 123 does not say what restarts one, and no point shows what one reverts.
type timer struct {
	tested bool
	fault  error
}

var errSpoiled = errors.New("the test of the revert timer was disturbed, or requests_per_s is too low for it")

// ProveTimer writes a revert time alone and reads it back, unless that has been done. Otherwise a
// device that ignores the time would be left under a limit for good. CanLimit tells the result.
func (v *Inverter) ProveTimer(revert time.Duration, read func() error) error {
	if v.timeKept {
		return nil
	}
	if err := v.write([]setting{{limits[v.controls()].revert, uint16(revert / time.Second), true}}); err != nil {
		return err
	}
	if err := read(); err != nil {
		return err
	}
	if v.timeKept = v.Revert() == revert; !v.timeKept {
		v.limitTimer.fault = errors.New("the device does not keep the revert time that is written")
	}
	return nil
}

// Slightest is the least that the inverter can be limited. CanLimit must hold.
func (v *Inverter) Slightest() Restriction {
	full := v.full(v.controls())
	return Restriction{Limit: (full - 1) / full}
}

// Untested returns the trial that must come before a limit or a disconnection, if any must. A timer that is
// already holding the inverter back is left alone, since a promise rests on it.
func (v *Inverter) Untested(off bool) (trial Restriction, due bool) {
	timed, _ := v.restrictions()
	if slightest := v.Slightest(); !v.limitTimer.tested && timed.Limit >= slightest.Limit && !timed.Off {
		return slightest, true
	}
	return Restriction{Off: true}, off && !v.connTimer.tested && !timed.Off
}

// Witness watches a trial read back, outlast its time when it is written again, and end by itself.
// CanLimit or CanDisconnect tells the result.
func (v *Inverter) Witness(trial Restriction, waitUntil func(time.Time) error) error {
	result, settings := &v.limitTimer, v.limitSettings
	if trial.Off {
		result, settings = &v.connTimer, v.connSettings
	}
	began := time.Now()
	for _, stage := range []struct {
		seconds uint16
		// lookAt counts from the first write. Without it, the look comes once the timer must have ended.
		lookAt time.Duration
		fault  string
	}{
		{trialSeconds, trialSeconds * time.Second / 2, "what is written does not read back"},
		{trialSeconds, trialSeconds*time.Second + lookAfter, "writing again does not restart the revert timer"},
		{lastTrialSeconds, 0, "the revert timer reverts nothing"},
	} {
		written, writtenAt, lasts := settings(trial, stage.seconds), time.Now(), time.Duration(stage.seconds)*time.Second
		if err := v.write(written); err != nil {
			return err
		}
		stays, lookAt := stage.lookAt != 0, began.Add(stage.lookAt)
		if !stays {
			lookAt = time.Now().Add(lasts + lookAfter)
		}
		if err := waitUntil(lookAt); err != nil {
			return err
		}
		shown, err := v.shows(trial, written)
		switch {
		case err != nil:
			return err
		case shown == stays:
		case stays && time.Since(writtenAt) > lasts-leeway:
			return errSpoiled
		default:
			result.fault = errors.New(stage.fault)
			return v.write(settings(None, 0))
		}
	}
	result.tested = true
	return nil
}

// shows reads the controls, and reports whether they hold a trial as it was written. Anybody else's restriction spoils the test.
func (v *Inverter) shows(trial Restriction, written []setting) (bool, error) {
	controls := v.polled[len(v.polled)-1]
	found, err := v.read(controls)
	if err != nil {
		return false, err
	}
	points := found[controls.model]
	v.last[controls.model] = points
	shown := !slices.ContainsFunc(written, func(s setting) bool { return points[s.offset] != s.value && !s.spares(points) })
	timed, owned := v.restrictions()
	if shown && controls.model == modelDERControls {
		owned = v.hasSetPoint() // a trial that outlives its countdown looks like an owner's limit
	}
	if owned || !shown && (timed.Off || timed.Limit < 1 && !trial.Off) {
		return false, fmt.Errorf("%w: its owner has restricted it", errSpoiled)
	}
	return shown, nil
}
