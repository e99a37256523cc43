# A copy that got its turn again was never leased

**Found by** the search, at seed 960300091, soon after it began to draw a second copy of a relay's node.

**How it showed.** The second copy spoke for 100 ms. The leader then turned back to the first, whose relay stayed on its default for good. That is safe, but it broke convergence.

**The cause.** A leader forgets a node's pass when it meets another boot, and a node names its pass only in answer to a certificate. The leader sent certificates until any report came.
A restarted node has nothing to report unasked. A copy that returns does, and its report answered a grant from before the leader had forgotten it.

**The fix.** Certificates go on until a report answers a grant that was made after the boot was met. To send them while no pass is known would have been shorter, but a relay with an unfit profile never names one.

The case is `a-returning-copy-is-never-asked-for-its-pass.toml`, in the search's stored regressions.
