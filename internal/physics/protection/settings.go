// Package protection models overcurrent relays: their curves, settings and timing.
package protection

// Curve names an inverse-time characteristic, such as "iec-si".
type Curve string

// Stage is a definite-time stage: it operates after DelayS at or above PickupA.
type Stage struct {
	PickupA float64 `json:"pickup_a"`
	DelayS  float64 `json:"delay_s"`
}

// Element is one directional overcurrent element, in primary amps. It operates at the
// earliest of its curve, its stages and its backstop. A zero PickupA turns it off.
type Element struct {
	Curve   Curve   `json:"curve"`
	PickupA float64 `json:"pickup_a"`
	TMS     float64 `json:"tms"`
	Stages  []Stage `json:"stages,omitempty"`
	// BackstopS is the longest that the element stays picked up before it operates.
	BackstopS float64 `json:"backstop_s"`
}

// Settings is one setting group. Forward is away from the substation in the normal topology.
type Settings struct {
	Phase         Element `json:"phase,omitzero"`
	Ground        Element `json:"ground,omitzero"`
	ReversePhase  Element `json:"reverse_phase,omitzero"`
	ReverseGround Element `json:"reverse_ground,omitzero"`
}
