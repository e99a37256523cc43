package record

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
)

// Ending says by when the deployment had revoked or retired some of its agents' keys.
type Ending struct {
	Keys []keys.Print `json:"keys"`
	// At is zero if the time was not kept. The keys then vouch for no day.
	At time.Time `json:"at,omitzero"`
}

// UnmarshalJSON also reads the form that 8f8b5ee stored, with one whole key.
func (e *Ending) UnmarshalJSON(text []byte) error {
	type plain Ending
	stored := struct {
		*plain
		Key *keys.Point `json:"key"`
	}{plain: (*plain)(e)}
	err := json.Unmarshal(text, &stored)
	if stored.Key != nil {
		e.Keys = keys.SigningPrints(*stored.Key)
	}
	return err
}

// Outlives reports whether a header's key had ended before some day. The record has no say in that.
//
// Lines count as `unsigned` if their key was revoked or retired more than a day before their file began. If that time is not
// known, as for the keys that eb9f02d revoked, all of the key's lines do.
//
//reference:record Edits
func Outlives(endings []Ending, head *Line, day time.Time) bool {
	return slices.ContainsFunc(endings, func(e Ending) bool {
		return day.After(e.At.Add(reloadTakes)) && slices.Contains(e.Keys, keys.SigningPrints(head.Header.Signer.Key)[0])
	})
}
