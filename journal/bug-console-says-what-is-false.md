# The console said four false things

**Found by** working a restoration, a fire day and a month's report in a browser.

| It said | Cause | Now |
|---|---|---|
| A restored section is fed from its own substation | The diagram had only the normal topology | The API says which relays lie beyond each switch's open line. The page draws them by that switch's position, and says if nothing reads it |
| Nothing needs attention, while a tie waited for the other feeder | A summary looked only at its own zone, whose change was over | It lists each order for a switch that is not carried out, with what the other zones wait for |
| A relay that a person had moved is on its group because of fast trip | The mode came first among the reasons | A person comes before every mode, hold and lease |
| A history to the 9th, without the 9th | A last date meant the start of that day, unless that left no time | It includes the day |

**Options that lost.** Drawing the true tree for each topology needs a second layout, across two feeders. Colours and a sentence say nothing false, and came sooner.

`ctl history --to` keeps its meaning, the start of a day. That is documented, and a script that adds up months by it would count a day twice. It now says which day it leaves out.

**Tests.** `TestTheDiagramShowsWhereASectionIsFedFrom`, `TestAFeederNamesTheOtherFeedersRelayThatATieWaitsFor`, `TestAPersonsChoiceIsTheReasonInAnyMode`, `TestTheConsoleReadsAndShowsTimesAsPeopleMeanThem`.
