# Journal

Each entry is one design decision: the problem, every option with its numbers, and the wrong guesses. An entry describes the code of its time;
the [manual](../README.md#manual) describes today's. [`bugs/`](bugs) has the cause, fix and test of each single bug. [Earlier releases](earlier-releases.md) have their changes and upgrade steps here.

## Measurement and checks

- [Where the time goes](where-time-goes.md), [when contacts are scarce](scarce-contacts-table.md), and [on eight machines](district-on-eight-machines.md)
- [The baseline](baseline.md)
- [Generating the benchmark page](benchmark-method.md)
- [Oracle: earliest arrival for 420,000 notes](oracle.md)
- [A report that does not mislead](honest-report.md)
- [What the fixes after 0.4.0 cost](cost-of-fixes.md)
- [Measuring 0.6.0 against 0.5.0](release-measurements.md)
- [A device's cost as the network grows](flat-cost.md)
- [One year](one-year.md)
- [Timing the device commands and API](command-timing.md)
- [The burn test and fuzzing](burn-test.md)
- [What the burn test's checkers allow](burn-allowances.md)
- [What the checker may conclude](checker-rules.md)
- [Checking a district's history quickly](checker-speed.md)
- [Checking the promises from outside](black-box-faults.md)
- [Excuses in the black box's rules](black-box-excuses.md)
- [Real nodes on four machines](four-machine-faults.md)
- [The outside check, after verdicts became functions of facts](outside-check-of-facts.md)
- [The outside check, with hubs and several laptops](outside-check-of-hubs-and-laptops.md)
- [The outside check, with statuses, districts and gateways](outside-check-of-statuses-districts-and-gateways.md)
- [The outside check, with onward referrals](outside-check-of-onward-referrals.md)
- [Concurrent test builds](ci-shards.md)

## Notes and their order

- [Restored, wiped and copied stores](epochs.md)
- [When a gap is released](gap-release.md)
- [The age of a note](note-age.md)
- [Note encryption](note-encryption.md)
- [Compressing notes before sealing](note-compression.md)
- [A reused idempotency key](idempotency.md)
- [Receipts](receipts.md)
- [Receipts name their holder](receipt-holders.md)
- [Receipts list what their disk has](receipt-coverage.md)
- [Facts replace the arrival forecast](receipt-delays.md)
- [The arrival forecast](arrival-forecast.md)
- [Attachments](attachments.md)
- [Cancelling and retracting a note](cancellation.md)
- [Corrections](corrections.md)
- [Takers and manual handovers](manual-handover.md)
- [Note files](note-files.md)
- [ODK submissions as one note](odk-submissions.md)
- [A note names its sender by a stamp](sender-name-stamps.md)
- [Advice to senders and travellers](advice.md)

## Inboxes and facilities

- [The inbox stores facts, and computes statuses](inbox-facts.md)
- [A referral's status](referral-status.md)
- [Sending a referral onward](onward-referrals.md)
- [An accepted note reaches every cursor client once](repeated-entries.md)
- [What a member knows of a held-back note](held-back-notices.md)
- [What a facility's first receipt deletes](facility-receipts.md)
- [Wiping a facility's busiest member](facility-wipes.md)
- [Replies at a facility](member-replies.md)
- [Copying an inbox among members](member-synchronization.md)
- [Labels of replaced forms, for every member](shared-form-labels.md)
- [Marks and search](inbox-search.md)
- [What a search matches](search-matching.md)
- [Searches use an inverted index of each 64 notes](term-index.md)
- [Deletion and retention](retention.md)
- [Forwarding to records systems](records-forwarding.md)
- [The forwarder computes due posts and subtracts a ledger](forwarder-ledger.md)

## Routing

- [Forwarding](forwarding.md)
- [Contact prediction: what it can and cannot buy](contact-prediction.md)
- [A learned split](learned-split.md)
- [A scorer that sees the present](present-scorer.md)
- [Training the split on more data, and where it stops](router-training.md)
- [The destination's token](destination-token.md)
- [Getting tokens to where they are needed](idle-tokens.md)
- [A remote village's notes leave with two tokens](remote-village-tokens.md)
- [Isolated villages: first follow the outside clock, then let the visitor beacon](isolated-villages.md)
- [Notes with no spare token](transit.md)
- [The claim in transit did not skip any note](claim-in-transit.md)
- [Stale copies](stale-copies.md)
- [Repairing a stalled stream](live-paths.md)
- [Stalls in a network whose links are all up](stalls-in-fixed-networks.md)
- [Handing over tokens on links that break](handover.md)
- [Sharing links and buffers among senders](fair-sharing.md)

## Sessions

- [A handshake that is safe to overhear, and a wire that can change](session-security.md)
- [Who gets a session's link](session-scheduling.md)
- [The order of a contact that is too short](scarce-contacts.md)
- [A bound that respects capacity and send order](capacity-bound.md)
- [When a pair gets another session](session-reopening.md)
- [Links, dials and the device's lock for urgent notes](link-scheduling.md)
- [Dialing: pace by cost, not by the size of the group](dial-pacing.md)
- [Round trips before an urgent note](first-urgent-note.md)
- [Carriers that hold the same notes](offer-reconciliation.md)
- [Control bytes in a session](control-bytes.md)
- [The cost of the note exchange](exchange-speed.md)
- [The LAN radio](lan-radio.md)

## Hubs and gateways

- [Uplinks between sites](uplink.md)
- [Metered sessions](metered-sessions.md)
- [The hub's server, and the uplink's transport](hub-server.md)
- [Routing over hubs](routing-over-hubs.md)
- [Sharing a narrowband channel](narrowband-channel.md)
- [What a full narrowband link sends first](narrowband-scheduling.md)
- [What narrowband links gain](narrowband-gain.md)
- [Routing over gateways](routing-over-gateways.md)
- [Driving real modems](kiss-modems.md)

## Listening and crowds

- [Listening schedule: one objective instead of modes](listening-schedule.md)
- [Listening on a handset: one objective, a floor and a governor](handset-listening.md)
- [Slot clock: agreeing on 17-second boundaries through five meetings a day](slot-clock.md)
- [Clock filter: narrower windows from a Kalman filter and slow steering](clock-filter.md)
- [The slow radio's gap: a clinic's energy, and the BLE rate](slow-radio-gap.md)
- [Crowds with no leader](crowd-admission.md)
- [Broadcasting files in a crowd](crowd-broadcast.md)
- [Coordinating a crowd](crowd-coordination.md)
- [What a market should send](crowd-inventory.md)
- [Whom to meet in a crowd](crowd-partners.md)
- [The note exchange in a market](market-exchange.md)

## Files

- [Catalog, pieces and verification](file-transfer.md)
- [Custody of the last copy](file-custody.md)
- [What to cache and what to carry](file-cache.md)
- [What to import at a market without broadcast](file-imports.md)
- [Getting rare titles across several markets](file-regions.md)
- [Names, versions and forms](file-versions.md)
- [A former publisher's entries apply up to a signed cut](catalog-cuts.md)
- [Assigned titles and alerts](assignments.md)
- [Listing and publishing 600 titles](library-listing.md)
- [Removing a title](library-removal.md)
- [Titles on a memory card](title-files.md)
- [App updates as titles](app-updates.md)

## The roster

- [The roster is a graph of signed entries](roster-graph.md)
- [Editing the roster](roster-edits.md)
- [A national roster in a handset's heap](large-rosters.md)
- [Districts](districts.md)
- [Enrolment by one-time code](enrolment.md)
- [Invitations are facts that merge](invitations-merge.md)
- [Ids are text, and a person decides what is ambiguous](register-ids-are-text.md)
- [Facilities in the roster and in routing](facility-roster.md)
- [A facility's key derives from its rotation](facility-key-of-a-rotation.md)
- [Withdrawal count](withdrawal-count.md)
- [Fleet reports](fleet-reports.md)

## The kernel and the store

- [One commit per step, and reloading instead of undo](device-kernel.md)
- [The public surface of the core](core-surface.md)
- [The store](storage.md)
- [The database is a copy-on-write B+ tree](copy-on-write-store.md)
- [Store format 3 and its migration](store-format-3.md)
- [Commits that share a sync](group-commit.md)
- [Surviving damaged flash](flash-damage.md)
- [Erasing deleted values](erasure.md)
- [Encryption at rest](encryption-at-rest.md)
- [The HTTP server and the webhook's client](http-server.md)

## The apps

- [The Android app](android-app.md)
- [The handset's radio](android-radio.md)
- [Reviewing the app against the platform](android-review.md)
- [Running in Android 8's WebView](old-webview.md)
- [The app's screens](app-screens.md)
- [The app's PIN](app-pin.md)
- [Swahili and French](languages.md)
- [Measuring phones for the simulator](field-test.md)
- [Following a note in the demo](demo-view.md)

## Simulation and planning

- [Radio model: closed forms and shared airtime](radio-model.md)
- [Modelling a stock handset's radio](handset-radio.md)
- [One deterministic engine for `simulate` and `replay`](encounter-scheduler.md)
- [Coalescing a crowd's events](event-coalescing.md)
- [The speed of `simulate`](simulation-speed.md)
- [Scheduling uplinks in the simulator and the cluster](uplink-scheduling.md)
- [Narrowband links in the simulator and the cluster](narrowband-simulation.md)
- [The planner](planner.md)
- [Signal, relays and visits in the planner](plan-signal-and-relays.md)

## Replay on many machines

- [Replay speed](replay-speed.md)
- [The host's writes and the order of its steps](replay-transport.md)
- [Scaling to 1,000 machines](cluster-scaling.md)
- [Recovery in the replay cluster](cluster-recovery.md)
- [Leases in the checkpoint log](checkpoint-leases.md)
- [The virtual time that a fault costs an unpaced replay](outage-window.md)
- [Giving up on a lost machine, and showing who waits](lost-machines.md)
- [Placing villages by speed](placement-by-speed.md)
- [Giving each machine its part of a national scenario](scenario-slices.md)
- [Checking 1,000 machines from tens of megabytes](history-reduction.md)
- [The critical path of a market](market-critical-path.md)
- [Looking for a hang behind the idle `nation` run](nation-idles.md)
- [A district on machines of one core](one-core-machines.md)
- [A market's round trips on one core](market-on-one-core.md)
- [Ten days of `nation` under faults](nation-under-faults.md)
