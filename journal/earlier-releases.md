# Releases 0.1.0 to 0.5.0

Their changes and upgrade steps. The [changelog](../CHANGELOG.md) has the present release.

## 0.5.0

### Fixed

[`bugs/`](bugs) has a file for each bug.

- **Order.** A note no longer waits for a cancelled or provably expired predecessor, or behind a roster backlog.
- **Attachments** are `delivered` only once one device has stored all of them. Deletion and retention spare those on their
  way, and readdressed ones keep the copy limit. A restored destination requests those that it lacks. An onward referral
  keeps its photo at a member of both facilities.
- **Facilities.** A note is routed again when its member is wiped, removed or replaced, and its sender keeps the warning.
  Late news that the only member was wiped or replaced marks her notes `loss_suspected`.
  One that a member has shown is offered to the others for up to three days past its expiry.
  Members share gaps, retractions, quarantine and forwarders' progress, and list skipped notes across a sender's restore.
  Those that only a hub or a relay joins confirm notes, if they and it run this release.
- **Deletion** and retention spare a repeat's only photo, and a damaged note that a forwarder lacks. Retention spares a note
  with an unsent reply, and a sent one whose facility has one member, for up to ten days.
- **Restores.** A sender whose counter survives keeps its cancellations and a spare token. A restore on a new machine is
  reported. A restored device keeps its roster, marks titles and alerts whose withdrawal it forgot, and announces every
  later withdrawal. A restored member keeps the notes that she held back, in quarantine if no other copy arrives.
- **Recalls** cover the same notes, and set the same marks, after a deletion or a change of alias. A retraction that
  may follow its sender's revocation is quarantined, also across a reboot, or a date that is corrected without one.
- **Disks.** A flipped bit repeats, hides or revives no note. No member signs for a damaged note, and its marks and retention stay local.
  A full disk gives up
  videos for notes, still starts, keeps counting PIN guesses, and leaves unsent notes cancellable.
- **Forwarders** post each entry in its current state, with late files and withdrawals. One refused entry stops no other.
  A server whose HEAD requests fail still gets forms, and a Digest server gets no Basic password during an outage.
- **ODK** answers are shown as they were given, and a submission gets 201 only if all of it was saved.
  A form or note whose loss is suspected can be sent again, as a repeat.
- **The app** keeps two tabs' drafts apart, marks as read only what was seen, and shows a retraction above an open note.
  Alerts ring in a locked or hidden page, and a draft that does not fit the disk no longer ends every contact.
- **Library.** No replacement, rollback, removal or eviction deletes a live title's last copy. Withdrawals survive crashes,
  restores and republication, concurrent assignments merge, and a revoked publisher's later entries are refused.
  A replacement handset announces withdrawals, a form with replaced media is marked, and a visitor's request crosses a hub.
  Publishing a directory replaces the versions that 0.3.0 left live. A phone reports that it lacks a form whose media have ended.
- **Programme.** A revocation or removal ends the person's codes and memberships. It also applies across a forked roster,
  and when the replacement handset brings it. A Linux laptop times it from its signing, whatever its date.
  `sync` keeps a renamed village's alerts and assignments. Merged cells and formatted ids are
  read as shown. The fleet page shows a second outage, and raises no alarm for weekly visitors.
- **Android.** Notifications return after a boot, a missing WebView or interface list no longer ends the app, and
  "Clear storage" erases no notes. The app can rejoin Wi-Fi without Internet, and leaves no photo in the gallery.
- **Runs.** A resumed replay keeps its run, contacts and energy, and `check` passes no incomplete history,
  and mixes no two replays. Under overload, titles do not expire early. `delay_s` gains nothing from reboots.
  A real full disk is recorded as a fault, also across a kill.

### Upgrading from 0.4.0

