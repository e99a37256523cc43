package node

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
	}
	return term == a.Term && from == a.Leader
}
