# A replaced onward form stays set aside

- **Found:** by a tester, on real nodes.
- **Cause:** the forwarder sets a form aside for a clinic's warning that it was corrected, and nothing clears that mark when the correction arrives.
- **Open,** with no attempt and no test yet. The records system has the right version.
