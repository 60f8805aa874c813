# A restored sender got no second receipt over a live path

Two rehearsals of [the outside check](../four-machine-faults.md) found it. A restored sender's note stayed `pending`, although
every member had it and a live path led to them. At its expiry the sender would have warned of a loss. In both records the
sender had one token, and a member had left.

**Cause.** A body in transit was answered with its first receipt only. A carrier that knew a former member's second receipt
also stopped the body and returned that receipt, which the sender rejected.

**Fix.** A member or carrier answers such a body with the second receipt too. Only a valid one stops the body, a carrier with
several returns a valid one, and it requests the successor of an invalid one.

**Cost.** A signature verification when a carrier gets a delivered body again, or is offered a known receipt whose signer has left or
been replaced. No format changed. A carrier that runs 0.4.0 behaves as before.

**Test.** `LostSecondReceiptTest`.
