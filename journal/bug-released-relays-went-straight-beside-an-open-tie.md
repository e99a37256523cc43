# Released relays went straight beside an open tie

**Found by** the search, on seed 748000586. It was [put down to the checker](releases-in-an-open-change.md#a-tie-that-its-operator-had-yet-to-close), and a review of the checker's allowances found it to be a real loss of margin.

**How it showed.** A hand-operated tie had leave to close, and was still open. People put every relay on normal's groups, and were released. The head went straight to the tie's group, while the others were on normal's.

**Cause.** A tie that may be closed counted as closed, which rules out every order but its own. The relays then lay on none, and went straight.

**Fix.** For released relays, such a tie rules nothing out. The zone need not know where it stands:

| The tie is | Straight | By the order that the relays lie on |
|---|---|---|
| Open | They lose their margin | They keep it |
| Closed | They had none, and have none until the end | The same |

The tie's other mode stays ruled out, since its groups do allow for a closed tie, and the way back from them does not. The checker's allowance is gone.

**The option that lost** was to ask the operator first. A release would then wait for a person, perhaps while the relays reclose.

**Cost.** With the tie closed, the relays make more moves, and may pass through fast trip's groups. The tie's load can trip those.

**Tests.** `LEAVE_RULES_NOTHING_OUT` in `models/release`, `TestAReleasedRelayGoesByABaseThatIsRuledOut` and `TestAReleasedRelayKeepsItsTurnBesideATieInFastTrip`.
Of 240 variations of that scenario, 5 failed without the allowance before the fix, and none after it.
