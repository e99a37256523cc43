package coverage

// Gap is what the audit leaves to the product's own tests, and some of those to start from.
type Gap struct {
	Subject, Text string
	Tests         []string
}

// Gaps has all that is not audited.
var Gaps = []Gap{
	{"The API and the console", "Holds on sites by id, a supervisor's use of `anyones`, and the limit of 100 holds. That a refused order for a mode leaves no trace. `superseded`, `why`, CSV and the console.",
		by("TestAShiftOfOperators", "TestARefusedOrderForAModeLeavesNoTrace", "TestTheConsoleSaysWhatItDoesNotKnow")},
	{"Modes and islands", "A hold on a relay against a switch, or any hold against a switch with no device. A switch against a person's relay. The truth of `put_back`, and groups on no proven order. " +
		"An island under a closed tie. Shedding. A utility's own modes. The delays of alerts.",
		by("TestAHoldSaysWhatBecameOfItsFeedersSwitch", "TestReleasesInAnyOrderKeepToProvenStatesAndFinish", "TestIslandWhileServingATie")},
	{"Standing orders", "Their alarms, lists and time zones, an id that is used again, and the limit of 32. The times of an order once any clock has been wrong.",
		by("TestOrdersAndCancellingsThatCrossEndAsTheLastConfirmedOneSays", "TestClocksStayInDoubtThroughElectionsAndRestarts")},
	{"The record and the history", "Wrong clocks, `moved_by`, a period's exceptions, edited files, a full disk, torn slots, and old disks that only a witness can tell.",
		by("TestEveryAnswerOfTheRecordIsTrueOrInDoubt", "TestAZoneWhoseDisksAreAllPutBackWaitsIfOneWitnessRemembers")},
	{"Devices", "Quality flags, converters, Modbus with neither `alive` nor `direct`, and writes that are held up after a select. Inverters whose timers fail their test, and the 700 series. Other makers' software.",
		by("TestARelayThatDoesNotVouchForItselfIsInDoubt", "TestAHeldMoveBetweenModesLandsInOrder", "TestAnInverterWhoseTimerFailsItsTestIsNeverLimited")},
	{"Security", "Senders that lie and stolen keys, which need the wire format. Floods, flapping, clock steps and bounded memory. Older folders of keys.",
		by("TestOneAgentsKeyMovesNoRelay", "TestAFloodingSiteStartsFewEpochs", "TestAnOlderFolderNeverBringsARevokedKeyBack")},
	{"Planning", "The proof for states and faults that no run meets, which is most of P8. The margins on a grid that has changed, after `plan --keep`. Makers' templates.",
		by("TestNoAllowedGroupsBreakTheMargin", "TestAChangeoverIsProvenAtEveryStepAndItsReverseIsNot")},
	{"Deployment", "systemd, placement, bad files, kills while a command writes, and upgrades. A restore onto other hosts, or beside disks that have survived.",
		by("TestOnlyTheNodesOfAMachineThatGoesEverMove", "TestADeploymentOfTheFirstReleaseIsUpgraded")},
	{"Machines and links", "Which cause `ctl machines` gives, since the audit's network passes on no ICMP. What a metered link costs, and a NAT that forgets a metered gateway.", nil},
	{"SCADA", "Events, unsolicited responses, TLS and `--allow`. Inputs other than `achieved`, `stale` and `normal`.", nil},
	{"The rest", "Importing, meshed settings, the study, reports, replay of a seed, and the figures of speed, scale and gain.", nil},
}
