# The zone counted on a relay that was bypassed, or on the wrong group

Found by independent tests of modes and of the audit's limits, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `reinstate` succeeded with the relay on a wrong group, if `bypass` had come too late | For a relay that was not out, the order did nothing | It releases a person's choice, and waits for a reading from after the order | `TestReinstateSetsARelayThatWasNeverDeclaredOut` |
| A `reinstate` that had failed with "keep it bypassed" let the relay in later | The request stood in the log, and needed no operator | The first order only sets and reads the relay. A second, given once it is in place, lets it in at that instant or not at all | `TestARelayStaysOutAfterAReinstateHasFailed` |
| `begin --bypassed` with the wrong relay silenced the remembered one | Any relay being out ended all doubt, and nodes overwrote their memory | Each remembered relay needs its own word. `reinstate --already` takes a wrong name back | `TestABypassThatIsRememberedIsAskedAboutThoughAnotherRelayIsNamed` |
| With every disk lost and every node restarted, a tie closed beside a bypassed relay | Nodes remembered only while they ran | Each relay's node stores it | `TestABypassOutlivesItsLog` |
| `reinstate --already` was lost in an election | It was a flag of the leader's | The leader reads the order's note in the log | `TestTheWordThatARelayIsInServiceOutlastsItsLeader` |

## Letting a relay in

A time limit on the request was the other option. It would have to be longer than the slowest link's round trip, and the relay would be let in
for that long after a failure. With two orders, only the loss of the second's answer leaves doubt. No protocol can remove that, so that answer says so.

The first order has the new flag, and not the second. An older API therefore still works: its first request fails, and its repeat lets the relay in.

## What else a leader knows of relays, people and sites

| Lost in an election | Then |
|---|---|
| A person's group, and its release | Both are in the log |
| That a person has a relay, on a group that needs no release | With its node down, a refused transfer was then permitted. It is in the log now (`TestAnElectionDoesNotForgetThatAPersonHasARelay`) |
| When a choice was heard | It counts as made now, so an earlier release is void |
| A move of a released relay that is on its way | Assumed, until the relay answers |
| The word to let a relay in | The API gives it again, or fails |
| Permits, promises and leases | Each counts at its worst until the node answers |
| How often a link has dropped out | It costs a few more switches |
