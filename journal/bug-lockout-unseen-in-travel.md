# A lockout went unseen while the switchgear showed no position

**Found by** an independent test of the clients, with a controller of its own.

**How it showed.** A section jammed as it opened, and its controller locked out for 5 s. Once it was reset and back at home, the old order closed the tie. The gateway read it 4,400 times meanwhile.

**Cause.** The driver dropped the whole of a reading that had no position, and so `local` too. Once a move was overdue, each failed reading made the next one due a millisecond later.

**Fix.** `local` is passed on from any answer that has it, even with no position, with `healthy` off or with `alive` overdue. The next reading takes it for a lockout. An overdue move is looked for every 50 ms.

**Test.** `TestALockoutStopsAnOrderThoughItsSwitchShowsNoPosition`.

**Cost.** None in ordinary use. An answer that cannot be read at all shows no lockout, as when one of its points has bad quality.
