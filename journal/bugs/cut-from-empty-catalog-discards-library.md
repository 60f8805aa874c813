# A cut from a wiped laptop deleted a retired publisher's files

- **Found:** by a tester. `program cut --keep-all --discard` signed an empty final cut.
- **Cause:** only `push` checked that the device's catalog was usable.
- **Fix:** both refuse an empty or unconfirmed catalog, and a withdrawn device. `--discard` also refuses a device that lacks one of the publisher's districts.
- **Cost:** more refusals.
- **Test:** `CutCommandTest.deviceWithoutACatalogSignsNoCutOnRequest` and `deviceOfAnotherDistrictSuppliesNoCut`.
