# A background restriction stopped the service with no warning

Found by a review that read the app against Android's source and reference. It was not seen on a handset.

Every requirement showed as met, but the closed app would receive nothing.

**Cause.** The app checked only the battery exemption. While `ActivityManager.isBackgroundRestricted` is true, Android
runs no alarm or foreground service of a closed app.

**Fix.** Only the user can lift the restriction, so it is a `Requirement`, with a warning and a button that opens the
app's settings. `ActiveServices` keeps a restricted app's service in the foreground only while that app is visible or
another app binds it, so the closed app cannot run meanwhile.

The service also stayed out of the foreground after the restriction was lifted, because the app started it only if it did
not exist. Each alarm and each return to the app now starts a demoted service again.

**Cost.** One call to `ActivityManager` for each alarm.

**Test.** `SetupActivityTest.backgroundRestrictionIsReportedDespiteTheBatteryExemption`,
`DeviceServiceTest.alarmReturnsADemotedServiceToTheForeground`.
