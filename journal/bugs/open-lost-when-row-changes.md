# "Open" did nothing if the title's row changed meanwhile

A review of [click-after-double-tap-dropped](click-after-double-tap-dropped.md) found it, and a browser test showed it.

**Cause.** If a title's name gives no type, "Open" first asks the device. A refresh in that time can replace the row, and the
video or picture was then inserted after the old, detached one.

**Fix.** The app looks the row's button up again when the answer arrives.

**Cost.** None.

**Test.** `LibraryScreenTest.videoOpensAlthoughItsRowChangesWhileItsTypeIsRead`.
