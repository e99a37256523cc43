/* A relay with two defaults, whose node starts and must tell the zone's last move from a person's choice.
 * Its memory may be an old one. The model ends when the node has met a person, or says that it has. */

#include "../common.pml"

#define EPOCHS 7
#define FAILURES 4

/* Rules. */
#define ACCOUNT_IN_A_CHANGE 1
#define ACCOUNT_FROM_LAST_STEP 2
#define ORIGIN_IN_LOG 3
#define NEWER_MEMORY_DECIDES 4
#define AGREEING_MEMORY_DECIDES 5
#define COPY_HAS_NO_PLACE 6
#define STEPS_IN_LOG 7

/* Situations. */
#define OLD_MEMORY_MEETS_NEW_LEADER 1

#define NONE 2
#define BOTH 3

/* Invented: a node says that a person has chosen, and none has. Undone: it takes their choice for the zone's. */
byte Invented, Undone;

/* The truth. put is where the zone last put the relay. moved says that it did so in the open change, and unread that no
 * present leader has read that. Then an old memory looks just like a sound one after a visit. */
bit group, put, moved, unread, old, copied, succeeded;
byte failures;

/* The log, which has no origin while originEpoch is 0. */
bit goal, open, lost, origin;
byte epoch = 1, originEpoch;

/* The leader: where the relay may be, and where it was until an epoch. */
byte may = 1, until;
bit sure = 1, left;

/* The node and its memory, a backup of that, and a grant in flight. */
bit up = 1;
byte base, next = NONE, dated = 1;
byte backupBase, backupNext = NONE, backupDated = 1;
byte granted = NONE, grantEpoch;

#define ALLOWS(g) ((g) == base || (g) == next)
#define ONLY (may != BOTH)

inline start() {
	bit person = base != NONE && !ALLOWS(group);
	if
	:: lost
	:: !lost && ONLY -> person = person && !HAS(may, group)
	:: !lost && !ONLY && until != 0 && RULE(ACCOUNT_IN_A_CHANGE) ->
		when((dated < until || !RULE(NEWER_MEMORY_DECIDES)) && (!ALLOWS(left) || !RULE(AGREEING_MEMORY_DECIDES)),
			reach(OLD_MEMORY_MEETS_NEW_LEADER, person && succeeded); person = 0)
	:: else
	fi;
	person = person || !HAS(may, group);
	require(!person || group != put || old && !copied && (unread || lost), Invented);
	require(person || group == put || old || copied || ALLOWS(group), Undone);
	if
	:: person || group != put -> failures = FAILURES + 1
	:: else -> up = 1; old = 0; copied = 0; dated = epoch; base = group; next = NONE
	fi;
	person = 0
}

init {
	do
	:: atomic {
		failures <= FAILURES ->
		if
		:: epoch < EPOCHS && !lost -> /* an order */
			when(!open, origin = goal; originEpoch = epoch);
			open = 1; goal = !goal; epoch++
		:: epoch < EPOCHS && open && may == 1 << goal -> open = 0; moved = 0; originEpoch = 0; epoch++
		:: epoch < EPOCHS && open && sure && ONLY && may != 1 << origin -> /* a stalled change logs a step that has been read */
			when(RULE(STEPS_IN_LOG), origin = !origin; originEpoch = epoch + (origin == goal));
			moved = 0; epoch++
		:: open && sure && may == 1 << !goal -> /* a step, which may be lost */
			when(RULE(ACCOUNT_FROM_LAST_STEP), left = !goal; until = epoch);
			may = BOTH; when(up, granted = goal; grantEpoch = epoch)
		:: up && granted != NONE && next != granted -> base = group; next = granted; dated = grantEpoch
		:: up && granted != NONE && next == granted -> group = granted; put = group; moved = 1; unread = 1; granted = NONE
		:: up && granted == NONE && next != NONE -> base = group; next = NONE
		:: up && granted == NONE && !lost -> may = 1 << group; sure = 1; unread = 0 /* a report */
		:: backupBase = base; backupNext = next; backupDated = dated; when(old || copied, backupBase = NONE)
		:: up && failures < FAILURES -> failures++; up = 0; granted = NONE
		:: !up -> group = !group /* a person */
		:: !up && failures < FAILURES -> /* the backup is put back, as an image or as a copy that shows */
			failures++; base = backupBase; next = backupNext; dated = backupDated; old = 1; choose(copied, 0, 1);
			when(copied && RULE(COPY_HAS_NO_PLACE), base = NONE)
		:: !up -> start()
		:: failures < FAILURES && !lost -> /* a new leader */
			failures++; succeeded = 1; unread = moved; left = origin; until = (RULE(ORIGIN_IN_LOG) -> originEpoch : 0);
			when(open, may = BOTH; sure = 0)
		:: failures < FAILURES -> failures++; lost = 1; open = 0; may = BOTH; until = 0 /* the log is lost */
		fi
	}
	:: failures > FAILURES -> break
	od
}
