# A reinstatement cancels a withdrawal that it did not know

**Found by** a tester. One publisher withdrew and reinstated a chart while another withdrew it for a wrong dose. It
stayed current.

**Cause.** Withdrawals were only counted, so knowing one passed for knowing the other.

**Fix.** A statement also names the title's withdrawals that its signer knows, and any other ends it. The original
script now needs `reinstate` in its set-up.

**Cost.** 10 bytes for each earlier withdrawal, in an optional field. Release 0.4.0's statements are still compared
by count.

**Test.** `VersionChainTest.reinstatementUndoesOnlyTheWithdrawalsThatItsPublisherKnows`
