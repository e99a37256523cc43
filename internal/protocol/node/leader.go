package node

import (
	"cmp"
	"strconv"
	"strings"
	"time"
)

// KnownLeader is the leader that a relay or a site follows in one zone.
type KnownLeader struct {
	Zone, Agents int
	Term         uint64
	// Leader is zero until one is known.
	Leader ID
	// keptEpoch is the last that was stored. keptAt is when Keep last did that.
	keptEpoch uint64
	keptAt    Time
}

// keepEvery spares the disk: a busy zone has many epochs in a second.
const keepEvery = time.Minute

// Admit reports whether a message of this term from this node is the leader's. A new leader
// must show a certificate of its own term, so no agent can claim the part on its own key. No life of the node follows a lower term than the last did.
func (a *KnownLeader) Admit(cfg *Config, from ID, term uint64, proof *Certificate) bool {
	if term > a.Term && term >= cfg.Memory.Get(a.fact("last_term")) && proof != nil && proof.Term == term && from == Agent(a.Zone, proof.Leader) &&
		proof.Verify(cfg.Keys, cfg.Plan, a.Zone, a.Agents) {
		a.Term, a.Leader, a.keptEpoch = term, from, proof.Epoch
		cfg.Memory.Set(a.fact("first_term"), cmp.Or(a.First(cfg), term))
		cfg.Memory.Set(a.fact("last_term"), term)
		cfg.Memory.Set(a.fact("last_epoch"), proof.Epoch)
	}
	return term == a.Term && from == a.Leader
}

// First is the first term that any life of the node has followed in the zone, or 0. It marks a zone
// that has run, outside its agents' disks.
func (a *KnownLeader) First(cfg *Config) uint64 { return cfg.Memory.Get(a.fact("first_term")) }

// Keep stores now and then the epoch that the node has reached.
func (a *KnownLeader) Keep(now Time, cfg *Config, epoch uint64) {
	if epoch > a.keptEpoch && (a.keptAt == 0 || now >= a.keptAt+keepEvery) {
		cfg.Memory.Set(a.fact("last_epoch"), epoch)
		a.keptEpoch, a.keptAt = epoch, now
	}
}

// Known is the last term that any life of the node has followed, and an epoch that the zone has reached. Disks that lack them are old.
func (a *KnownLeader) Known(cfg *Config, reached uint64) (term, epoch uint64) {
	return cmp.Or(a.Term, cfg.Memory.Get(a.fact("last_term"))), max(reached, cfg.Memory.Get(a.fact("last_epoch")))
}

// IsOfALog reports whether a fact says how far a zone's log has gone.
func (f Fact) IsOfALog() bool {
	return strings.HasPrefix(string(f), "last_term_") || strings.HasPrefix(string(f), "last_epoch_")
}

func (a *KnownLeader) fact(name string) Fact { return Fact(name + "_in_zone_" + strconv.Itoa(a.Zone)) }
