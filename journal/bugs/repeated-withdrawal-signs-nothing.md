# Headquarters' withdrawal of a phone that a team had withdrawn signed nothing

- **Found:** by `RosterGraphPropertyTest`, with 1,500 seeds. Another copy then revoked the team's laptop, and the stolen phone worked again.
- **Cause:** `revoke` and `retire` skipped a handset that had ended already, even by an entry that a cut can void.
- **Fix:** they ignore the ends that another delegated key has signed, and conditional ones.
- **Cost:** one more entry in that case.
- **Test:** `LaptopMergeTest.withdrawalThatRepeatsATeamsOutlastsItsCut`.
