# A retired publisher's alert was called stolen

A tester retired a publisher before the office had her alert. The cut suspended it, and the app spoke only of theft.

**Cause.** A suspension does not record why the publisher has a cut.

**Mitigation.** The texts name both causes, and refer an alert's reader to her supervisor. No new test covers the wording.

**Open.** The app still cannot tell the causes apart, and a suspension can raise a notice for an expired alert.
