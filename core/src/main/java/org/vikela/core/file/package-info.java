/**
 * Files: the signed catalog, chunked transfer, requests and custody.
 *
 * <p>{@code docs/files.md} is the overview.
 *
 * <h2>Concurrent changes</h2>
 *
 * <ul>
 *   <li>Versions that were published in ignorance of each other, or by different publishers, all
 *       stay and show {@code conflicts_with}.
 *   <li>A withdrawal or replacement ends the listings that its publisher knows of, whoever made
 *       them. Withdrawing the last of them also ends every listing made in ignorance of the
 *       withdrawal. Only a publisher who has heard of it can reinstate the title.
 *   <li>If publishers replace each other's versions, all are outdated until the one who was
 *       enrolled first hears of it. That device then lists its version again.
 *   <li>The end of one name deletes nothing while the entry of another name is still on its way.
 *   <li>A new assignment replaces those that its publisher knows, and concurrent ones are merged.
 *       Content has one assignment for all its names, and a form's covers its media.
 * </ul>
 *
 * <h2>After a restore</h2>
 *
 * <p>Titles are unconfirmed until a peer has updated the catalog. A peer that lacked some entries
 * counts only once it brings newer ones, and none counts while the commit counter shows a forgotten
 * withdrawal or replacement. Both waits end after a day, as the entries may exist nowhere. The
 * counter also names about 70 ended titles, which stay unconfirmed until their entry returns or
 * this device reinstates them.
 *
 * <p>Such a device cannot tell which titles it has had, so it announces every later withdrawal, and
 * its alerts may ring again.
 *
 * <h2>Space</h2>
 *
 * <ul>
 *   <li>A delivered file stays for at least a day. If two requested downloads do not both fit, the
 *       one that lacks less takes the other's space.
 *   <li>Copies in custody give way to a note only once the flash has stayed full for 5 s. Those
 *       with a custodian in range go first, then those with any known, and then the largest,
 *       suspended or not.
 *   <li>A node that relays a title from an uplink takes custody only while it has space to spare.
 *       Evidence of other custodians lasts 7 days.
 *   <li>A removed title is not cached again, and its space is left to requests for a day. A device
 *       cannot remove its own titles, its current assigned titles or its ODK forms.
 * </ul>
 *
 * <h2>Title files</h2>
 *
 * <p>A title file introduces its exporter and the publishers to a device whose roster lacks them.
 * Damage between two titles costs the second, and damage in the catalog ends the import. Time in
 * the file does not count towards a lifetime.
 */
@NullMarked
package org.vikela.core.file;

import org.jspecify.annotations.NullMarked;
