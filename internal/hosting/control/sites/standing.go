package sites

import (
	"encoding/json"
)

// MarshalJSON gives null for a status that is not known. A request that stands is known though its switchgear cannot be read.
func (s Standing) MarshalJSON() ([]byte, error) {
	type plain Standing
	shown := struct {
		plain
		Connected *bool    `json:"connected"`
		Output    *float64 `json:"output"`
	}{plain: plain(s)}
	if s.Known || (s.Driven && s.Connected) {
		shown.Connected, shown.Output = &s.Connected, &s.Output
	}
	return json.Marshal(shown)
}
