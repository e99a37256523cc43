/* protocol/zone/reported.go. An operator reports a tie closed and withdraws it, in turn. Its node passes on the newest of those words, or none.
 * The remark of each is repeated until a leader has logged it, and any may come late, or again. */

#include "../common.pml"

/* Rules. */
#define REPORT_IS_LOGGED 1
#define OLDER_REMARK_IS_IGNORED 2
#define REMARK_WAITS_FOR_THE_LOG 3
#define WITHDRAWAL_IS_LOGGED 4

/* Situations. */
#define PROTECTED_AGAIN 1

/* The tie is closed, its remark is answered, and the log has it as open; or the reverse. */
byte Unproven, Invented;

#define WORDS 4
/* The odd words say that it is closed. */
#define CLOSES(word) ((word) % 2)

byte said;
/* The remark of the last word has been answered. */
bit answered;
/* The last word that the node has passed on, and the report that it has not borne out: in the log, and at the leader. */
byte position, reported, closedAt;
/* The newest remark, likewise. */
byte loggedAt, lastAt;
byte w;

active proctype world() {
end:
	do
	:: atomic {
		if
		:: said < WORDS -> said++; answered = 0
		:: position = said; when(CLOSES(position), closedAt = 0; reported = 0)
		:: said -> choose(w, 1, said);
			when(w > lastAt || !RULE(OLDER_REMARK_IS_IGNORED), lastAt = w; closedAt = (CLOSES(w) && !CLOSES(position) -> w : 0));
			when(w == said && (reported == closedAt && loggedAt == lastAt || !RULE(REMARK_WAITS_FOR_THE_LOG)), answered = 1); w = 0
		:: loggedAt = lastAt; reported = (RULE(REPORT_IS_LOGGED) -> closedAt : 0); when(!RULE(REPORT_IS_LOGGED), closedAt = 0)
		:: closedAt = reported; lastAt = (RULE(WITHDRAWAL_IS_LOGGED) -> loggedAt : reported) /* an election */
		fi;
		require(!CLOSES(said) || !answered || reported || CLOSES(position), Unproven);
		require(CLOSES(said) || !answered || !reported, Invented);
		reach(PROTECTED_AGAIN, answered && said == 2 && position == 0 && !reported)
	}
	od
}
