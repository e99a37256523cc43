/* The network and protocol/link. A message is lost, delivered at once, or kept for any time. */

inline copy(to, from) {
	to.kind = from.kind; to.leader = from.leader; to.node = from.node;
	to.group = from.group; to.deadline = from.deadline; to.span = from.span;
	to.wish = from.wish; to.cap = from.cap; to.outdated = from.outdated; to.hasEpoch = from.hasEpoch;
	set(to.later, from.later.low, from.later.high, from.later.latest)
}

Message blank;

inline send(what, about) {
	m.kind = what; m.leader = l; m.node = about;
	copy(net[count], m);
	count++
}

inline remove(place) {
	count--;
	for (j : place .. count - 1) { copy(net[j], net[j + 1]) }
	copy(net[count], blank)
}

/* drop removes those of the oldest messages, net[i], that meet a condition. */
inline drop(oldest, condition) {
	i = oldest;
	do
	:: i > 0 -> i--; when(condition, remove(i))
	:: else -> break
	od
}

#define IS(what, about) (net[i].kind == what && net[i].node == about)
#define OURS (net[i].leader == l)
