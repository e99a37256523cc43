# The console was green beside exceptions, and said other things that were false

**Found by** an independent test, in a browser.

| What it showed | What it shows now |
|---|---|
| "Every line is in fast trip", in green, beside a bypass | The bypassed relays, in red. The diagram marks them |
| A green "met" on abnormal feeders | "met with exceptions", as a warning |
| That a relay in fast trip went to its default when it lost its leader | That it keeps its mode |
| A dialog for cancelling that left out tags and orders with no id | Both, and the command that overrides a hold |
| The last list of an order's lines, under a stale page, once the order had ended | That it has ended |
| "NOT CONFIRMED" for a cancelling that was saved, and an order that seemed to stand | That it is saved, and who cancelled it |
| "local control" after the person had left | That the relay can be put back, and afterwards that it is back |
| Orange over red on lines that another feeder supplied | Red, and where they are fed from |

A mistyped feeder no longer closes the dialog of a declaration. **Declare out** is offered without choosing the relay first.

**Cause.** Each took a summary word of the API for the whole truth, or worked something out that the API had not said. The API now gives `bypassed`, `cancelled_by`, `ended` and `in_control`.

The tests are in `systemtest/console/exceptions_console_test.go`.
