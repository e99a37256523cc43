package planted_test

// Changes to what reads a relay's stamp.
var (
	believeAnyStamp = change{"relay", "answer.Reading.Stamp != want:", "false:"}
	forgetHazards   = change{"zone", "\tle.meetHazards()\n", ""}
	leaseBesideAny  = change{"zone", " && !le.stamps.anyMisset()\n", "\n"}
)

var stampBugs = []bug{
	planting("believe-any-stamp", "Invariants", believeAnyStamp),
	planting("lease-beside-a-wrong-stamp", "Invariants", leaseBesideAny),
	planting("forget-a-wrong-stamp-at-an-election", "Invariants", forgetHazards),
}

var stampRules = []rule{
	without("CHECK_THE_STAMP", "../systemtest/upkeep/AGatewayThatMissesARolloutWithItsAgentsSelectsNoGroup", believeAnyStamp),
	without("STAMPS_DIFFER", "../planning/planner/AStampChangesIfAndOnlyIfTheSettingsDo", change{"../planning/planner", "case was.Stamp == stamps[0]:", "case false:"}),
	without("WRONG_ENDS_LEASES", "../systemtest/upkeep/AWrongStampEndsEveryLeaseAndIsToldOf", leaseBesideAny),
	without("WRONG_IN_LOG", "../systemtest/upkeep/AWrongStampOutlastsItsNodeAndItsLeader", forgetHazards),
	without("STEP_NEEDS_STAMP", "../systemtest/upkeep/AWaveThatWasNeverLoadedStopsTheNextStep", change{"../hosting/ready", "case *g.Stamp != loading.Stamp:", "case false:"}),
	without("ABANDON_NEEDS_STAMP", "../systemtest/upkeep/ABackupFromBeforeTheFirstWaveIsNotAbandonedAfterIt", change{"../hosting/ready", "err = s.unloaded(ctx)", ""}),
	without("FENCED_STOPS_PERMITS", "../systemtest/upkeep/SwitchgearThatHasForgottenItsFenceGetsNoPermit", change{"zone", "{ return relay.fenced }", "{ return false }"}),
	without("PERMIT_NEEDS_A_GATEWAY", "zone/ATieThatMovesNoRelayGetsNoPermitWhileEveryGatewayIsSilent", change{"zone", "(answers || !asked)", "(answers || asked || true)"}),
}
