/* A pass is kept in the log and in the gateway's folder, and a lease needs both. A relay whose logic was doubted is
 * not leased until it has been commissioned again, whatever is restarted or lost. If the doubt was never stored, it gets
 * one lease with no pulse, which shows a fault of its logic again. A late pulse in that lease does the same for its fence. */

#include "../common.pml"

/* Rules. */
#define TRUST_IS_STORED 1
#define DOUBT_STRIKES_OUT 2
#define LOG_FORGETS_PASS 3
#define COPY_HAS_NO_PASS 4
#define USED_PASS_IS_TRIED 5
#define USE_IS_STORED_FIRST 6
#define TRIAL_OUTLASTS_A_RESTART 7
#define TRIAL_TRIES_THE_FENCE 8

/* Situations. */
#define LEASED_AFTER_A_DOUBT 1
#define BACKUP_HIDES_A_DOUBT 2

/* The relay is leased though a doubt stands. */
byte Overstayed;

#define EMPTY 0
#define PASSED 1
#define STRUCK 2

#define NO_TRIAL 0
#define UNLESS_LEASED 1
#define ON_TRIAL 2

/* trust and trial are the running node's, as its folder had them at the start. written is set once this life's disk has taken a write. */
byte folder, backup, trust, trial, nextTrial, backupTrial;
bit logged, written;

/* What truly happened. A doubt stands until the next commissioning. The log heard it, if heard is set. */
bit stands, heard, everDoubted;
/* An image from before the doubt has been put back, or the node stopped before its disk had the doubt. imaged is set for the first. */
bit older, imaged;
/* The node has had the time to store its doubt. */
bit stored;
/* The relay is on a leased group. A node that doubts it takes it off that. */
bit leased;
/* The doubt that stands is of the fence. The relay then falls back in time, unless it is sent a late pulse. */
bit ofFence;

inline start() {
	trust = (folder == EMPTY && !RULE(TRUST_IS_STORED) -> PASSED : folder);
	older = older || stands && folder == PASSED && !(stored && !RULE(DOUBT_STRIKES_OUT));
	written = 0;
	trial = (!RULE(USED_PASS_IS_TRIED) || nextTrial == NO_TRIAL || nextTrial == UNLESS_LEASED && leased -> NO_TRIAL : ON_TRIAL)
}

inline doubt() { trust = STRUCK; stands = 1; everDoubted = 1; stored = 0; leased = 0 }

active proctype world() {
	do
	:: atomic {
		if
		:: printf("it is commissioned\n");
			folder = PASSED; nextTrial = NO_TRIAL; stands = 0; heard = 0; older = 0; imaged = 0; stored = 0; leased = 0; logged = 1; start()
		:: trust == PASSED && leased -> printf("the node doubts\n"); when(!stands, choose(ofFence, 0, 1)); doubt()
		:: trust == PASSED -> written = 1; nextTrial = (trial == ON_TRIAL && RULE(TRIAL_OUTLASTS_A_RESTART) -> ON_TRIAL : UNLESS_LEASED)
		:: trust == STRUCK -> stored = 1; when(RULE(DOUBT_STRIKES_OUT), folder = STRUCK)
		:: trust == STRUCK -> heard = stands; when(RULE(LOG_FORGETS_PASS), logged = 0)
		:: printf("an operator logs the digest again, or the log is lost and begun with it\n"); logged = 1; heard = 0
		:: backup = folder; backupTrial = nextTrial
		:: printf("a copy is put back, and its seal shows that\n");
			folder = (backup == PASSED && RULE(COPY_HAS_NO_PASS) -> EMPTY : backup); nextTrial = backupTrial; stored = 0; trust = folder
		:: printf("an image is put back\n"); folder = backup; nextTrial = backupTrial; imaged = 1; stored = 0; start()
		:: printf("the folder is lost\n"); folder = EMPTY; nextTrial = NO_TRIAL; start()
		:: printf("the node restarts\n"); start()
		:: leased && (!stands || ofFence && trial == ON_TRIAL && !RULE(TRIAL_TRIES_THE_FENCE)) -> printf("it falls back by itself\n"); leased = 0; trial = NO_TRIAL
		:: leased -> printf("it is granted its default\n"); leased = 0
		:: logged && trust == PASSED && (leased || written || !RULE(USE_IS_STORED_FIRST)) ->
			/* With both an older folder and a log that lacks the doubt, nothing is left to know of it. */
			require(!stands || older && !heard, Overstayed);
			/* Only a pulse keeps a lease from ending. */
			require(!stands || trial == ON_TRIAL || imaged, Overstayed);
			leased = 1;
			reach(LEASED_AFTER_A_DOUBT, everDoubted && !stands);
			reach(BACKUP_HIDES_A_DOUBT, stands)
		fi
	}
	od
}
