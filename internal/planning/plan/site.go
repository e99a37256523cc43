package plan

// Level is a band of a site's output, from 0 (disconnected) up to its nameplate.
// For a transfer, 0 is the normal position and 1 is either position.
type Level uint8

// Control says how far a site can be relied on.
type Control string

// The controls.
const (
	// Permit sites wait for a permit before they rise past their cap.
	Permit Control = "permit"
	// Nameplate sites cannot wait, and always count at full size.
	Nameplate Control = "nameplate"
	// Report sites cannot wait, and are believed.
	Report Control = "report"
	// Switched is for a transfer or an island in a zone that has modes. It closes only on a logged
	// permit, and never frees itself.
	Switched Control = "switch"
)

// FullOutput is a site's nameplate, in the unit of Status.Output.
const FullOutput = 1000

// Hysteresis is how far below a band's top the output must be before a site drops into it.
const Hysteresis = 30

// Site is a source or a transfer: anything that moves a zone's currents and has a cap.
type Site struct {
	// Index is the site's place in Plan.Sites.
	Index    int     `json:"index"`
	Name     string  `json:"name"`
	Transfer bool    `json:"transfer,omitempty"`
	Control  Control `json:"control"`
	// KVA is a source's size, of which outputs are thousandths. Released plans do not say.
	KVA float64 `json:"kva,omitempty"`
	// Island marks the Transfer that is an island's boundary.
	Island bool `json:"island,omitempty"`
	// Bands[l-1] is the highest output at level l. The last is FullOutput.
	Bands []uint16 `json:"bands"`
	// Zones are those that it reports to.
	Zones []int `json:"zones"`
	// Refused, if set, says why no settings can cover a transfer. It never moves, whatever its cap.
	Refused string `json:"refused,omitempty"`
}

// Status is what a site would do if nothing held it back. A transfer that is wanted or in
// force is Connected, with FullOutput.
type Status struct {
	Connected bool `json:"connected"`
	// Output is in thousandths of nameplate; charging is negative.
	Output int16 `json:"output"`
}

// Size is the output's, whether it charges or discharges.
func (s Status) Size() int { return max(int(s.Output), -int(s.Output)) }

// Top is the level that restricts nothing.
func (s *Site) Top() Level { return Level(len(s.Bands)) }

// Wish is the level that a status needs, given the level wished before.
func (s *Site) Wish(before Level, status Status) Level {
	if !status.Connected {
		return 0
	}
	size := status.Size()
	for l := Level(1); l < s.Top(); l++ {
		room := int(s.Bands[l-1]) - size
		if room >= Hysteresis || room >= 0 && l >= before {
			return l
		}
	}
	return s.Top()
}

// Limited is what the site does under a cap.
func (s *Site) Limited(status Status, limit Level) Status {
	if limit == 0 || !status.Connected || s.Refused != "" {
		return Status{}
	}
	top := int16(s.Bands[limit-1])
	return Status{Connected: true, Output: max(-top, min(top, status.Output))}
}
