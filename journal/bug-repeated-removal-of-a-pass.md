# The repeated removal of a pass was confirmed falsely

**Found by** an independent test of repeats.

**How it showed.** The repeat got 200, though the relay had been given its pass again.

**Cause.** The answer to a known key echoed the request, unless the pass had been revoked.

**Fix.** It gets `superseded` whenever the log has another pass. It costs nothing.

**Test.** `TestARepeatedRemovalOfAPassThatIsBackIsNotConfirmed`.
