package node

import (
	"cmp"
	"strconv"
	"strings"
	"time"
)

// Progress is a term that a node met at least Since ago, and the highest epoch that it had before it met another.
type Progress struct {
	Term, Epoch uint64
	Since       time.Duration
}

// progress is a Progress on the node's clock.
type progress struct {
	term, epoch uint64
	met         Time
}

// KnownLeader is the leader that a relay or a site follows in one zone.
type KnownLeader struct {
	Zone, Agents int
	Term         uint64
	// Leader is zero until one is known.
	Leader ID
	// keptEpoch is the last that was stored. keptAt is when Keep last did that.
	keptEpoch uint64
	keptAt    Time
	// storeAt is when what it has noted must be stored, or 0.
	storeAt Time
	// present is as of the last Keep, and before as of the last in another term.
	present, before progress
}

const (
	// keepEvery spares the disk: a busy zone has many epochs in a second.
	keepEvery = time.Minute
	// When a machine dies, thousands of nodes meet a new leader at once, and moves would queue behind their writes.
	// So a node that does nothing on that leader's word stores its term between once and twice storeAfter later.
	storeAfter = 250 * time.Millisecond
	// It does so at one of storeInstants, so that nodes which share a writer share its flushes too.
	storeInstants = 5
	// nextTerms is more than elections add between two leaders that a node hears of. A new log leaps further.
	nextTerms = 1000
)

// Admit reports whether a message of this term from this node is the leader's. A new leader
// must show a certificate of its own term, so no agent can claim the part on its own key. No life of the node follows a lower term than the last has stored.
func (a *KnownLeader) Admit(cfg *Config, from ID, term uint64, proof *Certificate) bool {
	if term > a.Term && term >= cfg.Memory.Get(a.fact("last_term")) && proof != nil && proof.Term == term && from == Agent(a.Zone, proof.Leader) &&
		proof.Verify(cfg.Keys, cfg.Plan, a.Zone, a.Agents) {
		sameLog := a.Term != 0 && term < a.Term+nextTerms
		a.before, a.present = a.present, progress{}
		a.Term, a.Leader, a.keptEpoch = term, from, proof.Epoch
		cfg.Memory.Set(a.fact("first_term"), cmp.Or(a.First(cfg), term))
		cfg.Memory.Note(a.fact("last_term"), term)
		cfg.Memory.Note(a.fact("last_epoch"), proof.Epoch)
		if !sameLog {
			cfg.Memory.StoreNotes()
		}
	}
	return term == a.Term && from == a.Leader
}

// First is the first term that any life of the node has followed in the zone, or 0. It marks a zone
// that has run, outside its agents' disks.
func (a *KnownLeader) First(cfg *Config) uint64 { return cfg.Memory.Get(a.fact("first_term")) }

// Keep stores a new term when that is due, and now and then the epoch that the node has reached. It returns when it is next due.
func (a *KnownLeader) Keep(now Time, cfg *Config, epoch uint64) Time {
	if a.present.met == 0 {
		a.present.term, a.present.epoch = a.Known(cfg, epoch)
		a.present.met = now
	}
	a.present.epoch = max(a.present.epoch, epoch)
	if epoch > a.keptEpoch && (a.keptAt == 0 || now >= a.keptAt+keepEvery) {
		cfg.Memory.Note(a.fact("last_epoch"), epoch)
		a.keptEpoch, a.keptAt = epoch, now
	}
	if a.storeAt != 0 && now >= a.storeAt {
		cfg.Memory.StoreNotes()
	}
	if !cfg.Memory.HasNotes() {
		a.storeAt = 0
		return Never
	}
	a.storeAt = cmp.Or(a.storeAt, now+storeAfter+time.Duration(cfg.Boot%storeInstants)*storeAfter/storeInstants)
	return a.storeAt
}

// Known is the last term that any life of the node has followed, and an epoch that the zone has reached. Disks that lack them are old.
func (a *KnownLeader) Known(cfg *Config, reached uint64) (term, epoch uint64) {
	return cmp.Or(a.Term, cfg.Memory.Get(a.fact("last_term"))), max(reached, cfg.Memory.Get(a.fact("last_epoch")))
}

// Past is how long the node has known its last term, and how far it had got before. A new leader's epochs would otherwise hide that the log has gone back.
func (a *KnownLeader) Past(now Time) (since time.Duration, before Progress) {
	return now - cmp.Or(a.present.met, now), Progress{a.before.term, a.before.epoch, now - cmp.Or(a.before.met, now)}
}

// IsOfALog reports whether a fact says how far a zone's log has gone.
func (f Fact) IsOfALog() bool {
	return strings.HasPrefix(string(f), "last_term_") || strings.HasPrefix(string(f), "last_epoch_")
}

func (a *KnownLeader) fact(name string) Fact { return Fact(name + "_in_zone_" + strconv.Itoa(a.Zone)) }
