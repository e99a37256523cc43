package models_test

import "slices"

const (
	noRestarts = " RELAY_RESTARTS=0 SITE_RESTARTS=0"
	fiveAgents = "AGENTS=5 WORST_CASE=1 TERMS=2"
)

var (
	pair          = configuration{"pair", "switching", "LATE=1"}
	pairLossy     = configuration{"pair-lossy", "switching", "LATE=0 LOSSY=1 LEAST_HOLD=2"}
	pairTwoLate   = configuration{"pair-two-late", "switching", "LATE=2" + noRestarts}
	threeGroups   = configuration{"three-groups", "switching", "LATE=1 GROUPS=3"}
	chain         = configuration{"chain", "switching", "LATE=0 RELAYS=3"}
	succession    = configuration{"succession", "switching", "LATE=0 TERMS=2 RELAY_RESTARTS=2"}
	lateGrants    = configuration{"succession-late", "switching", "LATE=1 ANY_LATE=0 TERMS=2" + noRestarts}
	stampless     = configuration{"succession-stampless", "switching", "LATE=0 TERMS=2 RELAY_RESTARTS=2 STAMPLESS=1"}
	source        = configuration{"source", "switching", "LATE=1 RELAYS=1 SITE=SOURCE"}
	sourcePair    = configuration{"source-pair", "switching", "LATE=0 SITE=SOURCE RELAY_RESTARTS=2 SITE_RESTARTS=0"}
	sourceLeaders = configuration{"source-succession", "switching", "LATE=0 RELAYS=1 SITE=SOURCE TERMS=2 RELAY_RESTARTS=0"}
	latePermits   = configuration{"source-succession-late", "switching", "LATE=1 ANY_LATE=0 RELAYS=1 SITE=SOURCE TERMS=2" + noRestarts}
	tie           = configuration{"tie", "switching", "LATE=0 SITE=TRANSFER RELAY_RESTARTS=0"}
	twoZones      = configuration{"two-zones", "switching", "LATE=0 ZONES=2 SITE=TRANSFER" + noRestarts}
	abstaining    = configuration{"abstaining", "abstain", ""}

	three         = configuration{"three", "recovery", "RESTARTS=2"}
	threeRestarts = configuration{"three-restarts", "recovery", "RESTARTS=4 WORST_CASE=1 ORPHANS=1"}
	threeBlackout = configuration{"three-blackout", "recovery", "RESTARTS=2 BLACKOUT=1"}
	fiveEntries   = configuration{"five-entries", "recovery", fiveAgents + " ENTRIES=1 CAMPAIGNS=1"}
	fiveRivals    = configuration{"five-rivals", "recovery", "AGENTS=5 WORST_CASE=1 ENTRIES=2 RESTARTS=1"}
	fiveVotes     = configuration{"five-votes", "recovery", fiveAgents + " ENTRIES=0 CAMPAIGNS=3 ORPHANS=1"}
	fiveBlackout  = configuration{"five-blackout", "recovery", "AGENTS=5 WORST_CASE=1 BLACKOUT=1"}
	threeAhead    = configuration{"three-ahead", "recovery", "RESTARTS=3 WORST_CASE=1 AHEAD=1"}
	secondAhead   = configuration{"three-ahead-second", "recovery", "RESTARTS=3 WORST_CASE=1 AHEAD=2"}
	fiveAhead     = configuration{"five-ahead", "recovery", fiveAgents + " ENTRIES=1 CAMPAIGNS=1 RESTARTS=1 AHEAD=1"}
	fiveLosable   = configuration{"five-losable", "recovery", fiveAgents + " ENTRIES=1 CAMPAIGNS=1 AHEAD=1 LOSABLE=1"}
)

