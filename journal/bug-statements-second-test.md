# Four false statements of the API and the console

**Found by** an independent test of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `relays_astray` was always 0, so its alert could not fire, and the alarm said to hand back a relay that had been | It counted relays that are astray and not a person's, but the leader takes each that is astray for a person's | It counts every one. The alarm and the alert for local control leave those out | `TestARelayThatIsAstrayIsCountedAsOne` |
| In fast trip, `faults` gave normal's times as those of "Now" | The solver knows only the ladders and the normal topology, and took any other group for the default | It is refused outside normal, and says when it assumes a group | `TestFaultsAreSolvedOnlyForGroupsThatTheRelaysHave` |
| A person's arrival at a relay was dated 7 s late, after their own switch, with no doubt | Events about a relay's state were dated to the view that brought them | They have the doubt of the time in which the leader, or the relay, was not heard | `TestWhatARelayDidUnheardIsDatedWithDoubt` |
| "Its bypass may come off" outlived a person's choice at that relay. A reload called a standing failure "no longer current" | The first rested only on the bypass. The second lost its check with the page | The first rests on the relay too. The second keeps its words, marked as not known to be current | `TestAReinstatementsOutcomeFollowsItsRelay` |

Solving `faults` in each mode was the other way. It needs each mode's topology and source, which only the study has, so it would be a feature.
