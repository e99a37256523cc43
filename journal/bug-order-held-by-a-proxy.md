# An order that a proxy held followed a later one

## The problem

A review of the manual found that an order that was given up within 2 s, behind a proxy, could undo one that had been confirmed since.

## The cause

An order that may have been overtaken goes on if its socket answers. A proxy's does, though its client has gone.

## What was tried

Only a refusal and the client's own repeat prove that it still waits. So an order got `late` if another about the same thing had been answered since its ticket.

- An API learns of another's order only afterwards, so it cannot tell one from just before the ticket from one after it. Ten tests of plain use failed.
- Within one API the rule held. But an independent test then had a distant operator's fast trip refused at every try, beside a script that ordered one of its feeders often. That is worse than the bug, so the rule was taken out.

## The fix, for one API

The rule now applies only to an order that could undo a hold or a mode for fire, so it can keep no protection out. It costs such an order a round trip if its ticket is older. See `TestAnOrderThatAProxyHeldFollowsNoConfirmedOne`.

## What is left

Other orders, and those at two APIs: `TestAnOrderThatAProxyHeldFollowsNoneOfAnotherAPI`. `ctl` and the console never give up so soon.
