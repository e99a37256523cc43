# A refused `--already` cancelled a waiting order

**Found by** an independent test of the core, as a lead.

**How it showed.** An order for switchgear waited for its gateway. `--already` was refused with `has_device`, as it must be. Yet the order then ended as `superseded`, and nothing moved.

**Cause.** The report overtook the order as it was sent, before the node had refused it.

**Fix.** Unless the node last said that it has no switchgear, the API first only asks it, and refuses the report itself.

**Test.** `TestAReportThatIsRefusedCancelsNoOrder`.

**Cost.** A round trip, for a report to a node that the API has not heard yet.