Stores, rosters and cursors open unchanged, and devices of 0.4.0 still talk to upgraded ones. Do not downgrade a directory.
A directory of 0.3.0 upgrades directly; follow [its steps](#upgrading-from-030) too.

1. Give ODK image questions `max-pixels=1024`, or set Collect's image size to Small. A form with a larger photo is now refused.
2. Let each forwarder catch up, and finish any interrupted replay.
3. Upgrade all publishers together, then clinics and couriers, then workers. Until its upgrade, a phone may assign a new version
   of a title to other villages, and still holds back a note behind a cancelled one. It also refuses a facility's
   expired notes, requests no attachment after a restore, and can mark an original as the repeat.
   It neither signs nor carries the receipt for a facility's whole attachment, so an upgraded sender lists one of over 8 KiB
   as `saved` until two members have it, and otherwise as `expired_unconfirmed`.
   It loses a new version's inherited assignment if the previous version expires, or is withdrawn by a publisher who runs 0.4.0
   or lacks the new one. It reports a form whose media have ended as received. Upgrade a facility's members together.
4. Publish under a new version each form that was edited without one, or that replaced a form of 0.3.0.
   Its answers are shown as raw values until then. Publish again, on its own, each form that computes media names.
5. Run `program sync`, and `uninvite` any replacement code that a second `revoke` was meant to end.
6. On a hub whose cache is full, remove the relayed titles once.
7. On Android 10 and later, enter each clinic's network under Clinic Wi-Fi.
8. If a publisher ran 0.3.0, keep its source files, and compare `vikela library` before and after its upgrade. Publish again any
   name that is missing, with `--reinstate` if it is refused. Withdraw any old name of a renamed file that should have ended.

| Change | What to do |
| --- | --- |
| A reused `Idempotency-Key` with a different note gets 409 `idempotency_conflict`, instead of 201 and a header. So does any repeat of a note or form that 0.4.0 deleted. | Retry with an identical request, and check for 409. |
| An ODK form with a file over 1 MiB, or over 4 MiB or 32 files, gets 413. One for an unknown destination gets 503 and is not queued. | It stays in Collect; send it again from there. |
| Other content under a used form id and version gets 400. Versions are in natural order. | Give each edit a new version. |
| Webhooks also get the kind `repeat`, `form_withdrawal` for earlier submissions, and deleted retractions with an empty body. | Accept them. |
| A webhook gets HEAD requests after four failures. | Answer with 2xx, 405 or 501. |
| An entry can be both `forwarded` and `set_aside`. A retried gap has `accepted_as`, and not `replaced_by`. | Accept both. |
| A new withdrawal of a form marks only the submissions of that version. | Withdraw each faulty version. |
| A `single_member` note can have `loss_suspected`. | Read that field whatever the `replication`. |
| An entry that alone keeps getting a 5xx is set aside. | Watch `vikela inbox --set-aside`. |
| `--openrosa` skips XML without `meta/instanceID`. | Add one to forms that `vikela send` sends. |
| A facility's retention waits for every registered forwarder. | A forwarder of your own must set `forwarded`, and register with `only_submissions` if it takes only forms. |
| `attachments --wait`, or `--output` at the destination, exits with 1 while files are pending. `--wait` also does if one failed. | Run it again later, or send the note again. |
| Deleting a delivered note gets 409 while an attachment is `saved`, unless it is retracted. | Wait until `attachments_pending` is false. |
| An inbox attachment can be `undeliverable`. So are a delivered note's pending ones after its destination's reset; they return to `saved` if it requests them, also from `delivered`. | Treat it as `expired`, and send again with `resend_of`. No state is final before expiry. |
| `resend_of` gets 409 if it would inherit an erased field or a damaged attachment. | Supply that field, or omit `resend_of`. |
| A deletion that a full disk cannot erase yet gets 507 `erasure_pending`. | Treat the item as deleted, and free space. |
| Sending gets a brief 503 while over 4 MiB are readdressed. | Retry. |
| Deleting an inbox note erases drafts whose key starts with `reply-MESSAGE_ID`. | Use other keys in your own programs. |
| Withdrawn content needs `reinstate` on the handset that withdrew it too. | Add it to scripts that withdraw and publish again. |
| Removing a whole, live title answers `removal_pending`. A second name for known content has no labels. | Expect that state, and give the labels. |
| A node that is moved without its counter lists a loss. | Move `~/.local/state/vikela` with an up-to-date directory. |
| `push` refuses a roster that has forked from the device's, which still applies its revocations. | Repeat the changes in the `roster.bin` that the devices follow. |
| Failed or uncalculated formulas, ambiguous times, truncated register rows, reformatted ids, numbers such as `1.500` between tabs, and traces with mixed delimiters are refused. | Correct the cell that the message names. |
| `inbox --retry` refuses a quarantined note. | Use `--accept`. |
| A damaged note that was listed as a gap is appended again when a copy repairs it. | Skip a `message_id` that you already have. |
| Deleting a `damaged` entry gets 409 once it is repaired as a new one. | Delete the new entry. |
| A facility's note has `repeated_as`, and not `repeat_of`, if it arrives after its resend or after the same note to a member. Notes to different facilities are not linked. With different destinations, a retraction of either note ends the mark. | Read both fields. |
| A damage report can have the kind `dropped_notes`. | Accept it. |
| A member's missing attachment stays `pending` until she has met each colleague, for at most 30 days past its expiry. | Do not wait for `expired` to ask for it again. |
| A device keeps its roster when its store is restored or deleted. | If you restore the programme too, `push` it to that device before any change. |
| A programme that was restored, or moved to another machine, refuses changes while it may lack earlier ones. `push` fails if the device still lacks one. | Run `program push` to an up-to-date device, or take the copy that the error names. |
| `push` fails on a revoked or replaced device, which passes nothing on. | Push to another. |
| `sync` renames a village whose devices all get one new name. | Use `program edit` to move its last workers instead. |
| `invite` and `enroll` keep an invited id's omitted details, and count invitations' villages when they need a default. | Remove a detail with a register's blank cell, and give `--village`. |
| An invitation that gains the right to publish gets a new code. | Print its card again. |
| If content has several names, `publish` refuses `--withdraw NAME --reason`, and a `--replaces NAME` that would end others. `--replaces SHA256` replaces all. | Give the SHA-256 for all names. |
| A new version inherits from its name's ended versions. An empty `course` or `language` clears the label. | State what must change, and omit what must stay. |
| Joined short options such as `-dDIR`, empty paths, and options that `--update` or `--withdraw` ignored are refused. | Write `-d DIR` or `.`, and drop those options. |
| An import never evicts the version that it replaces. | After `no_space`, run `library --remove NAME` and import again. |
| `reduced/` has a second file. | Copy the whole directory. |
| Android's "Clear storage" is replaced. | Uninstall the app to erase its data. |
| Reports count a note that is shown after its row's expiry as undelivered. | Repeat a run before you compare it. |
| Deleting an inbox entry can get 409 `original_incomplete`, `repair_pending` or `entry_repaired`. | Delete the original first, wait for the repair, or pass `message_id` (`--delete-repaired`), respectively. |
| A publisher's replacement takes effect when the first device gets it, unless a revocation is earlier. | Revoke a stolen handset first. |
| A form in a directory whose name ends in `-media` is offered to Collect. | Publish an existing one again, as a single file with `--name`. |
| Only a reply to a note's sender, her facility or its `reply_to` marks it `answered`. | Set other marks with `PATCH /v1/inbox/{index}`. |
| A cancelled or retracted note that is sent again to other recipients does not inherit `in_reply_to`, unless it goes to that note's other party. | Pass that field to keep it. |
| A register's id, village or facility with a format such as `"CHW-"#` is read as shown. | If it was enrolled as a bare number, `sync`, `invite` and `enroll` refuse the row; write that number as text. |
| A form is set aside if a restore erased its retraction and its sender's handset is withdrawn. | Ask the worker before you retry it. |
| `sync`, `invite` and `enroll` refuse a row whose id seems to have lost or gained a number format. | Correct the cell. To revoke `relay-2` while a worker 2 is listed, use `revoke`. |
| The PIN does not lock the new `/v1/rings`, which gives alerts' ids and states. | Nothing, unless a proxy of yours lists the routes. |
| A retracted note ends `undeliverable` after its destination's reset, unless it can be readdressed together with its retraction. | Do not send it again. |
| The attachment of a colleague's reply stays `pending` until the members have synchronized, for at most 30 days past its expiry. | Do not wait for `expired`. |
| A directory's file is not published again if this device has published later content under its name. | Pass `--reinstate` to return to it. |
| An embedding host's `CommitCounter` can keep records, and `ProgramAuthority` dates revocations. | Implement `readRecords`, `writeRecords`, `appendRosterRecords` and `scanRosterRecords`. Call `setWallClock` and `setBootClock`. |

## 0.4.0

### New

- An Android app with Bluetooth LE, Wi-Fi Direct, offline updates and
  field tests. It has not run on a handset.
- Facilities: one address and a shared inbox for a clinic's devices.
- Attachments and replies, cancellation, retraction and authors,
  handover to a chosen person, and note files.
- A new web app, which shows ODK submissions as questions and answers. Its French and Swahili are
  machine translations.
- Inbox marks, search, deletion, retention and export; forwarding to OpenRosa servers.
- Encryption at rest, recovery and a PIN.
- Enrolment by one-time code, `program sync` and `program edit`.
- Assigned titles, alerts and withdrawal notices; a library with courses,
  directory publishing and preloading from a card.
- The fleet page, uplinks and the planner.
- Declared trips and an arrival forecast.
- Scenarios with facilities, assignments, late enrolment and turnover. Reports
  give each late note's cause, cut-off villages and monthly results. The demo draws the receipt's path.

### Changed

- Simulations use a stock Android handset's radio. The slot clock and the broadcast crowd
  protocol are gone, because no handset can run them. **Do not compare figures across the upgrade.**
- The router also sees where carriers are now, and notes follow live paths. Listening follows predicted contacts.
- Crowds need no leader. In one of over 50, a device handles radio events twice a second (`crowd.coalescing_s`), so a
  replayed market has a seventeenth of the round trips.
- Sessions use Noise, with forward secrecy, and adverts no longer name their sender.
- Transfers survive slow and broken links, senders share carriers fairly, and each title has two custodians.
- A bad bit or sector costs only the values in it, and is reported.

### Fixed

- Notes keep ageing through suspend, restarts and power cuts.
- A sender that was restored with its counter, or runs twice, loses no note.
- An urgent note behind a full outbox no longer exhausts the heap.
- At `--speed max`, a short outage costs a replay minutes of virtual time at most, instead of days.

### Upgrading from 0.3.0

**Upgrade all devices of a programme together.** A device opens no session with one of 0.3.0; later releases
negotiate their versions. No device needs a new enrolment.

1. Let each webhook forwarder catch up. Its `Idempotency-Key` changes, so an entry in flight could be stored twice.
2. Stop and back up each device, and back up `program.key`. Release 0.3.0 cannot open a converted store or a new `roster.bin`.
3. Leave free space for a copy of `store.db` and `commit.log`, and for the repair reserve: the database's size
   and twice the log's.
4. Start each node, which converts and encrypts its directory. If the home directory is read-only or temporary, give a
   persistent `--key-directory`. Remove `--listening periodic` or `linear`.
5. Replace the old backups, which are plaintext.
6. Check the fleet's headquarters with `vikela program headquarters DIR`. It is the first publisher.
7. Publish each ODK form once more, after its media, so that the catalog has its id.
8. Move each one-device clinic to a facility. Merge a village that has
   several spellings with `program sync` or `program edit --village`.
9. Keep `roster.bin` and each device's `mirror/` secret. If the roster was shared, revoke or replace any device,
   which starts a new group key.

Devices learn their routes and contact hours again, so expect a few days of slower delivery.

| For operators | What to do |
| --- | --- |
| A directory that has run needs its key, and is fenced without its counter. | Move the key and counter directories with it, or run `vikela recover`. |
| Only the inbox's last day and last week's urgent notes are unread. A browser's marks are not imported. | Dismiss warnings again. Export the inbox before you set a retention period, which starts then for old entries. |
| A withdrawal ends other publishers' listings too, and new content under a publisher's own name replaces the old. | Use `--reinstate` to undo a withdrawal, and another name to keep both versions. |
| A blank village, no village among several, ids that differ only in case, and undecodable arguments are refused. | Correct the input, or give `--village`. |
| A node has no modelled battery by default, and a restart does not charge one. | Pass `--energy-budget 6000`. To charge it, delete `battery` in the stopped node's directory. |
| The copy limit is 48, not 32 and 16. A routine note normally spends 16. | Review `--copy-limit`, `--routine-spend` and the `copy_limit` settings. |
| An oversized ODK file is left out as `too_large`, instead of getting 413. | Set `max-pixels` on image questions. |
| ODK photos that 0.3.0 sent stay separate notes, which `--openrosa` skips. | Take them from the export. |

| For API clients and scripts | What to do |
| --- | --- |
| The token in the app's link is not `api.token`, and a PIN locks it. | Use `api.token`. |
| Inbox kinds `quarantined`, `deleted` and `elsewhere` have a null body. | Skip them. |
| Comparing incarnations misses a restored inbox's entries. | Follow the new rules. `--cursor` files convert themselves. |
| A note can end `cancelled`, and its `sequence` is skipped. | Detect missing notes by `gap` entries. |
| A note with `retracts` may have an empty body. | Void the sender's note with that `message_id`. |
| An ODK submission's files are attachments. | Read `attachments`, not later notes with a `submission=` content type. |
| `delay_s` and `age_s` are estimates. | Read `min_delay_s` and `min_age_s` for lower bounds. |
| The outbox keeps and lists bodies. Notes that 0.3.0 delivered have none, and those that left under it have `location` `unconfirmed`. | Page with `limit`, and delete notes or set a retention period. |
| Webhooks also get the kinds `attachment` and `form_withdrawal`. | Store them, or answer 2xx and ignore them. |
| `--webhook` sets an entry aside on 400, 409, 413 or 422, and uses `http_proxy` and `https_proxy`. | Watch `set_aside_count` in `/v1/inbox/search`, and set `no_proxy`. |
| A readable title may be `outdated` or `unconfirmed`. A request for a replaced one ends `replaced`, and continues for the latest version. | Test for `content_path`. |
| `GET /v1/files` has an entry for each name, ordered by course and name. Downloads get portable names. | Read `output` from `fetch --json`. |
| The roster's `devices` include facilities. | Filter by `kind`. |
| The status has no `radio.synchronization`, and `neighbors` covers one minute, not five. | Read `radio.scan_mode` and `radio.advert_interval_s`. |
| The API closes a connection that stalls for 30 s. | Reconnect. |
| For embedders, the store is in `vikela-runtime`, the radio types are new, and `Services` hides the kernel. | Follow Embedding, and read `services.status()`. |

| For simulations | What to do |
| --- | --- |
| `check` and `report` refuse the output of earlier releases. | Repeat the run, or use its own release. |
| The radio profiles `default`, `ble-wifi` and `wifi-direct` are gone. | Use `android`, `android-slow` or `ideal`. |
| Most `radio`, `crowd`, `listening`, `router`, `message` and `caching` settings are gone. | Keep only those in the settings table and its policy pages. `scenario validate` checks them. |
| Baseline routers have priority inheritance and the reserve. | Set `router.priority_inheritance=0` and the old limits for the old baselines. |
| `worst_village` is the worst-served village. | Read `lowest_ratio_village` for the former meaning. |
| `late_urgent_notes.csv` and `late_cause_counts` include `no_route`. | Omit that cause to count avoidable delays. |
| `check` exits with 1 on `EXHAUSTED`. | Raise `energy.budget_j`, or read `violation_count`. |
| `check` also fails on false ages, late reports, and a disk's loss that `faults.csv` lacks. | Declare each disk fault. |
| A replay does not resume or join if a scenario file differs. | Restore the file, or start a new run. |
| An unpaced replay waits about six minutes longer for a lost machine, and stores write about a tenth more. | Lower `--failure-timeout`, and allow more disk. |

## 0.3.0

**Upgrade all devices of a programme together.** The session protocol is now version 3, and a device
does not open sessions with one of 0.2.0. Device stores, rosters and run histories open unchanged.

- Fewer file requests go unmet, above all for rare titles, and full caches evict a last copy less often.
- Routine notes arrive sooner. More notes reach isolated hamlets, and arrive where strangers mix.
- Sessions in a large crowd take fewer steps. An urgent note between two attendees takes longer.
- `simulate` and `replay` take about a third less time.
- Devices rejoin a gathering after their replayer restarts.

| Change | What to do |
| --- | --- |
| `router.reserve_bonus` now limits a learned bonus, and `crowd.partner_interval_rounds` is a maximum. Their defaults changed, as did those of `crowd.copies_per_village` and six `caching` weights. | Remove or retune your overrides. |
| A `replay` of `district` needs about 35 GB of disk instead of 26. | Free more space. |
| For a scenario of 2 to 40 MB, the default heap of `simulate` is at most 30 GiB, so the default file scale can double. | Pass `--file-scale`, or set `JAVA_OPTS=-Xmx…`. |
| `run.json` has a `version`. | Check new runs with this release. |
| `peak_state_bytes` omits a device's last step. | Compare it within one release. |

## 0.2.0

**Upgrade all devices of a programme together.** The session protocol is now version 2, and a device
does not open sessions with one of 0.1.0. Device stores, rosters and run histories open unchanged.

- More urgent notes arrive within a day, through a learned choice of carriers. Routine notes can take a
  little longer, because a sender keeps copies in reserve for an urgent successor.
- Isolated hamlets and freshly started devices catch more contacts, and listening takes less energy.
- Fewer file requests go unmet, and a publisher keeps the energy to send its new title.
- `simulate` and `replay` are two to three times faster.
- Fixed: in a paced replay, notes could expire early on a machine that restarted during a partition.

| Change | What to do |
| --- | --- |
| A reused `Idempotency-Key` with a different note gets the first answer, 201, instead of 409. The new note is not saved. | Check for the `Idempotency-Conflict` header where you checked for 409. |
| `inspect` shows all `copy_limit` tokens for a new note, instead of one fewer. | Adjust scripts that sum tokens. |
| The setting `router.contact_rate_weight` is gone. | Delete it from `scenario.toml` and `--set`. |
| An unpaced `replay` that is too large for a process per device packs up to 4,000 devices in one. | Pass `--devices-per-process` for smaller processes. |
| The default heap of `simulate` and `compare` is at most about 62 GiB. | Set `JAVA_OPTS=-Xmx…` for more. |
| A replay that was interrupted under 0.1.0 cannot be resumed. | Finish it first, or start it again. |

## 0.1.0

The first release.

- Encrypted notes with ordered, at-most-once delivery, receipts and expiry reports.
- Files with resumable transfer, last-copy custody and cooperative caching.
- Learned listening and forwarding, a crowd protocol for markets, and baselines for each.
- A device as a process: HTTP API, web app, OpenRosa server and LAN radio.
- Scenario generation and import, a simulator, a distributed replayer, a promise checker and a report.

Device stores, roster files, the session protocol and run histories have format version 1. Later
releases open the data that this one stores.
