# A withdrawal by name told nobody

A tester renamed a chart in a published directory, and then withdrew it with a reason. The command printed `withdrawn`,
and phones kept the chart under its old name, with no notice.

**Cause.** Content stays while any name lists it, and the command did not look for others.

**Fix.** It refuses a reason that would reach nobody, and gives the other names and the SHA-256 that ends all. With no
reason, it ends the one name and lists the rest. Ending all unasked would break another form with an equal media file.

**Cost.** One listing of the catalog for each withdrawal by name.

**Test.** `LibraryCommandsTest.reasonIsRefusedIfAnotherNameKeepsTheContentLive`
