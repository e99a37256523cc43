# Recovery slept for as long as a pause had lasted

**Found by** an independent test of the core.

**Showed as** an agent that stayed `recovering` for 45 s after the others had been frozen for 45 s.

**Cause.** It waited a round trip to ask again, and its only sample had waited out the pause.

**Fix.** The agents' round trip is at most 5 s wherever a wait follows it, and recovery asks again within 1 s.

**Test.** `TestRecoveryAsksAgainSoonAfterAnswersThatWaitedOutAPause`.
