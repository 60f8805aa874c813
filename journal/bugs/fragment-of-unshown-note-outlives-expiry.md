# A carrier keeps a fragment of an unshown note past its expiry

- **Found:** by `BurnTest`, facility seed 4496: "copies outlived every expiry".
- **Cause:** a member's first receipt gives a fragment its grace period. Here its note was lost with the sender's disk, and
  the checker allows that period only if a member has shown the note.
- **Open:** the carrier's history is the same if the note reaches the member by another path, and it must then keep the
  fragment in case that member loses her disk. Nothing is lost, and the fragment goes within three days. The checker
  allows it the period only if the carrier has that fragment's receipt.
- **Tests:** `FragmentGraceTest` has both histories.
