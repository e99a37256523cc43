# An interrupted `users add` could not be given again

**Found by** an independent test of administration.

**How it showed.** The repeat exited with 2, because the token's file was there already.

**Cause.** The token is written before it is listed, and nothing told that file from one with a token in use.

**Fix.** A person's token ends with a short hash of itself, the deployment and the name. `add` and `renew` replace a file with such a token if that was never listed.
A repeat of an `add` that had finished changes nothing, and exits with 0.

**Cost.** New tokens are eight characters longer.

**Test.** `TestAnInterruptedUsersAddCanBeGivenAgain`.
