# Retracting a correction that then expired left its original valid

- **Found by** a tester, on real nodes.
- **Showed:** the worker retracted the current version as the wrong patient. Only the retraction arrived, and the clinic kept the first version with no mark.
- **Cause:** a retraction names one note, and only the expired note named its original.
- **Fix:** retracting a correction also retracts each version at its destination that no delivered note replaces. A clinic's automatic retraction of an onward note does not: the onward model test showed that a thief's retraction then ended the genuine version too.
- **Cost:** one more retraction for each such version.
- **Test:** `SentCorrectionsTest`.
