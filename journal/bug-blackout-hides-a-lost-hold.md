# A blackout just after a hold hid its loss

An independent test of [the fix before](bug-late-witness-after-a-restart.md) left this. A hold was confirmed, every node lost power within 0.5 s, and the agents started from older images. The zone ran on with no hold and no alarm.
Relays' nodes store an order's epoch only after that time, and the API keeps it in memory.

A hold's answer now waits for a witness. The API asks the leader, which has every relay's node in reach store the epoch at once, and answers when the first has. The API repeats its question, so an election loses nothing.

| Option | Why not |
|---|---|
| Store every order's epoch at once, and wait for nobody | It only shortens the time, and a fast trip's moves would queue behind those writes |
| The API stores the epoch | It often shares a machine with an agent, and is put back with it |
| Wait for every relay | One dead modem would delay each hold by seconds |

It costs a hold two datagrams for each relay, and up to one round trip and one sync, which overlap with its moves. The answer waits 2 s if every relay's disk has failed.
If every relay is silent it does not wait, and names the held relays as unconfirmed. Only a running API is then a witness.

The tests are `TestOldDisksAreSeenAfterABlackoutAtTheInstantOfAHoldsAnswer` and `TestAnEpochIsCalledKeptOnlyOnceARelaysDiskHasIt`, and the rules are in `models/kept`.

## When no relay can store it

That case was then listed as one that cannot be fixed, since every disk that knew the hold has been put back. But the API had confirmed the hold, and its disk need not be among them.
So if no relay's node is in reach, or none has stored the epoch in 2 s, the API stores it before it answers, and is a witness after its next start. A usual hold costs nothing more.
Only images of the API's machine too can now hide the loss, and those are outside what is assumed. The test is `TestOldDisksAreSeenAfterABlackoutThoughEveryRelayWasSilent`.
