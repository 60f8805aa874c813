/**
 * The immutable model of a scenario. Times are microseconds from the start, intervals are
 * half-open, and a device is its zero-based row index in {@code devices.csv}.
 *
 * <p>{@code docs/scenarios.md} lists the tables. Reading them applies these rules:
 *
 * <ul>
 *   <li>A table may be UTF-8 or UTF-16, with commas, semicolons or tabs and either decimal mark.
 *       Title lines, blank rows and extra columns are ignored. An ambiguous number or a misspelt
 *       optional column is refused.
 *   <li>Contacts of one pair, or one device's coverage, that overlap or touch become one, with the
 *       earliest row's {@code bytes_per_s}. A contact of zero length has no effect.
 *   <li>Spellings of a village or place that differ in case, spacing or Unicode form are one. An id
 *       or village has 1 to 128 characters.
 *   <li>A note has at most 65,536 bytes and lives at most 365 days. Clock drift plus twice {@code
 *       clock.wander_ppm} is at most 400 ppm.
 *   <li>A facility has at most 64 members, and is in its first member's village and district. A
 *       device with no district replicates every district.
 *   <li>Earlier devices learn of a later enrolment through carriers, and refuse notes for it until
 *       then. The first enrolled device learns of a revocation at once.
 *   <li>A later row of a gathering with another position moves its device. A channel has one rate.
 *       Coverage needs a hub.
 *   <li>Rows with one {@code file_id} are the same content. An alert's {@code size_bytes} is its
 *       number of characters.
 * </ul>
 */
@NullMarked
package org.vikela.scenario;

import org.jspecify.annotations.NullMarked;
