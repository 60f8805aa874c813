# "Clear storage" erased pending notes

Found by a review that read the app against Android's source and reference. It was not seen on a handset.

A worker who freed the space of videos in Android's settings would lose her notes and her enrolment.

**Cause.** The manifest had no `manageSpaceActivity`, so the settings offered their own button.

**Fix.** That button now opens `StorageActivity`, which explains the data and leads to the library, where titles can be
removed.

**Cost.** Erasing the app's data on purpose needs an uninstall. A maker's cleaner may ignore the attribute.

**Test.** `ManifestTest.settingsOpenTheAppsOwnScreenInsteadOfClearingItsData`.
