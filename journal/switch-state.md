# One owner for a switch's state

A switch's state had four owners: the controller's request bit, the node, the leader and the API. Now each zone's log has its position and one named state.
The node proposes each change as a new status, so "saved" means logged, and a new leader or a restarted node starts from the log. `models/order` has the rules.

## Choices

| Question | Chosen | Lost |
|---|---|---|
| Which request is an order after a restart? | One that every zone's log has unused | None, which leaves a feeder dead after each restart in mid-restoration. Any that the log has not refused, which acts on a bit of any age |
| When is an order used? | Once `Closing` is logged, before the move | Once the move is read. A tie could then close, trip and close again across a restart |
| Who clears the bit after a lockout? | Nobody | The gateway. Open with no request would then close onto the isolated section |
| Which switches share a line? | Any two that may cut load off in one zone | Lines in the plan. Released plans have none, so the cautious rule is needed anyway. It costs a wait where the lines differ |
| Transfers on feeders without modes | They keep their promise, which frees them with no agent. The zone counts them by their logged status, and their node keeps a refusal | Logged permits for all, which would change every released plan and its procedure |

## What cannot be kept

"After a lockout or a person's move, close neither way until a new order" needs the node to read the switchgear while `local` is on, or a position that it did not expect.
The `blind` model fails for want of that:

- A person comes and goes at switchgear that is open already, while its gateway is down.
- The gateway dies as it closes at home, and the section trips and is reset before it is back. Logging that use first would not help with the case above, and a live island must rejoin with no agent.

Both are now closed by [giving up the order](bug-visit-while-the-gateway-is-down.md) of switchgear that is found open.

The log alone was not enough either: a gateway that was cut off, saw a lockout and restarted took up the older order. So its own disk has its last state, which can only void one.

## Wrong guesses

- A tie that isolates nothing first opened its section, and then logged its use. Cut off in between, it left the load dead. It now logs first.
- A request that came on, or went off, during a lockout counted as a new order, for restoration schemes' sake. But a person who closes a tie onto a fault sets it too. Now nothing closes as `local` goes off.
- A request that was withdrawn while the section was opening left the state idle and the section open (seed 280).
