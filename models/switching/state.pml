/* Bounds, rules and state of the switching model. */

#ifndef RELAYS
#define RELAYS 2 /* in one zone, relay r is the backup of relay r+1 */
#endif
#ifndef GROUPS
#define GROUPS 2
#endif
#ifndef TERMS
#define TERMS 1 /* with 2, a second leader is elected and the first carries on */
#endif
#ifndef ZONES
#define ZONES 1 /* with 2, each has one relay and one leader */
#endif
#ifndef LATE
#define LATE 1 /* messages that can be overtaken, or outlast a tick, at once */
#endif
#ifndef ANY_LATE
#define ANY_LATE 1 /* 0: only what the first leader sends can be late */
#endif
/* A message that is lost, or a grant that is refused, only leaves the leader less sure than if
 * it had not been sent, so the larger configurations do without. */
#ifndef LOSSY
#define LOSSY 0
#endif
#ifndef RELAY_RESTARTS
#define RELAY_RESTARTS 7 /* the relays that may restart, any number of times: bit r is relay r */
#endif
#ifndef SITE_RESTARTS
#define SITE_RESTARTS 1
#endif
#ifndef STAMPLESS
#define STAMPLESS 0 /* 1: a leader with no usable stamp may move a relay within its lease */
#endif
#ifndef LEAST_HOLD
#define LEAST_HOLD 1
#endif

#define SOURCE 1
#define TRANSFER 2
#ifndef SITE
#define SITE 0
#endif

/* The alternative to sitting out a restart: a stored "no promise outstanding" mark. */
#define CURRENT_DISK 1
#define ROLLED_BACK_DISK 2
#ifndef MARK
#define MARK 0
#endif
#define MARKED(time) (MARK == CURRENT_DISK && time <= NOW || MARK == ROLLED_BACK_DISK)

/* Rules. */
#define VALID_GROUP 1
#define TRAIL_PRIMARIES 2
#define BACKUPS_FIRST 3
#define LEASE_ORDER 4
#define OLD_LEASE_IN_ORDER 5
#define STAGGER_IN_ORDER 6
#define STAGGER_IN_EXPIRY 7
#define SLOWER_KEEPS_LEASE 8
#define WIDEN_ON_GRANT 9
#define KEEP_UNANSWERED 10
#define GRANT_NUMBERS 11
#define NEWEST_REPORT 12
#define HOLD_FROM_STAMP 13
#define EARLIEST_FROM_SENDING 14
#define DEADLINE_ONLY_LATER 15
#define PRIMARY_SITS_OUT 16
#define FORGET_GROUP_AT_BOOT 17
#define SEALED_TO_BOOT 18
#define ELECTION_ASSUMES_ALL 19
#define ELECTION_WAITS_HOLD 20
#define CONFIRM_STAMPS 21
#define RELAY_FOLLOWS_TERM 22
#define PERMIT_VALID 23
#define PERMIT_LEASE_ORDER 24
#define COUNT_PERMIT 25
#define PROMISE_HORIZON 26
#define WISH_NUMBERS 27
#define SITE_SITS_OUT 28
#define PERMIT_NEEDS_STAMP 29
#define SITE_FOLLOWS_TERM 30
#define EVERY_ZONE 31
#define TRANSFER_KEEPS_CAP 32
#define FIRST_GRANT_NEEDS_STAMP 33

/* Situations. */
#define ALL_FASTEST 1
#define PICKUP_DELAYS_FALLBACK 2
#define INACTIVE_UNDER_FAST_BACKUP 3
#define DEPOSED_LEADER_MOVES 4
#define SUCCESSOR_MOVES 5
#define PERMITTED_RISE 6
#define PROMISE_RUNS_OUT 7
#define PERMITTED_BY_ONE_ZONE 8
#define PERMITTED_TRANSFER 9
#define GRANT_WITHOUT_STAMP 10

/* Verdicts: a backup too fast for its primary, and a group that the grid has outgrown. */
byte Uncoordinated, Invalid;

