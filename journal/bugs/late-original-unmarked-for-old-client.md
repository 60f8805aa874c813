# An older client sees no mark on a late original

A tester read an upgraded member's inbox with the client of 0.4.0. A resend and its later original both looked new.

**Cause.** That original has `repeated_as`, where 0.4.0 gave it `repeat_of`.

**Fix.** None. With the old mark, [two members could each delete a different copy](members-disagree-on-repeat.md) and
erase the referral, which is worse.

**Cost.** Clients must read the new field; the changelog has the step.

**Test.** `FacilityRepeatTest` pins the new marks.
