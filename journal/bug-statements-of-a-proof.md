# False or missing statements of the planner

An independent test of the protection engineer's commands found each.

| What went wrong | Cause | Fix |
|---|---|---|
| `optimise` passed over a multiplier that keeps the margin exactly | The slack that ends raises round a loop was added before rounding up to a step | Steps end the raises themselves, and get none |
| `verify` left out a pair that needs an order which no leases can keep | It was cut in silence | The plan marks it, and `verify` lists it |
| A refusal's advice gave no plan | Its trial also left the secondary's lines unprotected | The advice says so |
| A restoration's `unprotected` tie was named nowhere | Coverage went through only the transfers that normal covers | It is counted and named |
| `verify` dropped a restoration named `Bridge` | Keywords won, in any letter case | An exact name wins. A name that still fits two modes is refused |
| A line that shorts a regulator was refused for the `kv` of a bus | Only the voltage that results was looked at | The error names the line |
| An open shunt that is not `switched`, the guess at residual inrush, and the dropped factor on delayed stages were not named | | The proof names them |

The tests are in `commands/proof_test.go`, `TestAMarginMayBeKeptExactly` and `TestALineThatShortsARegulatorIsNamed`.
