# A closing that never showed was repeated without end

**Found by** a reading of the switch's node.

**How it showed.** The controller accepted a closing, and the next reading still had it open. The gateway wrote it again after each `switch_ms`. A breaker that trips as it closes, and does not lock out, was so pumped onto its fault.

**Cause.** A write that did not show was taken for one that had not been made.

**Fix.** An order is good for three closings that the controller has not refused. The switch is then stopped as after a trip. A refused write closed nothing, and is still repeated.
One try would leave load dead for a single lost write.

The first fix counted only closings from open. An independent test showed that a live island closes its boundary from away.

**Tests.** `TestAClosingThatNeverShowsIsGivenUp` and `TestALiveIslandsClosingThatNeverShowsIsGivenUp`.

**Cost.** Switchgear that loses three writes in a row needs a new order.