// checks lists every search. Each change is made to a configuration that holds without it.
func checks() []check {
	all := slices.Concat(apisChecks(), asideChecks(), armedChecks(), standbyChecks(), ballotChecks(), beatChecks(), crossingChecks(), fireDayChecks(), waitingChecks(), withholdChecks(), deviceChecks(), personChecks(), quietChecks(), tagChecks(), reachChecks(), sheddingChecks(), recallChecks(), restoreChecks(), reunionChecks(), deferralChecks(), peopleChecks(), modesChecks(), stampChecks(), standingChecks(), waiverChecks(), routeChecks(), orderChecks())
	for _, c := range []configuration{
		pair, pairLossy, pairTwoLate, threeGroups, chain, succession, lateGrants, stampless,
		source, sourcePair, sourceLeaders, latePermits, tie, twoZones, abstaining,
		three, threeRestarts, threeBlackout, fiveEntries, fiveRivals, fiveVotes, fiveBlackout,
		threeAhead, secondAhead, fiveAhead, fiveLosable,
	} {
		all = append(all, check{c, "", holds})
	}
	return append(all, []check{
		{fiveVotes, "WITHOUT=FRESH_VOTES", twoLeaders},
		{three, "WITHOUT=RECOVER_AT_START CONFIRMATION=0", entryLost},
		{three, "WITHOUT=ALL_THE_OTHERS CONFIRMATION=0", entryLost},
		{fiveEntries, "WITHOUT=ONE_CUT CONFIRMATION=0", entryLost},
		{fiveEntries, "WITHOUT=RECOVERED_MAJORITY", deposedConfirmed},
		{fiveEntries, "WITHOUT=LEADER_ANSWERS CONFIRMATION=0", entryLost},
		{fiveRivals, "WITHOUT=CAMPAIGN_WINDOW CONFIRMATION=0", entryLost},
		{three, "WITHOUT=ADOPT_LOG CONFIRMATION=0", entryLost},
		{three, "WITHOUT=ADOPT_TERM", twoLeaders},
		{three, "WITHOUT=NO_VOTE_IN_TERM", twoLeaders},
		{three, "WITHOUT=SYNC_FIRST", entryLost},
		{three, "WITHOUT=SIGN_IN_TERM", entryLost},
		{three, "WITHOUT=MINORITY_LOST CONFIRMATION=0", entryLost},
		{threeAhead, "WITHOUT=DROP_OLD_BOOT", entryLost},
		{three, "WITHOUT=MAJORITY_SIGNS", entryLost},
		{fiveBlackout, "WITHOUT=MAJORITY_SIGNS", entryLost},
		{threeRestarts, "WITHOUT=ANSWER_FROM_MEMORY", entryLost},
		{threeAhead, "WITHOUT=LEADER_SIGNS_OR_GATHERS", entryLost},
		{fiveLosable, "WITHOUT=LEADER_GATHERS_FIRST", twoContents},
		{fiveLosable, "WITHOUT=OVERTAKE_AMONG_THREE", twoContents},
		{fiveLosable, "WITHOUT=LEADER_ACKNOWLEDGES", entryLost},

		{source, "WITHOUT=VALID_GROUP", invalid},
		{pair, "WITHOUT=TRAIL_PRIMARIES", uncoordinated},
		{pair, "WITHOUT=BACKUPS_FIRST", uncoordinated},
		{pair, "WITHOUT=LEASE_ORDER", uncoordinated},
		{pair, "WITHOUT=OLD_LEASE_IN_ORDER", uncoordinated},
		{pair, "WITHOUT=STAGGER_IN_ORDER", uncoordinated},
		{pair, "WITHOUT=STAGGER_IN_EXPIRY", uncoordinated},
		{pair, "WITHOUT=SLOWER_KEEPS_LEASE", uncoordinated},
		{pair, "WITHOUT=WIDEN_ON_GRANT", uncoordinated},
		{pair, "WITHOUT=KEEP_UNANSWERED", uncoordinated},
		{pair, "WITHOUT=GRANT_NUMBERS", uncoordinated},
		{pair, "WITHOUT=NEWEST_REPORT", uncoordinated},
		{pair, "WITHOUT=HOLD_FROM_STAMP", uncoordinated},
		{pair, "WITHOUT=EARLIEST_FROM_SENDING", uncoordinated},
		{pair, "WITHOUT=DEADLINE_ONLY_LATER", uncoordinated},
		{pair, "WITHOUT=PRIMARY_SITS_OUT", uncoordinated},
		{chain, "WITHOUT=FORGET_GROUP_AT_BOOT", uncoordinated},
		{pair, "WITHOUT=SEALED_TO_BOOT", uncoordinated},
		{succession, "WITHOUT=ELECTION_ASSUMES_ALL", uncoordinated},
		{succession, "WITHOUT=ELECTION_WAITS_HOLD", uncoordinated},
		{succession, "WITHOUT=CONFIRM_STAMPS", uncoordinated},
		{succession, "WITHOUT=RELAY_FOLLOWS_TERM", uncoordinated},
		{stampless, "WITHOUT=FIRST_GRANT_NEEDS_STAMP", uncoordinated},
		{source, "WITHOUT=PERMIT_VALID", invalid},
		{sourcePair, "WITHOUT=PERMIT_LEASE_ORDER", uncoordinated},
		{source, "WITHOUT=COUNT_PERMIT", invalid},
		{source, "WITHOUT=PROMISE_HORIZON", invalid},
		{source, "WITHOUT=WISH_NUMBERS", invalid},
		{source, "WITHOUT=SITE_SITS_OUT", invalid},
		{sourceLeaders, "WITHOUT=PERMIT_NEEDS_STAMP", invalid},
		{sourceLeaders, "WITHOUT=SITE_FOLLOWS_TERM", invalid},
		{twoZones, "WITHOUT=EVERY_ZONE", invalid},
		{tie, "WITHOUT=TRANSFER_KEEPS_CAP", uncoordinated},
		{abstaining, "WITHOUT=ABSTAIN", invalid},
		{abstaining, "WITHOUT=ABSTAIN_FROM_START", invalid},
		{abstaining, "WITHOUT=ABSTENTION_ENDS", invalid},
		{abstaining, "WITHOUT=SAME_CLOCK", invalid},
		{abstaining, "REACH=FREED_SOONER", reached},

		// Designs that were turned down.
		{pair, "MARK=CURRENT_DISK", holds},
		{pair, "MARK=ROLLED_BACK_DISK", uncoordinated},
		{source, "MARK=CURRENT_DISK", holds},
		{source, "MARK=ROLLED_BACK_DISK", invalid},
		{fiveEntries, "WITHOUT=LEADER_AND_WINDOW CONFIRMATION=0", entryLost},

		{chain, "REACH=ALL_FASTEST", reached},
		{pair, "REACH=PICKUP_DELAYS_FALLBACK", reached},
		{pair, "REACH=INACTIVE_UNDER_FAST_BACKUP", reached},
		{succession, "REACH=DEPOSED_LEADER_MOVES", reached},
		{succession, "REACH=SUCCESSOR_MOVES", reached},
		{stampless, "REACH=GRANT_WITHOUT_STAMP", reached},
		{sourcePair, "REACH=PERMITTED_RISE", reached},
		{source, "REACH=PROMISE_RUNS_OUT", reached},
		{twoZones, "REACH=PERMITTED_BY_ONE_ZONE", reached},
		{twoZones, "REACH=PERMITTED_TRANSFER", reached},
		{three, "REACH=SURVIVES_LOST_DISK", reached},
		{fiveEntries, "REACH=SURVIVES_LOST_DISK", reached},
		{fiveEntries, "REACH=RECOVERS_WITH_ONE_SILENT", reached},
		{threeBlackout, "REACH=WHOLE_ZONE_RETURNS", reached},
		{fiveBlackout, "REACH=WHOLE_ZONE_RETURNS", reached},
		{fiveEntries, "REACH=OLD_VOTE_COUNTS", reached},
		{fiveEntries, "REACH=OLD_SIGNATURE_COUNTS", reached},
		{threeAhead, "REACH=COMPLETED_WITHOUT_LEADER", reached},
		{fiveAhead, "REACH=COMPLETED_WITHOUT_LEADER", reached},
		{three, "REACH=LEADER_FORGETS_CERTIFIED", reached},
		{fiveEntries, "REACH=LEADER_FORGETS_CERTIFIED", reached},
	}...)
}
