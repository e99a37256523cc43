# The audit took a repeated status for a new save

**Found by** a run of the whole audit, seed 248049856, in which `P2 majority` failed twice.

**How it showed.** A site's status got `not_saved`, and was saved a moment later. Given again 28 s on, with every agent stopped, it was answered as saved, in those earlier epochs. That is true.

**Cause.** The check took each request for a new status. A repeat of one whose wait ran out now shares it.

**Fix.** Such a repeat is judged from when the status was first given. A repeat of one that was confirmed is still judged by itself.

**Test.** The forged diary `P2 majority: repeated` has both requests after the agents are lost, and must fail.