/* Times are kept relative to the present, so runs have no last tick. A time that is too old
 * to matter becomes PAST. */
#define NOW 16
#define PAST 0
#define NEVER 255
#define SINCE(time, horizon) ((time) > (horizon) -> (time) : PAST)
#define AGE(time, horizon) time = SINCE(time - 1, horizon)

#define STAGGER 1
#define HOLD(r) (LEAST_HOLD + (ZONES == 1) * (r) * STAGGER)
#define HORIZON (HOLD(RELAYS - 1) + STAGGER)
#define PROMISE (HORIZON + 1)

/* A time at which a lease, or a promise, no longer counts for a leader. */
#define EXPIRED (NOW - (RULE(STAGGER_IN_EXPIRY) -> STAGGER : 0))
#define TOO_SHORT (NOW + (RULE(PROMISE_HORIZON) -> HORIZON - 1 : 0))

#define INACTIVE 0
#define DEFAULT GROUPS
#define HAS_PRIMARY(r) (ZONES == 1 && (r) < RELAYS - 1)
#define HAS_BACKUP(r) (ZONES == 1 && (r) > 0)
#define LEADERS (TERMS * ZONES)
#define ZONE(l) (ZONES == 1 -> 0 : l)

/* The coordination table at level 0 or 1 of the site. Without a site, a backup must be on
 * its primary's rung or above. With one, that holds at level 1 and is a rung easier at level
 * 0, and level 1 rules out the fastest group of a relay that is alone or has three. */
#define FLOOR(level) (1 + (level) * (GROUPS > 2 || RELAYS == ZONES))
#define LEAST(level, primary) (SITE && !(level) -> MAX(1, (primary) - 1) : (primary))

/* Grants sums up some grants: their range of groups, and the latest deadline. */
typedef Grants { byte low, high, latest }
#define LOW(grants) (grants.low == 0 -> DEFAULT : grants.low)

inline widen(grants, fastest, slowest, time) {
	when(fastest != 0, grants.low = MIN(LOW(grants), fastest); grants.high = MAX(grants.high, slowest));
	grants.latest = MAX(grants.latest, time)
}

inline set(grants, fastest, slowest, time) { grants.low = fastest; grants.high = slowest; grants.latest = time }

/* In place of grant numbers, a relay and each message carry the sum of the later grants. */
typedef Relay {
	byte group, deadline;
	byte follows; /* a leader plus 1, or 0 */
	bit hasEpoch; /* it has obeyed a grant since it started */
	Grants later
}

typedef KnownRelay {
	bit met, usable; /* the present boot has been met; a stamp has been confirmed */
	bit hasEpoch;
	byte on, earliest;
	byte reported; /* kept only for a tie in one zone; elsewhere a wish holds back no move down */
	Grants may
}

typedef Promise { bit cap; byte deadline, follows }

/* In place of wish numbers, outdated is set on all that was said before the wish last fell. */
typedef KnownSite {
	bit met, usable, answered, wish, cap, permit, outdated;
	byte promised
}

#define GRANT 1
#define REPORT 2
#define PERMIT 3
#define WISH 4

typedef Message {
	byte kind, leader, node;
	byte group, deadline, span; /* a deadline as a time, and as the time left when it was sent */
	bit wish, cap, outdated, hasEpoch;
	Grants later
}

Relay relay[RELAYS];
KnownRelay knownRelay[LEADERS * RELAYS];
#define KNOWN(r) knownRelay[l * RELAYS + (r)]

Promise promise[ZONES];
KnownSite knownSite[LEADERS];
bit wish, transferred;

byte elected = ZONES; /* leaders so far */
byte succession; /* when the second was elected */
#define DEPOSED(l) (TERMS > 1 && (l) + 1 < elected)

Message net[LATE + 1]; /* oldest first */
byte count;

/* Scratch, zero between steps: a leader, a relay, a group, a deadline, a message's place. */
byte l, r, g, until, at, i, j, limit;
bit ok, level;
Message m;
