package record

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
)

// Ending says when the deployment revoked or retired an agent's key.
type Ending struct {
	Key keys.Point `json:"key"`
	At  time.Time  `json:"at"`
}

// outlives reports whether a header's key had ended before some day. The record has no say in that.
//
// Lines count as `unsigned` if their key was revoked or retired more than a day before their file began. Only running agents
// know that time, and earlier versions did not keep it.
//
//reference:record Edits
func outlives(endings []Ending, head *line, day time.Time) bool {
	return slices.ContainsFunc(endings, func(e Ending) bool { return e.Key == head.Header.Signer.Key && day.After(e.At.Add(reloadTakes)) })
}
