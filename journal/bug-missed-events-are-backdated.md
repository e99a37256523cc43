# Events were dated before they happened

Found by an independent test under load. An API that had been cut off dated a hold and a site's report 10 s early, with no doubt.

So that causes are not listed after their effects, all that a view brought was dated to its first switch. That also shortened the span by which the doubt is judged.
It is now done only if the whole span is too short for a doubt.

It costs nothing. `TestWhatWasMissedInAnOutageIsNotDatedToItsFirstSwitch` shows it.
