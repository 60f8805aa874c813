/**
 * Writes a run's CSV and JSON files, and the digest that commands print.
 *
 * <p>{@code docs/run-output.md} introduces the files and defines the main keys of {@code
 * summary.json}.
 *
 * <h2>Columns</h2>
 *
 * <ul>
 *   <li>{@code note_results.csv}: {@code state} is what the sender shows at the end, or {@code
 *       erased}, or {@code refused} if the note was never saved. {@code delivered_s} is the first
 *       showing, so it can be set while the receipt still travels. {@code reported_s} is the
 *       sender's first outcome, and {@code second_member_s} the first showing by another member of
 *       a facility.
 *   <li>{@code request_results.csv}: {@code state} is {@code open}, {@code complete}, {@code
 *       expired}, {@code undeliverable}, {@code cancelled}, {@code erased} or {@code refused}.
 *   <li>{@code device_results.csv}: {@code max_period_energy_j} is transfer, discovery and sleep in
 *       the costliest charge period. {@code exhausted_s} is the time with an empty battery, and
 *       each interval of over 10 minutes in which a running device neither advertises nor scans.
 *       {@code not_scanning_s} is the time with no scan. {@code uplink_bytes} counts both
 *       directions, with headers.
 *   <li>{@code state_samples.csv}, {@code period_results.csv}: state is the keys and values of all
 *       tables but those of files and their catalog.
 *   <li>{@code gathering_results.csv}: payload is note and chunk bodies, and control is the rest,
 *       adverts included. Airtime is summed over all channels. Received bytes include partial
 *       files.
 *   <li>{@code link_results.csv}: the {@code sender_} columns count all frames of the sender's
 *       modem.
 *   <li>{@code urgent_note_phases.csv}: see {@code NotePhases}.
 *   <li>{@code late_urgent_notes.csv}: see {@code Diagnosis}. On several machines, avoidable causes
 *       are {@code undiagnosed}.
 * </ul>
 *
 * <p>An id that a spreadsheet would take for a formula is written with a leading apostrophe.
 *
 * <h2>Keys of summary.json</h2>
 *
 * <ul>
 *   <li>{@code verdicts}: each rule's 20 earliest violations, its {@code statement} and its {@code
 *       status}: {@code kept}, {@code partly_checked}, {@code ran_flat}, {@code data_lost} (in a
 *       way that the promise does not cover), {@code exhausted} or {@code violated}.
 *   <li>{@code history_complete}, {@code unchecked}: whether anything could not be checked, and
 *       what. {@code contacts_skipped}: whether a replay skipped a contact because a replayer was
 *       unreachable.
 *   <li>{@code settings}, {@code overrides}: every effective setting; those that were given, with
 *       their defaults.
 *   <li>{@code first_3d_}: the shares for the notes of the first three days, warm-up included.
 *   <li>{@code late_urgent_note_count}, {@code no_route_urgent_note_count}: scored urgent notes
 *       that were not shown within 24 hours; those that the oracle misses too.
 *   <li>{@code facility_{urgent,routine}_window_p{50,90,99}_s}: the time from a note's first
 *       showing at a facility until a second member shows it.
 *   <li>{@code facility_{urgent,routine}_{shown,single_member,lost}_count}: those notes; those that
 *       no second member showed; those among them whose member was then reset and never showed them
 *       again.
 *   <li>{@code worst_village}: cut-off villages rank first, then the lowest urgent 24 h share. A
 *       village is cut off if most of its scored urgent notes have no route before they expire.
 *       {@code lowest_ratio_village} is the furthest from the oracle at 72 h.
 *   <li>{@code urgent_to_{own,other}_village}: the 24 h shares by the destination's role.
 *   <li>{@code peak_copies_{mean,max}}, {@code copies_made_per_note}: a scored note's most holders
 *       at one instant; all copies ever stored, per saved note.
 *   <li>{@code destroyed_token_{count,share}}: tokens that were debited, and then neither received
 *       nor refunded.
 *   <li>{@code {,short_,night_}contact_capture_ratio}: contacts after the warm-up that a side heard
 *       with link set-up plus 1 s left: all, those under 30 s, and those that start from 21:00 to
 *       05:30.
 *   <li>{@code flat_radio_count}: devices that reach a charge with under 5% of their budget, except
 *       those that scanned for most of the run and spent more on transfers than on discovery.
 *   <li>{@code session_control_bytes_p{50,99}}: both directions of a session after the warm-up.
 *   <li>{@code link_utilisation}: payload airtime over the time from set-up to the last payload, in
 *       sessions outside gatherings that moved at least 4 MB.
 *   <li>{@code lost_title_count}, {@code lost_title_by_disk_fault_count}: live titles whose last
 *       whole copy disappeared for good; those that a disk fault destroyed.
 *   <li>{@code replicated_title_share}: live titles on 3 devices in 2 villages after day 14, or at
 *       the end of a shorter run.
 *   <li>{@code alert_{24h,72h}_{share,oracle_share,ratio}}: addressees that had an alert by then.
 *       {@code assignments} has the same for each assigned title and alert, and the time until 90%
 *       had it.
 *   <li>{@code unpopular_unmet_request_{count,share}}: unmet requests for the half of the titles
 *       with the fewest requests. {@code {total,failed,open}_request_count} include unscored
 *       requests.
 *   <li>{@code gathering_control_byte_share_max}, {@code gathering_control_share_max}: control's
 *       largest share of a gathering's bytes; its airtime on all channels over the duration.
 *   <li>{@code attendee_note_{15s,60s}_share}: urgent notes that were sent while both ends were in
 *       one gathering, and shown that soon.
 *   <li>{@code gathering_handover_120s_share}: urgent notes that their destination stored within
 *       120 s of sharing a gathering with a holder.
 *   <li>{@code gathering_request_met_share}, {@code gathering_top_title_met_share}: requests that
 *       were open in a gathering and complete when the device left: all, and those for the most
 *       requested title.
 *   <li>{@code per_device}: the median, p99 and busiest battery-powered device for energy, control
 *       bytes, uplink bytes and state.
 * </ul>
 *
 * <p>Peak copies, handovers, top titles, alerts, assignments and roles need a run on one machine.
 */
@NullMarked
package org.vikela.analysis.output;

import org.jspecify.annotations.NullMarked;
