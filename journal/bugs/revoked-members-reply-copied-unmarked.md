# A revoked member's reply was shown with no warning

**Found by** a tester. A nurse who knew of a colleague's revocation copied that handset's later reply from a third member.

**Cause.** A copy's signature was checked, but not its signer's standing.

**Fix.** A copied reply has `sender_status`, and the app shows the inbox's warning above it. Refusing the copy would hide
from the members what the worker may have been told.

**Cost.** The handset's earlier replies get the warning too, as its earlier notes do.

**Test.** `MemberReplyTest.copiedReplyOfARevokedMemberIsMarked`, and `FacilityNotesTest` for the app
