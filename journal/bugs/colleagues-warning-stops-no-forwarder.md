# A colleague's warning did not stop an OpenRosa forwarder

**Cause.** The forwarder read only `retracted_by`, which only the onward note's sender can set.

**Fix.** A form with the `origin_warning` `retracted` that the server has not accepted is set aside. It is not dropped as a retracted one is:
a warning has no dispute, so a stolen phone could otherwise keep a valid form out of the records unseen. A retry posts it.

**Test.** `OriginWarningTest`.
