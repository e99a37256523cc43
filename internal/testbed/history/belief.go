package history

// Lower and Upper are the bounds of the leader of Term on the relay Node: on its Group, and on the true
// time Until which its timer runs. Only a search records them, and always both.
const (
	Lower Kind = "lower"
	Upper Kind = "upper"
)

// Believed is the Group that the leader of Term takes the relay Node to have been on at some moment since the true
// time Until, when it asked. Only a search records it.
const Believed Kind = "believed"

// Idle is a selection, not refused, of the group that the relay Node was on already, or a lost one of a group that it
// reached by itself before its node could give that up. Only a search records it.
const Idle Kind = "idle"

// Counted is the Level up to which the leader of Term, in Zone, allows for the site Node. Only a search records it.
const Counted Kind = "counted"

// Holds says that the node of a switch has Zone's permit to close to Position, or none if that is Open. Only a search records it.
const Holds Kind = "holds"

// Witnessed is the last Term of Zone on the disk of the site Node, once it has finished the writes that were due
// when it was told of a save in Epoch. Only a search records it.
const Witnessed Kind = "witnessed"

// Released is an operator's release of the relay Node, which a person had left on a default.
const Released Kind = "released"
