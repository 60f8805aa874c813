# Alerts that nobody saw counted as opened

A tester saw it in a browser: of four long alerts, the two below the screen were reported as opened, as was one that
arrived on an untouched screen.

**Cause.** Every alert in the page was marked at every poll.

**Fix.** As for notes, an alert is marked if it is in view when the user opens or touches the screen. The banner stays
on that screen too. Unopened alerts no longer go first, which would put one above its opened correction.

**Cost.** None.

**Test.** `AlertsScreenTest.alertIsOpenedOnlyWhileItIsInViewOfAUser`.
