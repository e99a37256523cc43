package node

import "time"

// TimeOfDay is what an agent's driver makes of the clocks that it hears.
type TimeOfDay struct {
	// Sure is a time that has surely come. It is zero while the clocks are in doubt.
	Sure time.Time
	// ByAgents is what Sure would be, while the agents agree but have yet to listen long enough for an API's clock. It is otherwise zero.
	ByAgents time.Time
	// Latest is the latest that it may be, by any clock that has not been outvoted.
	Latest time.Time
	// Likely is the time on which most of them agree.
	Likely time.Time
}

// Order is an operator's order for a mode, as an epoch leaves it. The retained record keeps it in this form.
type Order struct {
	// Began and Count name the log, and the place in it of the last change to the order. A repeat has the same two.
	Began uint64 `json:"began"`
	Count uint64 `json:"count"`
	// ID and Edition are those of a standing order. The second tells apart the orders that have had one id.
	ID      string `json:"id,omitempty"`
	Edition uint64 `json:"edition,omitempty"`
	// Mode is the one that was ordered.
	Mode string `json:"mode"`
	// State is plain for an order with no id. A standing order is scheduled, started, cancelled, or ended by its time.
	State OrderState `json:"state"`
	// From and Until are its start and its end, if it has them.
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// Given and Cancelled each have `by`, `reason` and `at`, which is by the API's clock, or by its zones' if that is wrong.
	Given     Deed `json:"given"`
	Cancelled Deed `json:"cancelled,omitzero"`
	// Key, in an order with no id, is as in an act.
	Key uint64 `json:"key,omitzero"`
}

// Deed says who did something, why, and when by the API's clock.
type Deed struct {
	By     string    `json:"by,omitempty"`
	Reason string    `json:"reason,omitempty"`
	At     time.Time `json:"at,omitzero"`
}

// OrderState is how far an order has got in one zone.
type OrderState string

// An order with no ID is only ever plain, and the next such replaces it.
const (
	OrderPlain     OrderState = "plain"
	OrderScheduled OrderState = "scheduled"
	OrderStarted   OrderState = "started"
	OrderCancelled OrderState = "cancelled"
	OrderEnded     OrderState = "ended"
)

// FromMillis is the time of so many milliseconds since 1970, or the zero time for 0.
func FromMillis(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return Bounded(time.UnixMilli(ms).UTC())
}

// Bounded is the nearest time whose year has four digits in UTC, as JSON demands.
func Bounded(at time.Time) time.Time {
	switch year := at.UTC().Year(); {
	case year < 0:
		return time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)
	case year > 9999:
		return time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
	}
	return at
}
