# A switch closed onto a section that was opened by hand

**Found by** an independent test, in three ways.

**How it showed.** An operator isolated a section, and asked for its hand-operated tie. Switchgear on the same feeder then closed onto that line:

1. if the tie's node heard the API but not the agents;
2. if it restarted before any zone had saved the request;
3. though the opening was saved, if the switchgear was a live island's and its own node was cut off.

**Cause.** [The roll](bug-locked-out-line-energised.md) left hand-operated switches out, since their nodes "know no more than the log". Between a request and its saving they do, and only in RAM.
A switch that shared its line with no other *switchgear* called no roll, and so went by a grant of any age.

**Fix.** A hand-operated switch is in the roll like any other. A node that has been told nothing still answers with its excuse, which now counts only if it was sent after the call.
The node stores an opening until every zone has saved it, and its next life stands open. That is only presumed, so an old memory cannot talk a zone out of a closed tie's mode.
A lost memory counts as an opening. Since a disk can fail, an answer about an opening that is not saved now says so.

**Options that lost.** Having a switch with no known position block the others would stop every feeder's switchgear after each restart of a server, until a person came. A warning alone leaves it to the operator to stop switchgear.

**Cost.** A dead node of a hand-operated switch stops the feeder's other switches, as the manual had said all along. A live island beside such a switch needs the agents to rejoin.
A transfer with no modes beside one no longer frees itself while the agents are down. Each such move takes two more round trips.

**Tests.** `models/opened`, and the four in `opened_by_hand_test.go`. Two tests had required that nothing wait for such a node, and are replaced by `TestASwitchWaitsForADeadNodeThatHasNoSwitchgearUntilItIsBack`.
`TestAHoldIsNotInForceUntilItsSwitchHasAnswered` needs a tie that calls no roll, and now gets one by having no other switch.

A second test found that a restoration which waited for such a node blamed the switch that was served. A view now says which switches have been silent for 5 s, and the wait names those, from every zone of the switch: the first fix looked in one, and the test's own script still failed.
The tests are `TestAViewShowsTheSilentSwitchThatAnotherWaitsFor` and `TestARestorationNamesTheDeadNodeThatItWaitsFor`.
