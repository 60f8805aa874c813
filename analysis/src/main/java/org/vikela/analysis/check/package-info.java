/**
 * The checks that join several devices' commits: copies of a note, order in a stream, and last
 * copies of a title.
 *
 * <p>A rollback excuses only what followed its snapshot.
 *
 * <p>At a facility, order applies to each note's first showing by any member, and one copy limit
 * covers all members and carriers. A member may skip a note as {@code elsewhere} only after some
 * member has shown or released it, and show it as {@code recovered} only after skipping it or after
 * its sender was reset. A gap may follow an {@code elsewhere} entry for the same note, but no other
 * entry. The tombstone of a skipped note may follow later notes. A second receipt needs two members
 * with the note or its tombstone, and the sender keeps its copy until then.
 */
@NullMarked
package org.vikela.analysis.check;

import org.jspecify.annotations.NullMarked;
