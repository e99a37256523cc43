# A pass that is lost in a hidden pickup

**Found by** the search, on seed 740789 at e4dd73dd. Later timings no longer show it, so a story keeps the case.

**Showed as** `Convergence`: a sound relay stayed on its default after it had lost power.

**Cause.** A pickup that the relay did not show held up its fallback. Its node saw the timer overdue, and selected the default. The relay lost power 163 ms later, before the node had read that the write had failed.
After the boot the node found the default, took that for its own work, and revoked the pass.

| Option | Result |
|---|---|
| Revoke only if the relay has answered without a break | Not built. A relay with dead logic, whose link drops after that write, shows the node the very same. It would keep its pass |
| **Have the checker allow it** | Built. The manual already says that a hidden pickup can cost a sound relay its pass, and the checker allowed that where no power was lost |

The allowance needs a loss of power, a timer that has run out, and a pickup within W under a failure that can hide it. With it, the seed holds at e4dd73dd.
