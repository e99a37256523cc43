# A relay's move passed in one step

**Found by** an independent test of the fix that made `amend` refuse a move.

A relay moved half way down its line, and both halves got new names. `amend` took that for a renaming. While the relay was out of service, the one beyond it had no backup.
`plan --after` accepted any move.

The check sought the relay's old line or far bus in the new grid. It now asks first whether the relay stands on another bus, while either grid has both.
Every plan that follows a running one makes the check, so a rollout does too. Test: `TestAnAmendmentDoesNotMoveARelay`.
