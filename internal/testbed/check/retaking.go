package check

// This file follows a relay that is taken back on the group where a person left it. That needs no write, so only its node shows it.

// retaking is how far that has gone. Any change of group ends it.
type retaking uint8

const (
	notRetaken retaking = iota
	// retaken is a released relay whose node has given up the choice, under an epoch that names its group. That node takes the next visit for a choice.
	retaken
	// foundAsTheZones is one whose node has restarted since. To that node, as to the log, the group is the zone's like any other,
	// so a person who leaves the relay as they found it has chosen nothing.
	foundAsTheZones
)

// noteRetaking follows a node's word that it has taken the relay back. A release does not outlast the node's life.
func (r *relay) noteRetaking() {
	e := r.zone.certificate(r.held)
	mayBeTakenBack := r.chosen && r.released && r.releasedAt > r.awoke && !r.local.on
	if r.retaking == notRetaken && mayBeTakenBack && e != nil && e.Groups[r.index] == int(r.group) {
		r.retaking = retaken
	}
}

func (r *relay) noteNewNode() {
	if r.retaking == retaken {
		r.retaking = foundAsTheZones
	}
}

func (r *relay) noteVisit() {
	if r.retaking == retaken {
		r.retaking = notRetaken
	}
}

// needsRelease reports whether the relay is on a default that is still a person's.
func (r *relay) needsRelease() bool {
	theirs := r.chosen && r.group >= r.top && r.resting != r.taken
	return theirs && !r.released && r.retaking != foundAsTheZones
}
