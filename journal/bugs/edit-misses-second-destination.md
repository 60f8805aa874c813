# An edit missed one of a form's two destinations

A tester edited a form that a clinic and a hospital both had, and found three faults.

- **An expired edit gave no warning and could not be sent again.** The hospital's note is saved as a resend of the clinic's, which
  therefore counted as replaced. Now a resend to another destination does not replace an unconfirmed correction whose own
  destination has the outdated version.
- **Later edits skipped the destination of an expired edit.** Now it is skipped only if all its valid versions expired.
- **An edit of a deleted form retracted it at the destination that it names.** `EditRouter` tested for a changed field twice, with
  different arguments. Both tests now use the requested destination.

**Cost.** No change of format. **Test.** `EditRouterTest`, whose three tests failed before.

**Open, by reading the code.** Repeating the edit from Collect does not resend the expired note; "Send again" does.
