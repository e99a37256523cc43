# One late datagram made a restarting zone give up sound logs

**Found by** an independent test of the core, staged and then under random delays of up to 2 s.

**Showed as** a zone that waited to be begun after a power cut, with its passes lost, though no disk was touched.

**Cause.** A witness knew a certificate that the other two agents had just made. The third asked them again only if its answers lacked that at that instant.
An older answer then replaced the newer one, and the witness seemed to prove every disk old.

**Fix.** The test is made where the verdict is: a log is given up only on answers that were all sent after the witness was heard.

**Cost.** One more round trip before old disks are known to be old.

**Test.** `TestOnlyAnswersThatFollowAWitnessCanShowThatALogIsOld`. The finder's script passes on real processes.
