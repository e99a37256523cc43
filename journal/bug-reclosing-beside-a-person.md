# A feeder went on reclosing beside a person

Found by the search, in seeds 110131798 and 110156222. A late write, or a relay that was lost as it was handed back, counted as a person's, and a fast trip then left the head reclosing. A real person had the same effect, by design.

A zone granted no step at all while anybody had a relay. But a side step changes no curve, so it is as safe beside their group as normal's default is.
The zone now opens the change and grants side steps, and any first move that is the same copy of the default. It undoes none until the person's relay is back.

A recloser whose first move waits for nobody had no side step, since silence cannot hold it up. A person can, so it now gets one, from the groups that every mode and tie has left. `plan` names those that have none, as on an earlier plan.
We did not let such a recloser make its first move: that changes its curves beside a group of which nothing is proven.

It costs such reclosers a group, and a healthy change nothing. The tests are `TestReclosingStopsBesideAPerson` and the two cases in the search's `testdata`. The checker no longer excuses a zone that has a person.
