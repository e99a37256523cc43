# A fallback was misdated if its node froze during a pickup

**Found by** the audit's `events true`, at ce64397 with seed 3157454308.

**How it showed.** An event had a relay on its default before it was. That diary was not kept, and the seed does not fix how a run interleaves. Its length and the event's time fit `live --serve`, a second into the pause of the relays' nodes.
Earlier repeats had played `operations`. A copy of `live --serve` with 100 such pauses failed the check once: a node froze in a pickup, and dated the fallback 0.9 s early, with a doubt.
So this is a cause of that failure. That it was the cause in the first run cannot be shown.

**Cause.** A fallback that is seen late is dated by the relay's timer, unless a pickup was holding it up. The node took its last reading for that, though it was seconds old.
A polled relay's fallback was then dated to the middle of the pause. A reporting relay's was dated to the node's waking, **up to 4 s late and with no doubt**. `events true` cannot see a date that is late.

**Fix.** A running node reads its relay every 50 ms in a pickup. The pickup now counts only if the last reading is that recent.

**Cost.** On a relay that takes over 50 ms to answer, a fallback that a pickup held up is dated to the last reading before it, and may have a doubt.

**Test.** `TestAFallbackIsDatedByTheTimerThoughItsNodeFrozeInAPickup`.
