# A second member posts a correction without its link

- **Found:** by a tester, on real nodes. After the original was deleted, the second member posted a correction from the API without `deprecatedID`, and got a false 409 or made a second record.
- **Cause:** only the first member's ledger and the erased payload had the original's `instanceID`.
- **Open,** with no attempt and no test yet.
