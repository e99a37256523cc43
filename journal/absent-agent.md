# Going on while one of three agents is dead

**Problem.** An agent cannot tell an old disk from a sound one, so after each start it asks all the others. With one of three dead, any restart of a second stopped the zone until a person replaced the first.
After the loss of a control centre, a reboot of the witness did that to every zone.

| Option | Outcome |
|---|---|
| Believe a disk that looks sound | Not built. A disk's image that is put back looks sound |
| Remove the dead agent from Raft's voters | Unsafe. The change counts when each agent applies it. A and B commit C's return, B has not applied it, A commits an entry with C, loses its disk, and recovers from B alone |
| **Log the agent out, and withhold its messages** | Chosen. Raft keeps three voters, and tolerates lost messages |
| Let the absence run out by the clock | Not built. It would win back the price below, but later restarts would wait again |
| The same for five agents | Not built. With three voters left, two lost disks could lose an entry |

**The price.** While C is out, the death of A or B stops the zone even if C returns. So `out` waits for 30 s of silence, and `back` is logged on the first echo.

## Details that the code needed

- Every entry names the agent that is out, so `out` and `back` are changes of one field. It comes first in the encoding, since each store must read it and decoding whole entries would cost the hot path.
- An agent judges a return by what Raft has committed, and not by what it has applied. Applying waits for the disk, so the returning agent would acknowledge its next entry unsigned, and Raft would never ask again.
- Silence counts from the first heartbeat, or answer to one, that was not echoed. Followers do not talk to each other, so a count from the last word would have a new leader log a live agent out.
- Raft must be told that a withheld snapshot has failed, or it would wait for it after the return.
- An operator's `begin` needs every agent's promise, and a recovery from the partner does not hear the third. So a partner whose term is a promised base is not enough, and a zone with a sure survivor does not ask to be begun.
  This part is argued and has Go tests, but is in no model.
- The witnesses are still asked, so one that is silent adds 1 s. That is most of the 2 s that a return may take.

## The models

The model of the rule is in Go, and not in Promela like the others. Its logs are prefixes of each term's entries, and an old disk is any of those, read afresh at each answer.
It counts any two copies, so it covers certifying without the leader's disk, and reaches such a certificate after a return. Terms that witnesses store late are in `restore`, which gained an absent agent.

## The search

One seed in 20 has a long absence. Its first 28 s have no workload. The first draft moved every event by those 28 s, and seed 7006321 then broke P1:
a watchdog that was meant never to have worked died under a lease, which is outside what is assumed. Such failures now stay at time 0.

That draft had also not found `back-before-it-is-committed` after 14 minutes of processor time. Most seeds restarted a survivor just before `out` was logged, and then only waited.
The plot in which a follower is left behind now runs alone, and is partly aimed at the return's certificate. Seed 1 finds that bug, and `recover-alone-despite-a-return` shows in 19 of 150 such seeds.
Of 2,000 fresh seeds with an absence, those with three agents, about two thirds, were played, and none failed. Each took about 0.15 s of processor time, against 0.25 s for an average seed.

## Measured

On real processes and overloaded cores, a hold was confirmed 1.4 to 1.7 s after the agent's start. That is six restarts: on a sound, an old and an empty disk, in each layout. Every relay was silent, so each had the witnesses' full second.

**Tests.** `TestAZoneGoesOnWhenAnAgentRestartsWhileAnotherIsDead`, `TestBothSurvivorsGoOnAfterAPowerCut`, `TestAnAgentIsOutOnlyAfterALongSilence`, `TestAnAgentThatReturnsCountsAgain`,
`TestOneSurvivorIsEnoughOnceBothOthersAreReplaced`, `TestTwoSurvivorsThatArePutBackTogetherWait` and `TestTheAbsenceModel`.

## The price was looked at again

A review showed it as a bug: C returns after B has died, so a majority runs, and takes no order (`TestAnAgentThatWasOutMakesAMajorityWithOneSurvivor`). It is now a stated limit.
Suppose that A and C went on, and B was only cut off. They commit an entry, A loses its disk, and C is cut off again. B sees just what it sees when C is dead and A restarts, so it would let A recover without that entry.

Three rules were then tried in `models/reunion`. In each, A notes on its disk that it has taken C back.

| A takes C back | Outcome |
|---|---|
| At once | Loses a confirmed entry when A's disk is put back |
| Once B's word has lapsed by the clock | Safe. But a survivor that is down for longer than that can never recover from its partner. To act within the test's 15 s, the word must lapse sooner than a machine reboots |
| Once the relays' nodes have stored that, and a recovery from the partner asks them | Serves both cases, unless those nodes share A's machine, as a substation's may. One image then loses a confirmed entry. It also makes a saved change rest on the relays' disks, of which any number may be lost |

No rule among the three agents can do better. Compare two runs that begin with C out:

1. C is dead. A is down for a minute, and starts on its own disk.
2. B is cut off for that minute, which A and C cannot tell from its death. They take an order. C is then cut off, and A starts on an image from the minute's beginning.

A's disk, B's state and every message that either gets are the same in both. So if they go on in the first, they do in the second, and lose the order with only one disk put back.
Word that B's process is gone does not help: with B restarted too, the first run is a power cut (`TestBothSurvivorsGoOnAfterAPowerCut`). Letting only one fixed survivor take C back leaves that one unable to restart.

So a rule that serves both needs a fourth disk that is counted on, and a zone that can have one can have five agents. The clock only chooses which case waits, and a reboot beside a lost control centre is the likelier.
Safety comes first, and the rule stays. The zone goes on as soon as B is started again, on any machine and with an empty folder.
