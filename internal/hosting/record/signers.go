package record

import (
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A certificate outlasts the keys that signed it, so each agent keeps every key that its zone's agents have had.
// It may have missed some, as a new machine has. The list of revoked keys shows that, and only later certificates are then judged.

// verifier spares the searches that come together from checking one certificate again.
var verifier = keys.NewVerifier(64)

// Keys are what an agent has been told of.
type Keys struct {
	Accepted []keys.Public
	Revoked  keys.Revoked
	// Unlisted says that the deployment is older than its list of revoked keys.
	Unlisted bool
	// Losses are its restores. Keys that were made between a backup and its restore are in neither list.
	Losses []Loss
	// Endings are those of the zone's revoked keys.
	Endings []Ending
}

// Signers are the keys of a zone's agents, past and present.
type Signers struct {
	Agents int           `json:"agents"`
	Keys   []keys.Public `json:"keys"`
	// Missed counts the revoked keys that are not among them. None of those signed after Since.
	Missed int       `json:"missed,omitzero"`
	Since  time.Time `json:"since,omitzero"`
}

func (s *Signers) add(key keys.Public) {
	if !slices.Contains(s.Keys, key) {
		s.Keys = append(s.Keys, key)
	}
}

func (s *Signers) learn(now time.Time, zone *plan.Zone, told Keys) {
	agents, had, missed := node.Agents(zone), keys.Revoked{}, 0
	for _, key := range told.Accepted {
		if slices.Contains(agents, key.ID) {
			s.add(key)
		}
	}
	for _, key := range s.Keys {
		had.Add(key)
	}
	for _, id := range agents {
		for _, revoked := range told.Revoked[id] {
			if !slices.Contains(had[id], revoked) {
				missed++
			}
		}
	}
	if missed > s.Missed || (told.Unlisted && s.Agents == 0) {
		s.Since = now
	}
	s.Agents, s.Missed = zone.Agents, max(missed, s.Missed)
}

// Join adds what another agent knows.
func (s *Signers) Join(other Signers) {
	if other.Agents == 0 {
		return
	}
	if s.Agents == 0 || other.Since.Before(s.Since) {
		s.Agents, s.Since = other.Agents, other.Since
	}
	for _, key := range other.Keys {
		s.add(key)
	}
}

// Verify reports whether any key of that agent made a signature.
func (s *Signers) Verify(agent node.ID, message []byte, signature node.Signature) bool {
	for _, key := range slices.Backward(s.Keys) {
		if key.ID == agent && verifier.Verify(key.Signing, message, signature) {
			return true
		}
	}
	return false
}

// knowsAll reports whether every key that can have signed at a time is among them.
func (s *Signers) knowsAll(at time.Time) bool { return s.Agents != 0 && !at.Before(s.Since) }

// Admits reports whether a header's key is among them, or may be one that they have missed.
func (s *Signers) Admits(head *Line, zone int) bool {
	return !s.knowsAll(head.At) || Keys{Accepted: s.Keys}.Admits(head, zone)
}

// Refute reports whether a certificate, signed at about that time, is not as a majority signed it.
//
// A certificate is not verified if its keys may be missing. That applies to what was signed before the folders began to keep
// keys, if a key was retired by then or the deployment is older than f9ef0a8. In a folder with no `context`, only a malformed
// signature is noticed.
//
//reference:record Edits
func (s *Signers) Refute(c *Certificate, zone int, signed time.Time) bool {
	if c == nil || !s.knowsAll(signed) {
		return false
	}
	var digest node.Digest
	decoded := node.Certificate{Epoch: c.Epoch, Term: c.Term, Leader: c.Leader}
	intact := decodeHex(digest[:], c.Plan) && decodeHex(decoded.Entry[:], c.Entry)
	for _, group := range c.Groups {
		decoded.Groups = append(decoded.Groups, plan.Group(group))
		intact = intact && int(plan.Group(group)) == group
	}
	for _, agent := range slices.Sorted(maps.Keys(c.Signatures)) {
		signature := node.AgentSignature{Agent: agent}
		intact = decodeHex(signature.Signature[:], c.Signatures[agent]) && intact
		decoded.Signatures = append(decoded.Signatures, signature)
	}
	return !intact || !decoded.Verify(s, digest, zone, s.Agents)
}

// decodeHex reports whether the text fills exactly those bytes.
func decodeHex(into []byte, text string) bool {
	raw, err := hex.DecodeString(text)
	copy(into, raw)
	return err == nil && len(raw) == len(into)
}
