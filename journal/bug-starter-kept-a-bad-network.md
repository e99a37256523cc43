# The test bed's operator kept a bad network after it had healed

**How it showed.** Seed 110021146 broke convergence. Every agent lost its disk while the network lost 60% of datagrams. In the shrunk case, a zone was begun only 18 s after that network had healed.

**Wrong guesses.** We suspected the wait between attempts to begin, which is reckoned from a round trip, and then the founder's survey. A trace showed one order, sent seven times, of which only the last arrived. The survey then took 3 ms.

**Cause.** It was in the simulator. The operator's node restarts to begin a zone, and takes the conditions of that moment. The end of a failure went to every node but that one, so it lost 60% of what it sent for the rest of the run.

**Fix.** The end of a failure of the whole network reaches that node too. The product and the checker are unchanged. The case is `begun-on-a-bad-network.toml`.

**What is left.** An operator's node that was already running suffers such a failure only in what is sent to it.
