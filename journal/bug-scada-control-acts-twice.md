# A control acted twice, and one that acted was called inhibited

The outstation repeats an order until each feeder has answered, and gave each try a new name. So if the answer to a latch off was lost, and a person then ordered fast trip and saw it finish, the next try put the feeder back in normal.
All tries now have one name and one date (`TestAControlWhoseAnswerIsLostUndoesNoLaterOrder`).

A zone's key for an order covers its body, so each try must have the whole list. That costs the feeders that have answered up to six needless repeats, while one has not.
Leaving the list out of the key would save those, but a client that used a name twice would then lose an order.

`falls_short` is a 409, and every 409 became status 10. So a latch on a feeder that can only stop reclosing was "inhibited" if the relays moved within the wait, and a success if they were slower.
The status now goes first by whether the log has the order (`TestAControlThatIsTakenSucceedsThoughItsFeederFallsShort`).
