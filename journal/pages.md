# The study and the report as single files

Larkspur has 4,800 pairs, each with two plots in four or five grid states. At an estimated 5 KB a plot,
ready-made SVG would be some 200 MB; that was not built. Go's `html/template` was avoided too, since every
relay process runs the same binary.

The pages hold each feeder's data as compressed JSON, and a script draws the chosen one as inline SVG.
Larkspur's study is 1.6 MB and the report of `chaos` 0.5 MB; each opens in about 0.1 s in Chromium. The
same drawing functions can take live data.

The price is that the script evaluates the curves a second time. Margins and operate times come from the
solver, and a browser test checks that its dots lie on the script's curves.

Names reach the page only as text nodes, and the page's policy allows one script, by hash, and no fetch.

Looking at the first version changed three things. Curves that cross above the highest fault current
looked like miscoordination, so that region is shaded. Dozens of refused transfers pushed the feeders off the
screen, so they come last. A network failure drawn on every relay hid the groups, so it has one bar.
