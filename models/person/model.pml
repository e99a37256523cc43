/* People at one relay, its node, and leaders who may move it between two defaults at any time, as in an open change.
 *
 * Time is the count of visits so far. Whatever is in flight may stay so for any time. */

#include "../common.pml"

#define VISITS 3
#define FAILURES 3

/* Rules. */
#define RELEASE_AFTER_CHOICE 1
#define CHOICE_ENDS_RELEASE 2
#define RESTORE_NAMES_CHOICE 3
#define LOG_CHOICE 4
#define RELEASE_AFTER_HAND_BACK 5
#define RELEASE_NAMES_BOOT 6
#define OWN_IS_A_LEADERS_WORD 7

/* Situations. */
#define RESTORES_AFTER_BOTH_RESTART 1

#define NONE 2

/* A group is written over that a person chose, and that no operator has released since. */
byte Undone;

/* The truth. theirs is set while the group is a person's, and excused if no node or log can know that any more. */
bit group, present, theirs, released, excused;
byte visits, failures;

/* The node. */
bit foreign, found;
/* own is a group on which a leader has had this boot's relay as the zone's. At worst, every later leader hears of it. */
byte choices, own = NONE;

/* The leader, and its log. A choice that it has heard of is the one of visit chosenBy or earlier. */
bit heard, person, heardPresent;
byte chosen = NONE, logged = NONE, heardChoices, chosenBy;
/* The release that stands, as its count of choices plus 1. It acts only once it is logged, so it outlasts its leader. */
byte restoring;
/* The truth again: the visit of which the leader, and the log, have heard. */
byte heardVisit, loggedVisit;

/* In flight: a release, a report and a grant. */
bit asking, reporting, granting;
byte given;
bit reportGroup, reportPresent, reportForeign, reportFound;
byte reportChoices, reportVisit;
bit grantGroup, grantRestore;
byte grantChoices;

inline hear() {
	bit same = heard && person && reportChoices == heardChoices;
	person = reportForeign || reportFound && reportGroup == chosen && reportGroup != own;
	when(!person && reportFound && found, own = reportGroup);
	chosen = (person -> reportGroup : NONE);
	when(!same, chosenBy = visits);
	when(!person || reportForeign && reportChoices + 1 != restoring && RULE(CHOICE_ENDS_RELEASE), restoring = 0);
	heard = 1; heardPresent = reportPresent; heardChoices = reportChoices; heardVisit = reportVisit; reporting = 0; same = 0
}

inline obey() {
	if
	:: !present && (!foreign || grantRestore && (grantChoices == choices || !RULE(RESTORE_NAMES_CHOICE))) ->
		require(!theirs || released || excused || grantGroup == group, Undone);
		reach(RESTORES_AFTER_BOTH_RESTART, theirs && found && grantRestore && failures > 1 && grantGroup != group);
		when(grantGroup != group || grantRestore, theirs = 0; foreign = 0; found = 0; own = NONE);
		group = grantGroup
	:: else
	fi;
	granting = 0
}

init {
	do
	:: atomic {
		if
		:: visits < VISITS -> /* a person comes, and chooses a group */
			visits++; present = 1; choose(group, 0, 1); theirs = 1; released = 0; excused = 0; foreign = 1; choices++
		:: present -> present = 0
		:: !asking -> asking = 1; given = visits; released = 1
		:: asking && heard && person && (chosenBy <= given || !RULE(RELEASE_AFTER_CHOICE)) -> /* it is repeated until it is certified */
			when(!heardPresent || !RULE(RELEASE_AFTER_HAND_BACK), restoring = heardChoices + 1);
			when(heardPresent, asking = 0; released = 0) /* the operator is told that it has failed */
		:: asking -> asking = 0
		:: !reporting -> reporting = 1; reportGroup = group; reportPresent = present; reportForeign = foreign; reportFound = found; reportChoices = choices; reportVisit = visits
		:: reporting -> hear()
		:: heard -> logged = chosen; loggedVisit = heardVisit
		:: heard && !granting && (!person || restoring) ->
			granting = 1; choose(grantGroup, 0, 1); grantRestore = person; grantChoices = heardChoices
		:: granting -> obey()
		:: failures < FAILURES -> /* the node restarts, and nothing from or to its last life arrives */
			failures++; excused = excused || loggedVisit != visits || logged == NONE;
			foreign = present; found = 1; choices = present; reporting = 0; granting = 0; heard = 0;
			own = (RULE(OWN_IS_A_LEADERS_WORD) -> NONE : group);
			when(RULE(RELEASE_NAMES_BOOT), restoring = 0)
		:: failures < FAILURES -> /* a new leader; its predecessor's grant may still arrive */
			failures++; chosen = (RULE(LOG_CHOICE) -> logged : NONE); heard = 0; person = 0; reporting = 0
		fi
	}
	od
}
