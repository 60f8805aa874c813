# The monthly figure miscounted arrivals

- **Found:** by a tester, on real nodes. A patient who was sent onward and did not arrive counted as arrived. A completed referral that was then corrected counted as neither seen nor arrived.
- **Cause:** `ReferralCounter` used only the highest state of the latest version.
- **Fix:** it uses the valid states of all versions. The month and the delay are still those of the latest.
- **Cost:** none.
- **Test:** `MonthlyFigureTest`.
