# Leaders made way for an API that had been quiet

**Problem.** A run at ten times Larkspur had 72 elections in 20 s. Of those, 59 came 1.3 to 2.1 s after the first order, and 58 of the 59 were in the 30% of zones that had been ordered.

**Cause.** An API counts as reaching an agent once it has echoed that agent's stamp. Followers answer an order at once, so its repeats echo them. The leader answers later, and its last answer ends the repeats.
If its earlier answer was lost, or crossed the last repeat, nothing echoed the leader. After a silence the followers then seemed the better reached, and the leader made way.
A running API asks each leader every 300 ms, so it meets this only if it speaks briefly and stops. The test bed's operator speaks only to give orders.

| Option | Verdict |
|---|---|
| Have the test bed's operator poll | It hides the fault |
| Count any datagram from an API | A leader whose answers are all lost would stay |
| Ask the APIs during a canvass | That is a second later, and an API that has stopped by then still favours the followers |
| **A leader that is asked with an echo over 2 s old asks the API back** | Taken. Followers count an echo for 3 s and the leader for 5, so the leader's then outlasts theirs. An API that polls is never asked |

The question is the one that a recovering agent puts to its witnesses. When a leader makes way is unchanged, and so are the models.

**Wrong guesses.** A slow disk, a late order and late followers did not reproduce it: each left a repeat between the leader's first answer and its last.

**Left.** If every such question or its answer is lost, and the API then says no more, the leader still makes way once. The run at ten times was not repeated for this entry.

Test: `TestALeaderStaysForAnAPIThatGivesOneOrderAndFallsSilent`.
