package protection

import (
	"cmp"
	"errors"
	"fmt"
)

// MaxShots is the most trips before a recloser locks out.
const MaxShots = 8

// Reclosing is what a recloser does after a trip.
type Reclosing struct {
	// OpenS has the time that it stays open before each reclosure. It locks out at the trip after the last.
	OpenS []float64 `json:"open_s" toml:"open_s"`
	// Fast has an entry for each of the first shots, which replaces the `phase` or the `ground` element. The other shots use the group's
	// own.
	Fast []Shot `json:"fast,omitempty" toml:"fast,omitempty"`
}

// Shot replaces a group's forward elements for one trip. One that is off leaves the group's own.
type Shot struct {
	Phase  Element `json:"phase,omitzero"  toml:"phase,omitempty"`
	Ground Element `json:"ground,omitzero" toml:"ground,omitempty"`
}

// Shots is the number of trips to lockout.
func (s *Settings) Shots() int {
	if s.Reclosing == nil {
		return 1
	}
	return len(s.Reclosing.OpenS) + 1
}

// Recloses says whether the group closes again after a trip.
func (s *Settings) Recloses() bool { return s.Trips() && s.Shots() > 1 }

// FastShots is how many of the first shots have elements of their own.
func (s *Settings) FastShots() int {
	if s.Reclosing == nil {
		return 0
	}
	return len(s.Reclosing.Fast)
}

// Shot returns the settings in force after a number of trips, with no reclosing of their own.
func (s *Settings) Shot(trips int) Settings {
	shot := *s
	shot.Reclosing = nil
	if trips < s.FastShots() {
		fast := &s.Reclosing.Fast[trips]
		if fast.Phase.PickupA > 0 {
			shot.Phase = fast.Phase
		}
		if fast.Ground.PickupA > 0 {
			shot.Ground = fast.Ground
		}
	}
	return shot
}

func (r *Reclosing) validate() error {
	if shots := len(r.OpenS) + 1; shots > MaxShots || len(r.Fast) > shots {
		return fmt.Errorf("open_s gives %d shots; there may be %d at most, and no fewer than the %d fast ones", shots, MaxShots, len(r.Fast))
	}
	for _, seconds := range r.OpenS {
		if !(seconds > 0 && seconds <= 3600) {
			return errors.New("each of open_s must be above 0, and at most 3600")
		}
	}
	for i := range r.Fast {
		if err := cmp.Or(r.Fast[i].Phase.validate(), r.Fast[i].Ground.validate()); err != nil {
			return fmt.Errorf("fast shot %d: %w", i+1, err)
		}
	}
	return nil
}
