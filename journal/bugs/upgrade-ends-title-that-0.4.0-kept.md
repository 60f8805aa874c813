# The upgrade from 0.4.0 ended a title that 0.4.0 served

**Found by** a tester. Release 0.3.0 published one content as `adult.pdf` and then as `child.pdf`. Release 0.4.0 relabelled `child.pdf`,
restarted, and listed both names. It then replaced `child.pdf`. After the upgrade `adult.pdf` was absent, and the publisher deleted its copy.

**Cause.** [Keeping old names ended](renamed-title-returns-after-replacement.md) also ended a name that 0.4.0 had revived. As that name
seemed live, publishing it under 0.4.0 signed no entry.

**Fix.** On loading, a publisher signs that name again if only 0.4.0 has retracted the title's listings, and its copy is whole and
still flagged as published.

**Cost.** An old name that 0.4.0 revived and served by mistake stays live until it is withdrawn. The name is not signed, and must be
published again, if the title is still live under another name, its new name expired without a retraction, the old name has a later
live version, or the publisher's catalog is unconfirmed after a restore. A phone that is upgraded before it gets the entry downloads the title again.

**Test.** `Version1LogTest.upgradeKeepsATitleThatRelease040ServedUnderItsOldName`.

**Later.** The name is now also signed if the new one has expired, and a restored publisher keeps the copy until its catalog is
confirmed. A title that is live under its second name keeps only that one: 0.3.0 defined it as a renaming, 0.5.0 lists it so, and a
relabelling by 0.4.0 cannot be told from one by 0.5.0. Reviving the name there would bring old drafts back. A passing test states that.
