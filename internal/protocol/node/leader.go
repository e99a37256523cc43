package node

import (
	"cmp"
	"strconv"
)

// KnownLeader is the leader that a relay or a site follows in one zone.
type KnownLeader struct {
	Zone, Agents int
	Term         uint64
	// Leader is zero until one is known.
	Leader ID
}

// Admit reports whether a message of this term from this node is the leader's. A new leader
// must show a certificate of its own term, so no agent can claim the part on its own key.
func (a *KnownLeader) Admit(cfg *Config, from ID, term uint64, proof *Certificate) bool {
	if term > a.Term && proof != nil && proof.Term == term && from == Agent(a.Zone, proof.Leader) &&
		proof.Verify(cfg.Keys, cfg.Plan, a.Zone, a.Agents) {
		a.Term, a.Leader = term, from
		cfg.Memory.Set(a.firstFact(), cmp.Or(a.First(cfg), term))
	}
	return term == a.Term && from == a.Leader
}

// First is the first term that any life of the node has followed in the zone, or 0. It marks a zone
// that has run, outside its agents' disks.
func (a *KnownLeader) First(cfg *Config) uint64 { return cfg.Memory.Get(a.firstFact()) }

func (a *KnownLeader) firstFact() Fact { return Fact("first_term_in_zone_" + strconv.Itoa(a.Zone)) }
