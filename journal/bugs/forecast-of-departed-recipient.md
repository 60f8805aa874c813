# The forecast counted a departed recipient as in range

**Found.** A tester switched the recipient off. The app said "about a minute, 9 in 10" for 90 s, and "unlikely"
after a restart.

**Cause.** `Routing.forecastArrival` used the contact, which outlasts at least two minutes of silence, and
longer on a device that rarely scans.

**Fix.** It uses the list of nearby devices that the app shows. That drops a device after 21 s of silence if the
receiver was on for 6 s of them, and otherwise after a minute. Until then, silence does not prove absence.

**Cost.** A device that rarely scans may show the general forecast for a recipient who is still in range.

**Test.** `ForecastTest.destinationThatIsNoLongerNearbyDoesNotRaiseTheForecast`.
