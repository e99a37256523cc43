# Readers dropped shots and a source's second level

**Found by** an independent test of importing and planning.

**How it showed.** A recloser from OpenDSS or CYME was proven as one that never recloses. A CYME source's second level, ten times as weak, changed nothing. An export with no load file was given that of another export. Ordinary exports were refused for numbered names, `KVLN`, or solar and a battery with one number.

**Cause.** Shots were passed over with the settings, though the planner never chooses them. The CYME reader passed over every column that it did not ask for, and fell back to any file in the folder.

**Fix.** Devices keep their shots, also under a list that has no column for them. A source has its strongest level, and its weakest as `outage`. The CYME reader lists the columns that it may ignore, and names every other that holds a value. It takes no file that may be another export's.

**Cost.** Reclosers are graded in every shot, so their backups may be slower. A CYME source with no zero sequence, which became ideal, is refused.

**Test.** `facts_test.go` in the importer.
