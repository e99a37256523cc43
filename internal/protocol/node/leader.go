package node

import (
	"cmp"
	"strconv"
	"strings"
	"time"
)

// Progress is a leader's term, and the highest epoch that a node had before it met another.
type Progress struct {
	Term, Epoch uint64
	// Boot is that leader's, or 0 if it is not known. Agents on old disks can use a term's number again.
	Boot uint64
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
	// ordered is the last epoch that is known to cover a new order.
	ordered uint64
	// storeAt is when what it has noted must be stored, or 0.
	storeAt Time
	// reached is the epoch of the last Keep.
	reached uint64
	before  Progress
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
func (a *KnownLeader) Admit(cfg *Config, from ID, boot, term uint64, proof *Certificate) bool {
	if term > a.Term && term >= cfg.Memory.Get(a.fact("last_term")) && proof != nil && proof.Term == term && from == Agent(a.Zone, proof.Leader) &&
		proof.Verify(cfg.Keys, cfg.Plan, a.Zone, a.Agents) {
		sameLog := a.Term != 0 && term < a.Term+nextTerms
		a.before = a.Known(cfg, a.reached)
		a.Term, a.Leader, a.keptEpoch = term, from, proof.Epoch
		cfg.Memory.Set(a.fact("first_term"), cmp.Or(a.First(cfg), term))
		cfg.Memory.Note(a.fact("last_term"), term)
		cfg.Memory.Note(a.fact("last_epoch"), proof.Epoch)
		cfg.Memory.Note(a.fact("last_boot"), boot)
		if !sameLog {
			cfg.Memory.StoreNotes()
		}
	}
	return term == a.Term && from == a.Leader
}

// First is the first term that any life of the node has followed in the zone, or 0. It marks a zone
// that has run, outside its agents' disks.
func (a *KnownLeader) First(cfg *Config) uint64 { return cfg.Memory.Get(a.fact("first_term")) }

// Told takes in an epoch of the leader's. One that covers an operator's order is stored as soon as a term is, since old disks would lose that for good.
func (a *KnownLeader) Told(epoch uint64, ordered bool) {
	if ordered {
		a.ordered = max(a.ordered, epoch)
	}
}

// Store starts to store an epoch that the leader has certified.
func (a *KnownLeader) Store(cfg *Config, epoch uint64) {
	a.keptEpoch = max(a.keptEpoch, epoch)
	cfg.Memory.Note(a.fact("last_epoch"), a.keptEpoch)
	cfg.Memory.StoreNotes()
}

// Keep stores a new term when that is due, and now and then the epoch that the node has reached. It returns when it is next due.
func (a *KnownLeader) Keep(now Time, cfg *Config, epoch uint64) Time {
	a.reached = epoch
	coversAnOrder := a.keptEpoch < a.ordered && a.ordered <= epoch
	if coversAnOrder || epoch > a.keptEpoch && (a.keptAt == 0 || now >= a.keptAt+keepEvery) {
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
func (a *KnownLeader) Known(cfg *Config, reached uint64) Progress {
	last := func(name string) uint64 { return cfg.Memory.Get(a.fact(name)) }
	return Progress{Term: cmp.Or(a.Term, last("last_term")), Epoch: max(reached, last("last_epoch")), Boot: last("last_boot")}
}

// Before is how far the node had got when it met its leader, whose epochs would otherwise hide that the log has gone back.
func (a *KnownLeader) Before() Progress { return a.before }

// IsOfALog reports whether a fact says how far a zone's log has gone.
func (f Fact) IsOfALog() bool {
	name, _, _ := strings.Cut(string(f), "_in_zone_")
	return name == "last_term" || name == "last_epoch" || name == "last_boot"
}

func (a *KnownLeader) fact(name string) Fact { return Fact(name + "_in_zone_" + strconv.Itoa(a.Zone)) }
