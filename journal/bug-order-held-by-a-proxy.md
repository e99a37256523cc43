# An order that a proxy held followed a later one

## The problem

A review of the manual found that an order that was given up within 2 s, behind a proxy, could undo one that had been confirmed since.

## The cause

An order that may have been overtaken goes on if its socket answers. A proxy's does, though its client has gone.

## The fix

An order gets `late` if its API has taken and answered another about the same thing since its ticket. Only the client can repeat it. That costs a round trip where two clients order one thing within 2 s.

## What is left

The later order may have gone through another API. We tried the same refusal there. An API learns of another's order only afterwards, so it cannot tell one from just before the ticket from one after it. Ten tests of plain use then failed: a script that changed API, or gave its first order to one that had restarted, got `late`, and so did rival transfers. That is marked as `TestAnOrderThatAProxyHeldFollowsNoneOfAnotherAPI`.

## Tests

`TestAnOrderThatAProxyHeldFollowsNoConfirmedOne`.
