package planted_test

// Changes to the ordering of several APIs' requests.
var (
	ignoreSeen       = change{"zone", "rival > ask.Dating.Seen {", "false {"}
	forgetPrecedents = change{"zone", "d.precedents = saved.Precedents", ""}
	skipNeedless     = change{"zone", "ask.Dating == nil || d.taking.Outcome.Refused()", "ask.Dating == nil || d.taking.Outcome != wire.Taken"}
	ignoreKey        = change{"zone", "WithKey(ask.Dating.Key)", "WithKey(0)"}
	ignoreWanted     = change{"requests", "if tell.Wanted == 0 {", "if true {"}
	startIsNoRival   = change{"requests", "last = q.started //", "//"}
)

var apiBugs = []bug{
	planting("follow-another-apis-order", "Invariants", ignoreSeen),
	planting("new-leader-forgets-precedents", "Invariants", forgetPrecedents),
	planting("needless-order-sets-no-precedent", "Invariants", skipNeedless),
	planting("take-an-order-from-each-api", "Invariants", ignoreKey),
	planting("follow-another-apis-status", "P1|Invariants", ignoreWanted),
	planting("restart-revives-another-apis-status", "P1|Invariants", startIsNoRival),
}

const waitsAtOneAPI, repeatedAtAnother = "../systemtest/orders/AnOrderThatWaitsAtOneAPIUndoesNoLaterOneAtAnother", "../systemtest/orders/AnOrderThatIsRepeatedAtAnotherAPITakesEffectOnce"

var apiRules = []rule{
	without("ORDER_HAS_SEEN", waitsAtOneAPI, ignoreSeen),
	without("PRECEDENTS_IN_LOG", waitsAtOneAPI, forgetPrecedents),
	without("NEEDLESS_IS_PRECEDENT", waitsAtOneAPI, skipNeedless),
	without("REQUEST_HAS_DATE", waitsAtOneAPI, ignoreWanted),
	without("START_IS_A_RIVAL", waitsAtOneAPI, startIsNoRival),
	without("START_IS_A_RIVAL", "../systemtest/orders/WithTwoAPIsAnOrderFromBeforeARestartMovesNoSwitchgear", change{"switchgear", "case s.requests.Predates() &&", "case false &&"}),
	without("KEY_TAKEN_ONCE", repeatedAtAnother, ignoreKey),
	without("KEY_TAKEN_ONCE", repeatedAtAnother, change{"requests", "case tell.Key != 0 &&", "case false &&"}),
	without("RENEW_ON_PROOF", "../systemtest/orders/AnOrderThatTheNetworkHeldUndoesNoLaterOneAtAnotherAPI", change{"../hosting/control/dispatch", "case !o.Renew(upto):", "case false:"},
		change{"../hosting/api", "return max(1, p.issued, p.proved)", "return p.now()"}),
	without("CHECK_OVERTAKES", "../systemtest/orders/AFeederTakesOneTransferAtATimeFromTwoAPIs", change{"requests", "if tell.Checks {", "if false {"}),
}
