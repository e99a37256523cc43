package history

// What only a search records.
const (
	// Lower and Upper are what the leader of a `term` takes for a relay's bounds: on its `group`, and on the true time `until_ns`
	// to which its timer runs. Both are always recorded.
	Lower Kind = "lower"
	Upper Kind = "upper"
	// Believed is the `group` that the leader of a `term` takes a relay to have been on at some moment since it asked, at the true
	// time `until_ns`.
	Believed Kind = "believed"
	// Ascribed is the `group` that the leader of a `term` takes a person to have left a relay on.
	Ascribed Kind = "ascribed"
	// TakenBack says that a relay's node no longer keeps a group as a person's choice, and has not restarted since it did.
	TakenBack Kind = "taken_back"
	// Idle is a selection, not refused, of the group that a relay was on already. It may also be a lost one, of a group that the
	// relay reached by itself before its node could give up.
	Idle Kind = "idle"
	// Armed says that a relay's node still holds a move that has waited for its cues since the true time `until_ns`, which is over a second ago.
	Armed Kind = "armed"
	// Counted is the `level` up to which the leader of a `term`, in a `zone`, allows for a site.
	Counted Kind = "counted"
	// Holds says that a switch's node has a `zone`'s permit to close to a `position`, or none if that is open.
	Holds Kind = "holds"
	// Witnessed is the last `term` of a `zone` on a site's disk, once it has finished the writes that were due when it was told of
	// a save in an `epoch`.
	Witnessed Kind = "witnessed"
)
