# A former publisher's entries apply up to a signed cut

## Problem

Release 0.5.0 compared two times for each catalog entry: when it left its signer, and when that signer's revocation took effect.
Both were estimates from several clocks, with a provisional form, a timeout of seven days and two drift constants. A dozen entries of
this journal repair that comparison, and six known issues remained. It also answered the wrong question: the theft precedes the
revocation, so exact clocks still keep a thief's entries.

`CatalogCutPropertyTest` fixes what two publishers sign, and varies dates, reboots, pauses, cards and the order of arrival. It
compares every device with one that got only the genuine entries. The old rules failed 48 of its 48 histories; the new ones fail none.

## Decision

The roster names the entries that stay. A verdict is then a function of the roster and the entries, and nothing stores one.

- A revocation or retirement names handsets by generation. Replacement alone ends nothing, so a planned one delays no title.
- A cut is the set of the kept entries' chain hashes, 8 bytes each. The latest cut wins, so it can grow or shrink.
- Suspended entries are stored and relayed, so that they reach the coordinator. Their copies stay on flash.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What a cut lists | A hash for each entry | One head for each log is smaller, but a device with a shorter prefix must either trust it, which lets a thief fork the log, or hide genuine titles until it has caught up. 8 bytes are under 8% of a title's entry, which every device stores anyway. |
| Where it is | Settings entries of up to 4,096 hashes | In the device's own entry, it would travel in a demoted publisher's every handshake. The commit counter's records also end at 64 KiB. |
| A revoked publisher with no cut | Everything is suspended | "What I already had" depends on the order of arrival. It remains only for withdrawals that 0.5.0 signed, until the first push. Those devices refuse new entries, which needs no stored state. |
| A retired or demoted one with no cut | Everything applies | Hiding a trusted publisher's library gains nothing. |
| Who chooses the first cut | `push`, which prints it | Waiting for a person would hide the library, forms included, after the documented `revoke` and `push`. Keeping all that the device has would keep what arrived between the two commands. |
| Copies of suspended titles | Kept; spare ones are evicted first | Deleting the spare ones at once would cost weeks of carrying after one short cut. |
| Undoing an applied entry | Reload the device | Every index would need undo code. The review runs before the commit, so a revocation that arrives with a whole cut reloads nothing. |

The first cut is the one place that reads clocks: it omits what the device cannot prove, by its age clock, to have had before the
laptop's date of the revocation. That is a proposal on one pair of machines, which every device then applies alike and a person can
change. A laptop whose date is set back between the two commands, but not beyond the signing, proposes too much.

## Wrong guesses

- Equal logs no longer imply equal titles, and sessions number titles by a digest of the logs. It now covers the suspensions.
- A page without release times precedes every cutoff on 0.5.0, so relaying suspended entries would have applied them there. Such a
  page carries a release time that follows every cutoff.
- A thief's republication of a withdrawn title must keep its copy without serving it. The copy is detached from its title.
- Revoking replaced handsets made a device that had lost one revocation quarantine every sender, since its counter listed a handset
  that it knew. A listed handset now counts only against its own device. That also fixed two tests that were expected to fail.

## Cost

| | Lines |
| --- | --- |
| Deleted: `WithdrawalTimes`, `ReleaseTimes`, `ReleaseTime`, `PublisherCutoffs`, `KeyRotations`, `AuthorityClock`, `ClockStamp` | 781 |
| `PublisherLogs`, `RosterBackup` and `Membership`, before and after | 1,151 and 892 |
| New: standings, cuts, suspensions and their copies | 641 |
| New: the listing, `program cut`, `retire` and the signing at a push | 725 |

- A genuine entry that had not reached the source of the cut is suspended until a person extends it.
- A custodian's suspended copy occupies its cache, unlisted, until `--discard`. The burn test's check of a stuck request counts it as custody.
- A thief with modified software can fork a log on a device that lacked its end. The fork is suspended, but that device never gets the genuine rest.
- A replaced handset that was stolen keeps publishing through uninformed phones until it is revoked.
- A device of 0.5.0 accepts a thief's entry from an uninformed device of this release, which states no release time.

## Tests

`CatalogCutPropertyTest`, `RevokedPublisherTest`, `StandingTest`, `CutCommandTest`, and `CutBurnTest`, which changes cuts under faults.
`FileChecker` now also guards the last copy of a revoked publisher's title. `check_cut` of `faultcheck/releases/mixed_fleet.py` runs
against release 0.5.0.

## What a cut does not cover

- A genuine change that was still on its way is suspended. Keep it once it has reached the device.
- A revocation never waits for a catalog. If the device has none, was just restored or runs 0.5.0, `push` warns and signs no cut.
  Until one arrives, devices suspend all of a revoked publisher's changes, and none of any other's.
- A worker is not told that an alert which she has read was suspended. Send a correction.
- A thief's withdrawal deletes the copies on the phones that get it before the revocation. They fetch the title again.
