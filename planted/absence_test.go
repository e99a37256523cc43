package planted_test

// Changes to how a zone goes on without one agent.
var (
	countTheAbsent   = change{"replica", "l.absent != 0 && raftID(", "false && raftID("}
	backWhenAppended = change{"replica", "absent != 0 || e.GetIndex() <= l.committed {", "true {"}
	overlookAReturn  = change{"durable", "if slices.ContainsFunc(d.Entries, returns) {", "if slices.ContainsFunc(d.Entries, returns) && false {"}
)

var absenceBugs = []bug{
	// This one is no mistake in the code. It shows that the search meets the known issue, once the checker stops allowing for it.
	planting("wait-for-an-agent-that-was-out", "Convergence", change{"../testbed/check", "2*(sound-out)", "2*sound"}),
	planting("count-an-agent-that-is-out", "P[23]", countTheAbsent, askNoWitness, logNoLineage),
	planting("back-before-it-is-committed", "P[23]", backWhenAppended, askNoWitness, logNoLineage),
	planting("recover-alone-despite-a-return", "P[23]", overlookAReturn, askNoWitness, logNoLineage),
}

const (
	outForSure = "replica/OneAnswerIsEnoughOnlyIfItShowsTheThirdOutForSure"
	bothSign   = "replica/BothSurvivorsMustSignAnAbsenceAndAReturn"
	noStanding = "replica/AnAgentThatIsOutDoesNotStand"
)

var absenceRules = []rule{
	without("ONE_OUT_AT_A_TIME", "replica/OnlyOneAgentIsOutAtATime", change{"replica", "out := r.log.absent; out != 0 {", "out := r.log.absent; false {"}),
	without("OUT_AT_ONCE", bothSign, change{"replica", "absent != 0 || e.GetIndex()", "e.GetIndex()"}),
	without("BACK_WHEN_COMMITTED", bothSign, backWhenAppended),
	without("COUNT_NO_VOTE", "replica/TheVoteOfAnAgentThatIsOutDoesNotCount", change{"replica/absence.go", " pb.MsgVoteResp,", ""}),
	without("COUNT_NO_ACK", bothSign, change{"replica/absence.go", " pb.MsgAppResp,", ""}),
	without("COUNT_NO_ACK", bothSign, change{"replica", " && !r.log.isOut(m.GetFrom()):", ":"}),
	without("ABSENT_DOES_NOT_STAND", noStanding, change{"replica", " && !r.log.isOut(r.id)", ""}),
	without("ABSENT_DOES_NOT_STAND", noStanding, change{"replica", "return l.isOut(m.GetTo())\n", "return false\n"}),
	without("ABSENT_SIGNS_NOTHING", "replica/AnAgentSignsNothingUntilItKnowsThatItIsBack", change{"replica", " || r.log.isOut(r.id)", ""}),
	without("PARTNER_SHOWS_IT", "replica/AnAgentsOwnDiskDoesNotShowThatAnotherIsOut", change{"replica", ":= a.state.SurelyAbsent()", ":= max(a.state.SurelyAbsent(), own.SurelyAbsent())"}),
	without("OUT_IS_COMMITTED", outForSure, change{"replica", ":= a.state.SurelyAbsent()", ":= a.state.Head().Absent"}),
	without("NO_RETURN_IN_LOG", outForSure, overlookAReturn),
	without("RECOVERED_OR_AGREED", "replica/APartnerThatHasNotRecoveredMustAgreeWithTheAskersDisk", change{"replica", "(a.recovered || agreed)", "(true || agreed)"}),
	without("PARTNER_ASKS_WITNESSES", "TwoSurvivorsThatArePutBackTogetherWait", change{"replica", "t.running || r.witnessed(", "t.running || t.withPartner || r.witnessed("}, logNoLineage),
}
